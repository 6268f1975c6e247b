package io.sluice.function.cast;

import static io.sluice.function.kernel.Conversions.IDENTITY;
import static io.sluice.function.kernel.Conversions.createRowCast;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.text.JsonTree;
import io.sluice.columnar.text.TextParser;
import io.sluice.function.kernel.Implementation;
import io.sluice.function.kernel.Row;
import io.sluice.function.number.NumericCasts;
import io.sluice.function.time.InfinityKernel;
import io.sluice.function.time.TemporalCasts;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** The conversions between types. */
public final class Casts {

  private Casts() {}

  public static Implementation getCast(DataType source, DataType target) {
    Implementation cast = findCast(source, target);
    if (cast == null) {
      throw new QueryException(
          SqlState.CANNOT_COERCE, "cannot cast type %s to %s".formatted(source, target));
    }
    return cast;
  }

  public static boolean canCastExplicitly(DataType source, DataType target) {
    return findCast(source, target) != null;
  }

  /** Returns the conversion, or null if PostgreSQL has none. */
  public static @Nullable Implementation findCast(DataType source, DataType target) {
    if (source.equals(target) || target.getScalarType().kind().isResultOnly()) {
      return IDENTITY;
    }
    if (source.isNumeric() && target.isNumeric()) {
      return NumericCasts.getCast(source, target);
    }
    if (target.kind() == TypeKind.TEXT) {
      return switch (source.kind()) {
        case TEXT, UNKNOWN, JSON, JSONB -> IDENTITY;
        case BOOLEAN ->
            createRowCast(row -> row.returnText(row.getLong(0) != 0 ? "true" : "false"));
        default ->
            source.getLayout() == Layout.BYTES
                ? createRowCast(Casts::formatValue)
                : new Implementation.Scalar(FormattingKernel::new, true, false);
      };
    }
    return switch (source.kind()) {
      case TEXT, UNKNOWN -> TextCasts.getCast(target);
      case JSON, JSONB -> findJsonCast(target);
      case BOOLEAN -> target.kind() == TypeKind.INTEGER ? IDENTITY : null;
      case INTEGER ->
          target.kind() == TypeKind.BOOLEAN
              ? createRowCast(row -> row.returnBoolean(row.getLong(0) != 0))
              : null;
      case ARRAY -> target.kind() == TypeKind.ARRAY ? findArrayCast(source, target) : null;
      default -> {
        Implementation cast = TemporalCasts.findCast(source.kind(), target.kind());
        yield cast == null ? null : InfinityKernel.wrapImplementation("a cast", cast);
      }
    };
  }

  private static void formatValue(Row row) {
    row.formatArgument(0, row.startBuffer());
    row.returnBuffer();
  }

  private static @Nullable Implementation findJsonCast(DataType target) {
    return switch (target.kind()) {
      case JSON -> IDENTITY;
      case JSONB -> TextCasts.getCast(target);
      default ->
          target.isNumeric() || target.kind() == TypeKind.BOOLEAN
              ? createRowCast(Casts::convertJsonScalar)
              : null;
    };
  }

  private static void convertJsonScalar(Row row) {
    DataType type = row.getCall().getResultType();
    Object node = row.parseJson(row.getData(0), row.getStart(0), row.getEnd(0));
    if (node == JsonTree.NULL) {
      row.returnNull();
    } else if (node instanceof Boolean value && !type.isNumeric()) {
      row.returnBoolean(value);
    } else if (node instanceof BigDecimal number && type.isNumeric()) {
      BigDecimal rounded = type.isInteger() ? number.setScale(0, RoundingMode.HALF_UP) : number;
      row.returnValue(TextParser.parseValue(type, rounded.toPlainString(), ZoneOffset.UTC));
    } else {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "cannot cast jsonb value %s to type %s".formatted(row.getText(0), type));
    }
  }

  private static @Nullable Implementation findArrayCast(DataType source, DataType target) {
    Implementation elementCast = findCast(source.getElementType(), target.getElementType());
    return elementCast instanceof Implementation.Scalar scalar
        ? createRowCast(row -> row.returnElementResults(scalar.kernelFactory().get()))
        : elementCast;
  }
}
