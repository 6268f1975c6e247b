package io.sluice.storage.cache;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.segment.SegmentKey;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a record of the {@link DiskTier}.
 *
 * @param groupId the file group whose removal makes the record obsolete, or {@link #NO_GROUP}
 * @param name is stored and compared in full, so that no tenant id can be chosen to collide
 */
record RecordKey(long groupId, byte[] name) {
  static final long NO_GROUP = 0;

  private enum Kind {
    PARTS,
    DIRECTORY,
    SOURCE_ROWS,
    COLUMN,
    DICTIONARY
  }

  static RecordKey forParts(long groupId) {
    return createKey(groupId, Kind.PARTS, _ -> {});
  }

  static RecordKey forDirectory(FileGroup group, int bucket) {
    return createKey(group.getId(), Kind.DIRECTORY, output -> output.writeInt(bucket));
  }

  /** Identifies a column of a segment, or its source rows if {@code column} is null. */
  static RecordKey forSegment(FileGroup group, SegmentKey key, @Nullable CachedColumn column) {
    return createKey(
        group.getId(),
        column == null ? Kind.SOURCE_ROWS : Kind.COLUMN,
        output -> {
          key.encode(output);
          output
              .writeLong(group.hashMembership(key))
              .writeLong(column == null ? 0 : column.getId());
        });
  }

  /** Identifies the entries that follow {@code checkpoint} in a shared dictionary. */
  static RecordKey forDictionary(long familyId, SegmentKey key, int generation, long checkpoint) {
    return createKey(
        NO_GROUP,
        Kind.DICTIONARY,
        output ->
            key.encode(output.writeLong(familyId).writeInt(generation).writeLong(checkpoint)));
  }

  long computeHash() {
    return VectorHasher.hashWords(groupId, VectorHasher.computeFingerprint(name, 0, name.length));
  }

  private static RecordKey createKey(long groupId, Kind kind, Consumer<ByteBuf> nameWriter) {
    ByteBuf output = Unpooled.buffer(64);
    nameWriter.accept(output.writeByte(kind.ordinal()));
    return new RecordKey(groupId, ByteBufUtil.getBytes(output));
  }
}
