package io.sluice.storage.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.DataType;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.TableLayout;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a record of the {@link DiskTier}.
 *
 * @param groupId the file group whose removal makes the record obsolete, or {@link #NO_GROUP}
 * @param name is stored and compared in full, so that no tenant id can be chosen to collide
 */
public record RecordKey(long groupId, byte[] name) {
  public static final long NO_GROUP = 0;

  /** The columns of one name and type, among the rows that {@code scopeId} identifies. */
  public record ColumnSignature(long scopeId, String columnName, DataType type) {}

  /** A shared dictionary. Its records can be read without knowing any table. */
  public record Dictionary(ColumnSignature signature, SegmentKey segmentKey, int generation) {}

  private enum Kind {
    PARTS,
    DIRECTORY,
    SOURCE_ROWS,
    COLUMN,
    DICTIONARY,
    FRAGMENT,
    STATE,
    TABLE,
    ERASED_ROWS
  }

  public static RecordKey forParts(long groupId) {
    return createKey(groupId, Kind.PARTS, _ -> {});
  }

  /** Identifies the location id of the group's table, and the placement key of its shard. */
  public static RecordKey forTable(long groupId) {
    return createKey(groupId, Kind.TABLE, _ -> {});
  }

  public static RecordKey forErasedRows(long groupId) {
    return createKey(groupId, Kind.ERASED_ROWS, _ -> {});
  }

  public static RecordKey forDirectory(long groupId, int bucket) {
    return createKey(groupId, Kind.DIRECTORY, output -> output.writeInt(bucket));
  }

  public static RecordKey forSourceRows(long groupId, SegmentKey key, long membershipHash) {
    return forSegment(groupId, Kind.SOURCE_ROWS, key, membershipHash, 0);
  }

  public static RecordKey forColumn(
      long groupId, SegmentKey key, long membershipHash, long columnId) {
    return forSegment(groupId, Kind.COLUMN, key, membershipHash, columnId);
  }

  /** Identifies the entries that follow {@code checkpoint} in a shared dictionary. */
  public static RecordKey forDictionary(Dictionary dictionary, long checkpoint) {
    return createKey(
        NO_GROUP,
        Kind.DICTIONARY,
        output -> {
          ColumnSignature signature = dictionary.signature();
          WirePrimitives.writeText(output.writeLong(signature.scopeId()), signature.columnName());
          TableLayout.encodeType(output, signature.type());
          dictionary.segmentKey().encode(output);
          output.writeInt(dictionary.generation()).writeLong(checkpoint);
        });
  }

  /** Reads a key that {@link #forDictionary} has created. */
  public Dictionary decodeDictionary() {
    ByteBuf input = Unpooled.wrappedBuffer(name).skipBytes(1);
    return new Dictionary(
        new ColumnSignature(
            input.readLong(), WirePrimitives.readText(input), TableLayout.decodeType(input)),
        SegmentKey.decode(input),
        input.readInt());
  }

  /** Returns the segment of a column or of source rows, and null for any other record. */
  public @Nullable SegmentKey findSegmentKey() {
    return name[0] == Kind.COLUMN.ordinal() || name[0] == Kind.SOURCE_ROWS.ordinal()
        ? SegmentKey.decode(Unpooled.wrappedBuffer(name).skipBytes(1))
        : null;
  }

  /** Returns whether this is the key of any column of a segment. */
  public boolean isColumnOf(SegmentKey key, long membershipHash) {
    byte[] expected = forColumn(groupId, key, membershipHash, 0).name;
    int prefixLength = expected.length - Long.BYTES;
    return name.length == expected.length
        && Arrays.equals(name, 0, prefixLength, expected, 0, prefixLength);
  }

  /** Identifies the marker of a fragment that has stored states. */
  public static RecordKey forFragment(byte[] fragmentDigest) {
    return createKey(NO_GROUP, Kind.FRAGMENT, output -> output.writeBytes(fragmentDigest));
  }

  public static RecordKey forState(
      long groupId,
      SegmentKey key,
      long membershipHash,
      long columnsHash,
      byte[] fragmentDigest,
      Interval rows) {
    return createKey(
        groupId,
        Kind.STATE,
        output ->
            key.encode(
                output
                    .writeLong(membershipHash)
                    .writeLong(columnsHash)
                    .writeBytes(fragmentDigest)
                    .writeInt(rows.start())
                    .writeInt(rows.end())));
  }

  public long computeHash() {
    return VectorHasher.hashWords(groupId, VectorHasher.computeFingerprint(name, 0, name.length));
  }

  private static RecordKey createKey(long groupId, Kind kind, Consumer<ByteBuf> nameWriter) {
    ByteBuf output = Unpooled.buffer(64);
    nameWriter.accept(output.writeByte(kind.ordinal()));
    return new RecordKey(groupId, ByteBufUtil.getBytes(output));
  }

  private static RecordKey forSegment(
      long groupId, Kind kind, SegmentKey key, long membershipHash, long columnId) {
    return createKey(
        groupId,
        kind,
        output -> {
          key.encode(output);
          output.writeLong(membershipHash).writeLong(columnId);
        });
  }
}
