package io.sluice.storage.cache.load;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.cache.dictionary.SharedDictionary;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.segment.DictionaryEvent;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.Translation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives rows of one tenant the codes of its shared dictionaries, and pins those. It uses only
 * dictionaries that are in memory, and does no I/O.
 */
public final class ColumnTranslator {
  /**
   * Rows to translate.
   *
   * @param segment the pinned segment that keeps the result, if {@code source} has all its rows
   */
  public record Input(Translation.Source source, @Nullable Segment segment) {}

  private final SegmentKey tenant;
  private final List<SharedDictionary> pinnedDictionaries = new ArrayList<>();

  public ColumnTranslator(SegmentKey tenant) {
    this.tenant = tenant;
  }

  /** Returns whether {@link #translateColumn} will probably succeed. */
  public boolean hasDictionary(CachedColumn column) {
    return !column.isTenantColumn()
        && !column.isTimeColumn()
        && column.getDictionarySet().findCurrentDomain(tenant) != null;
  }

  /**
   * Returns a column for each of {@code inputs}, or null if the dictionary is not in memory or has
   * no room. All are read with one version of it.
   */
  public @Nullable List<EncodedColumn> translateColumn(CachedColumn column, List<Input> inputs) {
    SharedDictionary dictionary = column.getDictionarySet().tryPinGrowingDictionary(tenant);
    if (dictionary == null) {
      return null;
    }
    pinnedDictionaries.add(dictionary);
    try (LoadBudget budget =
        new LoadBudget(
            column.getDictionarySet().getResources().queue(),
            true,
            SegmentLoader.LOAD_CAPACITY_DIVISOR)) {
      List<Translation> translations = listTranslations(column, inputs, dictionary, budget);
      int maxCode = translations.stream().mapToInt(Translation::getMaxCode).max().orElse(0);
      return translations.stream()
          .map(translation -> translation.createColumn(dictionary.getDomain(), maxCode))
          .toList();
    } catch (QueryException failure) {
      if (LoadBudget.isRefusal(failure)) {
        return null;
      }
      throw failure;
    }
  }

  public void releaseDictionaries() {
    for (SharedDictionary dictionary : pinnedDictionaries) {
      long evictedBytes = dictionary.releaseAndEvict();
      if (evictedBytes > 0) {
        dictionary.getDictionarySet().getResources().queue().release(evictedBytes);
      }
    }
    pinnedDictionaries.clear();
  }

  private static List<Translation> listTranslations(
      CachedColumn column, List<Input> inputs, SharedDictionary dictionary, LoadBudget budget) {
    @Nullable Translation[] retained = new Translation[inputs.size()];
    List<Translation.Source> sources = new ArrayList<>();
    for (int index = 0; index < retained.length; index++) {
      if (inputs.get(index).segment() instanceof Segment segment
          && segment.findTranslation(column) instanceof Translation known
          && known.isValidIn(dictionary.getDomain())) {
        DictionaryEvent.REUSED_TRANSLATIONS.addCount(1);
        retained[index] = known;
      } else {
        sources.add(inputs.get(index).source());
      }
    }
    List<Translation> created =
        sources.isEmpty() ? List.of() : dictionary.translateRows(sources, budget);
    List<Translation> translations = new ArrayList<>(retained.length);
    for (int index = 0, createdIndex = 0; index < retained.length; index++) {
      Translation translation = retained[index];
      if (translation == null) {
        translation = created.get(createdIndex++);
        if (inputs.get(index).segment() instanceof Segment segment) {
          segment.retainTranslation(column, translation, budget);
        }
      }
      translations.add(translation);
    }
    return translations;
  }
}
