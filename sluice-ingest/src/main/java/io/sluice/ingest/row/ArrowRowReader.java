package io.sluice.ingest.row;

import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.MemoryBudget;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Reads the messages of an Arrow IPC stream, or of the stream within a file. Arrow's own Java
 * reader needs memory outside the heap and access to the JDK's internals.
 */
final class ArrowRowReader {
  private static final ByteBuffer FILE_MAGIC =
      ByteBuffer.wrap("ARROW1\0\0".getBytes(StandardCharsets.US_ASCII));
  private static final int CONTINUATION = -1;
  private static final int MAX_COLUMN_COUNT = 16_384;

  private final RowCollector rows;
  private final List<Field> fields = new ArrayList<>();
  private final Map<Long, Field> dictionaryFields = new HashMap<>();
  private final Map<Long, ArrowArrays.ArrowArray> dictionaries = new HashMap<>();
  private @Nullable TypedRowAppender appender;

  private ArrowRowReader(RowCollector rows) {
    this.rows = rows;
  }

  static void readRows(ByteBuffer content, RowCollector rows) {
    rows.countRows();
    try {
      new ArrowRowReader(rows).readMessages(content.order(ByteOrder.LITTLE_ENDIAN));
    } catch (QueryException failure) {
      throw failure;
    } catch (RuntimeException failure) {
      // Every offset is checked when it is used, by the buffer that it refers to.
      throw new QueryException(
          SqlState.BAD_COPY_FILE_FORMAT, "the content is not valid Arrow IPC: " + failure);
    }
  }

  private void readMessages(ByteBuffer input) {
    int magicLength = FILE_MAGIC.remaining();
    boolean isFile = input.limit() >= magicLength && input.slice(0, magicLength).equals(FILE_MAGIC);
    int endLength = "ARROW1".length();
    if (isFile
        && (input.limit() < 2 * magicLength
            || !input
                .slice(input.limit() - endLength, endLength)
                .equals(FILE_MAGIC.slice(0, endLength)))) {
      throw new IllegalArgumentException("the file does not end with ARROW1");
    }
    input.position(isFile ? magicLength : 0);
    while (input.hasRemaining()) {
      if (input.getInt() != CONTINUATION) {
        throw new IllegalArgumentException("no message starts at offset=" + (input.position() - 4));
      }
      int metadataLength = input.getInt();
      if (metadataLength == 0) {
        if (!isFile && input.hasRemaining()) {
          throw new IllegalArgumentException("data follows the end of the stream");
        }
        return;
      }
      Message message = Message.getRootAsMessage(takeBytes(input, metadataLength));
      readMessage(message, takeBytes(input, Math.toIntExact(message.bodyLength())));
    }
    if (input.limit() > 0) {
      // The format permits this, but such a stream looks like one that was cut short.
      throw new IllegalArgumentException("the stream lacks its end marker; close its writer");
    }
  }

  private static ByteBuffer takeBytes(ByteBuffer input, int length) {
    ByteBuffer bytes = input.slice(input.position(), length).order(ByteOrder.LITTLE_ENDIAN);
    input.position(input.position() + length);
    return bytes;
  }

  private void readMessage(Message message, ByteBuffer body) {
    MemoryBudget memory = rows.getMemory();
    if (appender == null && message.headerType() == MessageHeader.Schema) {
      appender = readSchema((Schema) message.header(new Schema()));
    } else if (appender != null && message.headerType() == MessageHeader.DictionaryBatch) {
      DictionaryBatch batch = (DictionaryBatch) message.header(new DictionaryBatch());
      if (batch.isDelta()) {
        throw QueryException.createUnsupported("a delta of an Arrow dictionary");
      }
      dictionaries.put(
          batch.id(),
          new ArrowArrays(batch.data(), body, dictionaries, memory)
              .readValues(Objects.requireNonNull(dictionaryFields.get(batch.id()))));
    } else if (appender != null && message.headerType() == MessageHeader.RecordBatch) {
      RecordBatch batch = (RecordBatch) message.header(new RecordBatch());
      ArrowArrays arrays = new ArrowArrays(batch, body, dictionaries, memory);
      List<ArrowArrays.ArrowArray> columns = fields.stream().map(arrays::readArray).toList();
      for (int row = 0; row < Math.toIntExact(batch.length()); row++) {
        int current = row;
        appender.appendRow(column -> columns.get(column).getValue(current));
      }
      arrays.releaseMemory();
    } else {
      throw new IllegalArgumentException("unexpected message_type=" + message.headerType());
    }
  }

  private TypedRowAppender readSchema(Schema schema) {
    if (schema.endianness() != Endianness.Little || schema.fieldsLength() > MAX_COLUMN_COUNT) {
      throw QueryException.createUnsupported(
          "big-endian Arrow, or column_count=" + schema.fieldsLength());
    }
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < schema.fieldsLength(); index++) {
      Field field = schema.fields(index);
      fields.add(field);
      columns.add(new Column(field.name(), ArrowArrays.findType(field, true)));
      for (Field part :
          field.childrenLength() == 1 ? List.of(field, field.children(0)) : List.of(field)) {
        if (part.dictionary() != null) {
          dictionaryFields.put(part.dictionary().id(), part);
        }
      }
    }
    return new TypedRowAppender(rows, columns);
  }
}
