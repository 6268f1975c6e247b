package io.sluice.storage.parquet;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.LittleEndian;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.StoredObject;
import io.sluice.storage.store.TransientMemory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** An open Parquet file. Every failure is a {@link QueryException} that names the file. */
public final class ParquetFile implements AutoCloseable {
  private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] ENCRYPTED_MAGIC = "PARE".getBytes(StandardCharsets.US_ASCII);
  private static final int TRAILER_BYTES = Integer.BYTES + MAGIC.length;
  private static final int MAX_FOOTER_BYTES = 256 << 20;

  /** The damaged length of a larger footer must not be mistaken for a lack of memory. */
  private static final int MAX_UNCHECKED_FOOTER_BYTES = 1 << 20;

  // A footer begins with Thrift's headers of its version, which takes one byte, and of its schema.
  private static final byte VERSION_FIELD_HEADER = 0x15;
  private static final byte SCHEMA_FIELD_HEADER = 0x19;

  /** The serialized footer, its Thrift objects and its compact form exist at the same time. */
  private static final int PARSED_BYTES_PER_FOOTER_BYTE = 12;

  /**
   * The first read of a footer has this fraction of the store's preferred size: 16 KB of a remote
   * file, which hold most footers, and little more than the smallest footers of a local one.
   */
  private static final int TAIL_DIVISOR = 128;

  private final StoredObject object;
  private final ReadableObject input;
  private final PageBuffers buffers = new PageBuffers();

  /** Creates a file that reads {@code object} through {@code input}, and closes that. */
  public ParquetFile(StoredObject object, ReadableObject input) {
    this.object = object;
    this.input = input;
  }

  /** Reads the footer, within {@code memory}. */
  public ParquetFooter readFooter(TransientMemory memory) {
    try {
      byte[] tail = readTail();
      int length = LittleEndian.readInt(tail, tail.length - TRAILER_BYTES);
      if (length < 0
          || length > Math.min(MAX_FOOTER_BYTES, object.size() - TRAILER_BYTES - MAGIC.length)) {
        throw new MalformedParquetException("footer_length=" + length + " is invalid");
      }
      if (length > MAX_UNCHECKED_FOOTER_BYTES) {
        checkFooterStart(length);
      }
      return memory.runStep(
          (long) PARSED_BYTES_PER_FOOTER_BYTE * length,
          object.location(),
          () -> parseFooter(tail, length));
    } catch (RuntimeException exception) {
      throw describeFailure(exception);
    }
  }

  /** Returns whether the file ends with the magic number, which a writer writes last. */
  public boolean hasTrailer() {
    byte[] magic = new byte[MAGIC.length];
    if (object.size() < MAGIC.length + TRAILER_BYTES) {
      return false;
    }
    input.readFully(object.size() - magic.length, magic, 0, magic.length);
    return isMagicNumber(magic);
  }

  /** Returns whether the file that is at {@code location} now is known to have no trailer. */
  public static boolean isUnfinished(ObjectStore store, String location) {
    return store.readCurrentTail(location, MAGIC.length) instanceof byte[] tail
        && !isMagicNumber(tail);
  }

  private static boolean isMagicNumber(byte[] bytes) {
    return Arrays.equals(bytes, MAGIC) || Arrays.equals(bytes, ENCRYPTED_MAGIC);
  }

  /** Creates a reader of a {@code field} that lies in no list. */
  public ColumnReader createReader(FieldProjection field, MemoryBudget budget) {
    if (field instanceof FieldProjection.Scalar scalar) {
      ColumnReader reader = new LeafReader(input, scalar.field(), buffers, budget);
      return new FailureNamingReader(
          scalar.converter() == null ? reader : new ConvertingReader(reader, scalar, budget));
    }
    return new FailureNamingReader(new NestedReader(input, field, buffers, budget));
  }

  /**
   * Creates a reader of the value of {@code key} in a {@code map} from text to scalars that lies in
   * no list.
   */
  public ColumnReader createMapEntryReader(
      FieldProjection.Repeated map, String key, MemoryBudget budget) {
    List<LeafReader> leaves =
        map.listLeaves().stream()
            .map(leaf -> new LeafReader(input, leaf, buffers, budget))
            .toList();
    return new FailureNamingReader(
        new MapEntryReader(leaves.getFirst(), leaves.getLast(), key, map.element().type(), budget));
  }

  /** Gives up the page buffers. Only readers that are created later may be used. */
  public void releaseBuffers() {
    buffers.close();
  }

  @Override
  public void close() {
    releaseBuffers();
    input.close();
  }

  private byte[] readTail() {
    long size = object.size();
    if (size < MAGIC.length + TRAILER_BYTES) {
      throw new MalformedParquetException("size=" + size + " is too small for a footer");
    }
    byte[] tail = new byte[(int) Math.min(size, input.getPreferredReadBytes() / TAIL_DIVISOR)];
    input.readFully(size - tail.length, tail, 0, tail.length);
    byte[] magic = Arrays.copyOfRange(tail, tail.length - MAGIC.length, tail.length);
    if (Arrays.equals(magic, ENCRYPTED_MAGIC)) {
      throw QueryException.createUnsupported("encrypted Parquet");
    } else if (!Arrays.equals(magic, MAGIC)) {
      throw new MalformedParquetException("the file does not end with PAR1");
    }
    return tail;
  }

  private void checkFooterStart(int length) {
    byte[] start = new byte[3];
    input.readFully(object.size() - TRAILER_BYTES - length, start, 0, start.length);
    if (start[0] != VERSION_FIELD_HEADER || start[2] != SCHEMA_FIELD_HEADER) {
      throw new MalformedParquetException("no footer begins at footer_length=" + length);
    }
  }

  private ParquetFooter parseFooter(byte[] tail, int length) {
    int footerEnd = tail.length - TRAILER_BYTES;
    long dataEnd = object.size() - TRAILER_BYTES - length;
    byte[] footer = new byte[length];
    if (length <= footerEnd) {
      System.arraycopy(tail, footerEnd - length, footer, 0, length);
    } else {
      input.readFully(dataEnd, footer, 0, length);
    }
    try {
      return FooterParser.parseFooter(footer, dataEnd);
    } catch (IOException exception) {
      throw describeFailure(exception);
    }
  }

  /** Decoders report damaged input with any exception type, so all of them mean corruption. */
  private QueryException describeFailure(Exception failure) {
    if (failure instanceof QueryException exception) {
      return exception.getSqlState() == SqlState.FEATURE_NOT_SUPPORTED
              || exception.getSqlState() == SqlState.NUMERIC_VALUE_OUT_OF_RANGE
              || exception.getSqlState() == SqlState.DATATYPE_MISMATCH
              || exception.getSqlState() == SqlState.INDEX_CORRUPTED
          ? new QueryException(
              exception.getSqlState(),
              "%s, in file \"%s\"".formatted(exception.getMessage(), object.location()))
          : exception;
    }
    Object reason = failure instanceof MalformedParquetException ? failure.getMessage() : failure;
    return new QueryException(
        SqlState.DATA_CORRUPTED,
        "Parquet file \"%s\" is corrupt: %s".formatted(object.location(), reason),
        failure);
  }

  private final class FailureNamingReader implements ColumnReader {
    private final ColumnReader delegate;

    FailureNamingReader(ColumnReader delegate) {
      this.delegate = delegate;
    }

    @Override
    public void openRowGroup(RowGroup rowGroup) {
      delegate.openRowGroup(rowGroup);
    }

    @Override
    public ColumnVector readRows(int maxRowCount) {
      try {
        return delegate.readRows(maxRowCount);
      } catch (RuntimeException exception) {
        throw describeFailure(exception);
      }
    }

    @Override
    public void skipRows(int rowCount) {
      try {
        delegate.skipRows(rowCount);
      } catch (RuntimeException exception) {
        throw describeFailure(exception);
      }
    }
  }
}
