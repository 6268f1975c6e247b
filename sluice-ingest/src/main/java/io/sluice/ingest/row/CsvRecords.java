package io.sluice.ingest.row;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.io.Reader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/** A cursor over the records of CSV text, which tells quoted fields from others. */
final class CsvRecords {
  private static final int MAX_FIELD_COUNT = 16_384;

  private final List<String> fields = new ArrayList<>();
  private final BitSet quotedFields = new BitSet();
  private final Iterator<Boolean> records;
  private long lineNumber = 1;
  private long recordLength;

  CsvRecords(Reader input, char delimiter, char quote) {
    this.records =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .quoteCharacter(quote)
            .skipEmptyLines(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .allowUnclosedQuote(false)
            .maxBufferSize(2 * ValueParser.MAX_TEXT_LENGTH)
            .build(new RecordHandler(), input)
            .iterator();
  }

  /** Moves to the next record, or returns false at the end. */
  boolean advanceRecord() {
    try {
      return records.hasNext() && records.next();
    } catch (CsvParseException failure) {
      throw failure.getCause() instanceof QueryException known
          ? known
          : new QueryException(
              SqlState.BAD_COPY_FILE_FORMAT,
              "invalid CSV: "
                  + (failure.getCause() == null ? failure : failure.getCause()).getMessage());
    }
  }

  /** Returns the line on which the current record starts. */
  long getLineNumber() {
    return lineNumber;
  }

  List<String> getFields() {
    return fields;
  }

  boolean isQuoted(int index) {
    return quotedFields.get(index);
  }

  private final class RecordHandler extends AbstractBaseCsvCallbackHandler<Boolean> {
    @Override
    protected void handleBegin(long startingLineNumber) {
      lineNumber = startingLineNumber;
      recordLength = 0;
      fields.clear();
      quotedFields.clear();
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean isQuoted) {
      recordLength += length;
      if (index == MAX_FIELD_COUNT || recordLength > 4L * ValueParser.MAX_TEXT_LENGTH) {
        throw new QueryException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a record has field_count=%d or character_count=%d, and is too large"
                .formatted(index + 1, recordLength));
      }
      quotedFields.set(index, isQuoted);
      fields.add(new String(buffer, offset, length));
    }

    @Override
    protected void handleEmpty() {
      fields.add("");
    }

    @Override
    protected Boolean buildRecord() {
      return true;
    }
  }
}
