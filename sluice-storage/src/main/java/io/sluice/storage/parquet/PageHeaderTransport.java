package io.sluice.storage.parquet;

import io.sluice.storage.store.ScopedBudget;
import java.io.IOException;
import org.apache.parquet.format.PageHeader;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;
import shaded.parquet.org.apache.thrift.transport.TTransportException;

/** Checks and reserves each length that a page header declares, before Thrift allocates it. */
final class PageHeaderTransport extends TIOStreamTransport {
  /** Ordinary statistics stay below this. */
  private static final int UNRESERVED_BYTES = 16 * 1024;

  private final ByteInput chunkInput;
  private final ScopedBudget budget;
  private long declaredBytes;

  private PageHeaderTransport(ByteInput chunkInput, ScopedBudget budget)
      throws TTransportException {
    super(chunkInput);
    this.chunkInput = chunkInput;
    this.budget = budget;
  }

  /** Reads the next header. {@code budget} grows to the long fields of the largest one. */
  static PageHeader readHeader(ByteInput chunkInput, ScopedBudget budget) throws IOException {
    PageHeader header = new PageHeader();
    try {
      header.read(new TCompactProtocol(new PageHeaderTransport(chunkInput, budget)));
    } catch (TException failure) {
      throw new IOException("cannot read a page header: " + failure.getMessage(), failure);
    }
    return header;
  }

  @Override
  public void checkReadBytesAvailable(long byteCount) throws TTransportException {
    if (byteCount > chunkInput.getRemainingBytes()) {
      throw new MalformedParquetException(
          "page header declares length=%d with remaining_bytes=%d"
              .formatted(byteCount, chunkInput.getRemainingBytes()));
    }
    super.checkReadBytesAvailable(byteCount);
    declaredBytes += byteCount;
    budget.reserveAtLeast(declaredBytes - UNRESERVED_BYTES);
  }
}
