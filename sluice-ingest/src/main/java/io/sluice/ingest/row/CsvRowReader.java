package io.sluice.ingest.row;

import io.sluice.columnar.TypeKind;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.io.Reader;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads CSV as programs and spreadsheets write it. The header names columns of the table, which
 * identifies the delimiter and tells the header from a title above it.
 */
final class CsvRowReader {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_HEADER_LINE_NUMBER = 20;

  /** A field without a name, which must be empty in every row. */
  private static final int UNNAMED = -1;

  private record Header(char delimiter, long lineNumber, long matchCount) {}

  private CsvRowReader() {}

  static void readRows(Supplier<Reader> input, RowCollector rows) {
    Header header = new Header(',', 1, 0);
    for (char delimiter : DELIMITERS) {
      Header candidate = findHeader(input.get(), delimiter, rows);
      header = candidate.matchCount() > header.matchCount() ? candidate : header;
    }
    CsvRecords records = new CsvRecords(input.get(), header.delimiter(), '"');
    int[] columns = null;
    while (advanceRecord(records, rows)) {
      if (records.getLineNumber() < header.lineNumber() || isBlank(records)) {
        continue;
      }
      if (columns == null) {
        columns = resolveHeader(records.getFields(), rows);
      } else {
        readRow(records, columns, rows);
      }
    }
  }

  static boolean advanceRecord(CsvRecords records, RowCollector rows) {
    try {
      return records.advanceRecord();
    } finally {
      rows.setPosition(records.getLineNumber());
    }
  }

  /**
   * Finds the first record that names a column. Only titles, which are one field, may precede it.
   */
  private static Header findHeader(Reader input, char delimiter, RowCollector rows) {
    CsvRecords records = new CsvRecords(input, delimiter, '"');
    try {
      while (records.advanceRecord() && records.getLineNumber() <= MAX_HEADER_LINE_NUMBER) {
        List<String> names = records.getFields().stream().filter(name -> !name.isBlank()).toList();
        long matchCount = names.stream().filter(name -> findColumn(name, rows) >= 0).count();
        // Above a header of one field, a title looks like a row.
        if (matchCount > 0 && (names.size() > 1 || records.getLineNumber() == 1)) {
          return new Header(delimiter, records.getLineNumber(), matchCount);
        } else if (names.size() > 1) {
          break;
        }
      }
    } catch (QueryException _) {
      // Quotes are misplaced with this delimiter. If they are with all, the reading reports it.
    }
    return new Header(delimiter, 1, 0);
  }

  /** {@code Event Name} also names the column {@code event_name}. */
  private static int findColumn(String name, RowCollector rows) {
    int index = rows.getTable().findColumn(name.strip());
    return index >= 0 ? index : rows.getTable().findColumn(name.strip().replaceAll("[ -]", "_"));
  }

  private static int[] resolveHeader(List<String> names, RowCollector rows) {
    int[] columns = new int[names.size()];
    Arrays.setAll(
        columns,
        field -> {
          String name = names.get(field);
          int index = findColumn(name, rows);
          return index >= 0 ? index : name.isBlank() ? UNNAMED : rows.resolveColumn(name);
        });
    return columns;
  }

  /** Spreadsheets write an empty row as its delimiters. */
  private static boolean isBlank(CsvRecords records) {
    List<String> fields = records.getFields();
    for (String field : fields) {
      if (!field.isBlank()) {
        return false;
      }
    }
    return fields.size() > 1 || !records.isQuoted(0);
  }

  private static void readRow(CsvRecords records, int[] columns, RowCollector rows) {
    List<String> fields = records.getFields();
    for (int field = 0; field < Math.max(fields.size(), columns.length); field++) {
      int column = field < columns.length ? columns[field] : UNNAMED;
      if (field >= fields.size()
          ? column != UNNAMED
          : column == UNNAMED && !fields.get(field).isBlank()) {
        throw new QueryException(
            SqlState.BAD_COPY_FILE_FORMAT,
            fields.size() == columns.length
                ? "field %d has the value \"%s\", but no name in the header"
                    .formatted(field + 1, RowCollector.abbreviateText(fields.get(field)))
                : "the row has field_count=%d, but the header has %d"
                    .formatted(fields.size(), columns.length));
      }
    }
    for (int field = 0; field < columns.length; field++) {
      if (columns[field] == UNNAMED) {
        continue;
      }
      String text = fields.get(field);
      boolean isText = rows.getType(columns[field]).kind() == TypeKind.TEXT;
      rows.selectColumn(columns[field]);
      if (isText ? !text.isEmpty() || records.isQuoted(field) : !isNull(text)) {
        rows.appendText(text);
      }
    }
    rows.endRow();
  }

  /** Returns whether {@code text} is a usual spelling of NULL, which no type but text has. */
  private static boolean isNull(String text) {
    return text.isBlank() || text.equals("NULL") || text.equals("\\N");
  }
}
