package io.sluice.storage.segment;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Value;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.source.TenantBuckets;

/** Identifies a segment within its file group. */
public sealed interface SegmentKey {
  /** All rows of one tenant, which may be NULL. */
  record Tenant(Value tenant) implements SegmentKey {}

  /** The rows of the tenants in one bucket that are too small for segments of their own. */
  record Remainder(int bucket) implements SegmentKey {}

  /** All rows of a group whose table is not clustered by tenant. They count as bucket 0. */
  record Whole() implements SegmentKey {}

  default int getBucket() {
    return switch (this) {
      case Tenant(Value tenant) -> TenantBuckets.getBucket(tenant);
      case Remainder(int bucket) -> bucket;
      case Whole _ -> 0;
    };
  }

  default void encode(ByteBuf output) {
    switch (this) {
      case Tenant(Value tenant) -> WirePrimitives.writeValue(output.writeByte(0), tenant);
      case Remainder(int bucket) -> output.writeByte(1).writeInt(bucket);
      case Whole _ -> output.writeByte(2);
    }
  }

  static SegmentKey decode(ByteBuf input) {
    return switch (input.readByte()) {
      case 0 -> new Tenant(WirePrimitives.readValue(input));
      case 1 -> new Remainder(input.readInt());
      default -> new Whole();
    };
  }
}
