package io.sluice.ingest.commit;

import io.sluice.ingest.file.IcebergFileIo;
import io.sluice.ingest.table.TableFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.apache.iceberg.TableMetadata;

/**
 * An immutable file of records, sorted by key. All numbers are big-endian.
 *
 * <pre>
 * "SLK1", the record count (4 bytes), the first 4 bytes of each key, CRC-32C of all that
 * for each record: key (16), content hash (8), row count (8), expiry (8), CRC-32C of those
 * </pre>
 *
 * The table's property lists the runs from the oldest as {@code NAME:COUNT:EXPIRY}, with commas.
 *
 * @param expirySeconds the latest expiry of its records
 */
record KeyRun(String name, int recordCount, long expirySeconds) {
  private static final int MAGIC = 0x534C4B31;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int RECORD_BYTES = 5 * Long.BYTES + Integer.BYTES;

  static List<KeyRun> listRuns(TableMetadata metadata) {
    return Arrays.stream(metadata.property(TableFormat.KEY_RUNS_PROPERTY, "").split(","))
        .filter(item -> !item.isEmpty())
        .map(item -> item.split(":"))
        .map(parts -> new KeyRun(parts[0], Integer.parseInt(parts[1]), Long.parseLong(parts[2])))
        .toList();
  }

  static String formatRuns(List<KeyRun> runs) {
    return runs.stream()
        .map(run -> run.name + ":" + run.recordCount + ":" + run.expirySeconds)
        .collect(Collectors.joining(","));
  }

  /** Writes {@code records}, which are sorted and not empty. */
  static KeyRun writeRun(StagedCommit stage, Collection<KeyRecord> records) {
    ByteBuffer output =
        ByteBuffer.allocate(countIndexBytes(records.size()) + RECORD_BYTES * records.size());
    output.putInt(MAGIC).putInt(records.size());
    records.forEach(record -> output.putInt(record.key().getPrefix()));
    output.putInt(computeChecksum(output, 0));
    for (KeyRecord record : records) {
      int start = output.position();
      output.putLong(record.key().high()).putLong(record.key().low());
      output.putLong(record.contentHash()).putLong(record.rowCount());
      output.putLong(record.expirySeconds());
      output.putInt(computeChecksum(output, start));
    }
    String location =
        TableFormat.createLocation(
            stage.getBase(), TableFormat.FileKind.KEYS, UUID.randomUUID() + ".keys");
    stage.getIo().writeFile(location, output.array());
    return new KeyRun(
        TableFormat.getFileName(location),
        records.size(),
        records.stream().mapToLong(KeyRecord::expirySeconds).max().orElseThrow());
  }

  String getLocation(TableMetadata metadata) {
    return TableFormat.FileKind.KEYS.getDirectory(metadata) + "/" + name;
  }

  /** Returns the sorted prefixes of the keys. */
  int[] readPrefixes(TableMetadata metadata, IcebergFileIo io) {
    ByteBuffer input = readBytes(metadata, io, 0, countIndexBytes(recordCount));
    if (input.getInt() != MAGIC || input.getInt() != recordCount) {
      throw createDamageError();
    }
    int[] prefixes = new int[recordCount];
    Arrays.setAll(prefixes, _ -> input.getInt());
    verifyChecksum(input, 0);
    return prefixes;
  }

  List<KeyRecord> readRecords(TableMetadata metadata, IcebergFileIo io, int start, int end) {
    ByteBuffer input =
        readBytes(
            metadata,
            io,
            countIndexBytes(recordCount) + RECORD_BYTES * start,
            RECORD_BYTES * (end - start));
    List<KeyRecord> records = new ArrayList<>();
    while (input.hasRemaining()) {
      int recordStart = input.position();
      records.add(
          new KeyRecord(
              new KeyRecord.Key(input.getLong(), input.getLong()),
              input.getLong(),
              input.getLong(),
              input.getLong()));
      verifyChecksum(input, recordStart);
    }
    return records;
  }

  /** A small run is read whole, which the cache of files then serves. */
  private ByteBuffer readBytes(TableMetadata metadata, IcebergFileIo io, int offset, int length) {
    if (recordCount > 2 * KeyIndex.MIN_RUN_RECORD_COUNT) {
      return ByteBuffer.wrap(io.readRange(getLocation(metadata), offset, length));
    }
    byte[] content = io.readFile(getLocation(metadata));
    if (content.length < offset + length) {
      throw createDamageError();
    }
    return ByteBuffer.wrap(Arrays.copyOfRange(content, offset, offset + length));
  }

  private static int countIndexBytes(int recordCount) {
    return HEADER_BYTES + Integer.BYTES * recordCount + Integer.BYTES;
  }

  private static int computeChecksum(ByteBuffer buffer, int start) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(start, buffer.position() - start));
    return (int) checksum.getValue();
  }

  private void verifyChecksum(ByteBuffer input, int start) {
    if (computeChecksum(input, start) != input.getInt()) {
      throw createDamageError();
    }
  }

  private QueryException createDamageError() {
    return new QueryException(
        SqlState.DATA_CORRUPTED, "the file of idempotency keys \"" + name + "\" is damaged");
  }
}
