package io.sluice.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Dictionary;
import io.sluice.columnar.Int64Vector;
import io.sluice.storage.store.UnlimitedBudget;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class DictionaryVersionsTest {
  private final DictionaryVersions versions = new DictionaryVersions();

  @Test
  void retainsNoVersionOfEvictedDomain() {
    WeakReference<Dictionary> version = new WeakReference<>(versions.getVersion(createDomain(), 0));
    System.gc();

    assertThat(version.get()).isNull();
  }

  @Test
  void keepsReferencedVersionWhileDomainGrows() {
    DictionaryDomain domain = createDomain();
    Dictionary firstVersion = versions.getVersion(domain, 0);
    Dictionary addedValues = new Dictionary(new Int64Vector(new long[] {20}), true);
    DictionaryColumn column = new DictionaryColumn(new CodeArray(new int[] {0}, 1, 0), addedValues);
    domain.adoptColumn(column, 1, false, new UnlimitedBudget());
    System.gc();

    assertThat(versions.getVersion(domain, 0)).isSameAs(firstVersion);
    assertThat(versions.getVersion(domain, 1).getEntryCount()).isEqualTo(2);
  }

  private static DictionaryDomain createDomain() {
    return new DictionaryDomain(new Int64Vector(new long[] {10}), Dictionary.Owner.NONE);
  }
}
