package io.sluice.storage.source;

import io.sluice.columnar.NestedType;
import io.sluice.storage.parquet.FieldProjection;
import io.sluice.storage.parquet.ParquetField;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Projects the columns of a file that is read outside any table's snapshot. */
public final class MemberProjector {
  private MemberProjector() {}

  /** Returns null if {@code member} cannot be read as {@code type}. */
  public static @Nullable FieldProjection projectMember(
      ParquetField.Member member, NestedType type) {
    return new FieldProjector(member.name(), new BitSet(), _ -> false)
        .projectField(member.field(), type, null);
  }
}
