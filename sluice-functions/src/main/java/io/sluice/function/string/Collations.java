package io.sluice.function.string;

import com.ibm.icu.text.Collator;
import com.ibm.icu.text.RawCollationKey;
import com.ibm.icu.util.ULocale;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.RowKernel;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** {@code collation.key}, whose bytes sort as its text does in an ICU collation. */
public final class Collations {
  private static final int STEPS_PER_BYTE = 3;

  /** A ligature expands to up to 18 collation elements, in buffers that double. */
  private static final int MAX_KEY_BYTES_PER_BYTE = 96;

  /** PostgreSQL's names of the ICU collations. Loaded on first use. */
  private static final class Names {
    static final Map<String, ULocale> LOCALES = new HashMap<>();

    static {
      Stream.of(ULocale.getAvailableLocales())
          .forEach(locale -> LOCALES.put(locale.toLanguageTag() + "-x-icu", locale));
      LOCALES.put("und-x-icu", ULocale.ROOT);
      LOCALES.put("unicode", ULocale.ROOT);
    }
  }

  private Collations() {}

  public static void registerFunctions(Registry registry) {
    registry.addKernel(
        "collation.key(text, text) bytea",
        (_, literals) -> {
          if (literals.apply(1) instanceof Value.Bytes name) {
            findLocale(name.toText());
          }
          return DataType.BYTEA;
        },
        () -> {
          RawCollationKey key = new RawCollationKey();
          return new RowKernel(row -> computeKey(row, key));
        });
  }

  private static ULocale findLocale(String name) {
    ULocale locale = Names.LOCALES.get(name);
    if (locale == null) {
      throw new QueryException(
          SqlState.UNDEFINED_OBJECT, "collation \"" + name + "\" does not exist");
    }
    return locale;
  }

  private static void computeKey(Row row, RawCollationKey key) {
    Collator collator =
        row.getPrepared(
            1, 1, Collator.class, current -> Collator.getInstance(findLocale(current.getText(1))));
    row.getCall().chargeWork((long) STEPS_PER_BYTE * row.getLength(0));
    row.reserveObjects((long) MAX_KEY_BYTES_PER_BYTE * row.getLength(0));
    collator.getRawCollationKey(row.getText(0), key);
    row.returnBytes(key.bytes, 0, key.size);
  }
}
