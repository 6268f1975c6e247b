package io.sluice.server.postgres;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.PostgresType;
import io.sluice.columnar.Value;
import io.sluice.function.kernel.TypeModifiers;
import io.sluice.runtime.error.QueryException;
import io.sluice.server.session.ParameterValue;
import java.util.List;
import java.util.function.Predicate;

/**
 * Parameters of the types {@code bpchar}, {@code name} and {@code "char"}, which are read as text.
 */
final class StringParameters {
  private record Restriction(PostgresType type, String description, Predicate<byte[]> isViolated) {}

  private static final List<Restriction> RESTRICTIONS =
      List.of(
          new Restriction(
              PostgresType.BPCHAR,
              "trailing spaces",
              bytes -> bytes.length > 0 && bytes[bytes.length - 1] == ' '),
          new Restriction(
              PostgresType.NAME,
              "over " + TypeModifiers.MAX_NAME_BYTES + " bytes",
              bytes -> bytes.length > TypeModifiers.MAX_NAME_BYTES),
          new Restriction(PostgresType.CHAR, "several bytes", bytes -> bytes.length > 1));

  private StringParameters() {}

  /** Throws 0A000 if the type {@code oid} would ignore a part of the parameter at {@code index}. */
  static void checkParameter(ParameterValue parameter, int oid, int index) {
    for (Restriction restriction : RESTRICTIONS) {
      PostgresType type = restriction.type();
      if ((oid == type.getOid() || oid == type.getArrayOid())
          && hasViolation(restriction, parameter.type(), parameter.value())) {
        throw QueryException.createUnsupported(
            "parameter $%d of type %s with %s"
                .formatted(index + 1, type.getTypeName(), restriction.description()));
      }
    }
  }

  /**
   * Returns the type for the binder of a parameter of type {@code oid} that is read as {@code
   * type}.
   */
  static DataType restoreDeclaredType(DataType type, int oid) {
    boolean isBpchar =
        oid == PostgresType.BPCHAR.getOid() || oid == PostgresType.BPCHAR.getArrayOid();
    return isBpchar && type.getScalarType().equals(DataType.TEXT)
        ? type.withScalarType(DataType.TEXT.withPadding(-1))
        : type;
  }

  private static boolean hasViolation(Restriction restriction, DataType type, Value value) {
    if (value.isNull()) {
      return false;
    }
    return type.element() instanceof DataType elementType
        ? ArrayCodec.decodeArray(elementType, value).stream()
            .anyMatch(element -> hasViolation(restriction, elementType, element))
        : restriction.isViolated().test(value.toBytes());
  }
}
