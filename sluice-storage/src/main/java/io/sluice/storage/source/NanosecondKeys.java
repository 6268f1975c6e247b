package io.sluice.storage.source;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.parquet.FieldProjection;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.parquet.PrimitiveType;
import io.sluice.storage.store.StoredObject;
import org.apache.parquet.format.Type;

/**
 * Reads the nanoseconds that a SQL timestamp drops. An equality delete compares them as a further
 * column, or a key would delete all rows of its microsecond.
 */
final class NanosecondKeys {
  private static final int NANOS_PER_MICRO = 1000;
  private static final PrimitiveType RAW_TYPE =
      new PrimitiveType(
          Type.INT64,
          Long.BYTES,
          DataType.BIGINT,
          PrimitiveType.Conversion.UNSCALED_NANOS,
          Long.MIN_VALUE);

  private NanosecondKeys() {}

  static boolean hasNanoseconds(ColumnBinding binding) {
    return binding instanceof ColumnBinding.Stored(FieldProjection.Scalar scalar)
        && scalar.field().type().conversion() == PrimitiveType.Conversion.NANOS_TO_MICROS;
  }

  /** Returns the nanoseconds within the microsecond of each value of {@code timestamps}. */
  static ColumnBinding bindRemainder(ColumnBinding timestamps, StoredObject object) {
    if (timestamps
        instanceof
        ColumnBinding.Stored(FieldProjection.Scalar(_, ParquetField.Primitive leaf, _))) {
      return new ColumnBinding.Stored(
          hasNanoseconds(timestamps)
              ? new FieldProjection.Scalar(
                  DataType.BIGINT,
                  new ParquetField.Primitive(
                      leaf.leafIndex(),
                      leaf.definitionLevel(),
                      leaf.repetitionLevel(),
                      RAW_TYPE,
                      leaf.unsupportedFeature()),
                  nanos -> Value.fromLong(Math.floorMod(nanos.toLong(), NANOS_PER_MICRO)))
              : new FieldProjection.Scalar(DataType.BIGINT, leaf, _ -> Value.fromLong(0)));
    } else if (timestamps instanceof ColumnBinding.Constant constant && constant.value().isNull()) {
      return new ColumnBinding.Constant(Values.NULL, DataType.BIGINT, null);
    }
    throw QueryException.createUnsupported(
        "an equality delete on nanoseconds that are a default or partition value of file \"%s\""
            .formatted(object.location()));
  }
}
