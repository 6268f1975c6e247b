package io.sluice.storage.segmentstore.read;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.RowSelection;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segment.Translation;
import io.sluice.storage.segmentstore.manifest.StoredDictionary;
import io.sluice.storage.segmentstore.page.Page;
import io.sluice.storage.segmentstore.page.PageAccess;
import io.sluice.storage.segmentstore.page.PageCache;
import io.sluice.storage.segmentstore.page.PageKey;
import io.sluice.storage.segmentstore.page.ValueRequest;
import io.sluice.storage.store.MemoryBudget;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored dictionary on one worker. Thread-safe.
 *
 * <p>Rows that are not compacted yet add their new values to the loaded domain, so its last codes
 * may differ from those of the store's next version. A loaded version therefore continues the id of
 * its predecessor, which keeps cached results valid, only if that had no such values. Only the last
 * domain with an id takes any.
 */
final class SharedDictionary {
  /** The loaded arrays have room for this fraction of further entries. */
  private static final int SLACK_DIVISOR = 16;

  private final PageCache cache;

  @GuardedBy("this")
  private Version newest;

  @GuardedBy("this")
  private long domainId = Dictionary.NO_DOMAIN;

  /** Counts the domains that have had {@link #domainId}, or an earlier id. */
  @GuardedBy("this")
  private long loadCount;

  @GuardedBy("this")
  private boolean isExtended;

  SharedDictionary(StoredDictionary stored, PageCache cache) {
    this.cache = cache;
    this.newest = new Version(stored);
  }

  /** Returns a version that has all entries of {@code stored}. */
  synchronized Version selectVersion(StoredDictionary stored) {
    if (stored.countEntries() > newest.stored.countEntries()) {
      newest = new Version(stored);
    } else if (stored.countEntries() == newest.stored.countEntries()) {
      // The chunks may have been rewritten.
      newest.stored = stored;
    }
    return newest;
  }

  private synchronized Loaded createDomain(Version version, FlatVector entries) {
    if (version != newest) {
      return new Loaded(entries, Dictionary.NO_DOMAIN, -1);
    }
    Loaded loaded = new Loaded(entries, isExtended ? Dictionary.NO_DOMAIN : domainId, ++loadCount);
    domainId = loaded.domain.getId();
    isExtended = false;
    return loaded;
  }

  /** The first entries of the dictionary. It is its own key in the page cache. */
  final class Version {
    private final PageSlot<Loaded> slot =
        new PageSlot<>(
            new ValueRequest<>(
                this, this::readEntries, loaded -> loaded.domain.getRetainedBytes()));

    private volatile StoredDictionary stored;

    private Version(StoredDictionary stored) {
      this.stored = stored;
    }

    StoredDictionary getStored() {
      return stored;
    }

    /** Returns null after a miss. */
    @Nullable Loaded tryPin(PinSet pins) {
      Page<Loaded> page = pins.tryPinPage(slot);
      if (page == null) {
        return null;
      }
      Loaded loaded = page.getValue();
      if (loaded.page == null) {
        loaded.page = page;
      }
      return loaded;
    }

    private Loaded readEntries() {
      StoredDictionary source = stored;
      List<PageKey> keys =
          source.chunks().stream().map(chunk -> chunk.extent().toPageKey()).toList();
      List<byte[]> pages = cache.readBytes(keys);
      List<ByteBuffer> chunks = new ArrayList<>(keys.size());
      for (int index = 0; index < keys.size(); index++) {
        chunks.add(
            ByteBuffer.wrap(pages.get(index), 0, keys.get(index).length())
                .order(ByteOrder.LITTLE_ENDIAN));
      }
      return createDomain(
          this,
          SegmentCodec.decodeVectors(chunks, source.type(), SLACK_DIVISOR, MemoryBudget.UNLIMITED));
    }
  }

  /** A version in memory. */
  final class Loaded {
    final DictionaryDomain domain;

    /** Equal only for the same instance, and does not retain it. */
    final Object token = new Object();

    private final long loadNumber;
    private volatile @Nullable Page<Loaded> page;

    /** Guarded by the enclosing dictionary. */
    private long reservedBytes;

    private Loaded(FlatVector entries, long continuedId, long loadNumber) {
      Dictionary.Owner owner =
          _ ->
              page instanceof Page<Loaded> cached && cached.tryPin(PageAccess.RECURRING)
                  ? cached::releasePin
                  : null;
      this.domain =
          continuedId == Dictionary.NO_DOMAIN
              ? new DictionaryDomain(entries, owner)
              : new DictionaryDomain(entries, owner, continuedId);
      this.loadNumber = loadNumber;
      this.reservedBytes = domain.getRetainedBytes();
    }

    /**
     * Returns the codes of {@code values}, and adds those that are new. Returns null if the domain
     * takes none, or if they are too long for it. The caller has a pin.
     */
    @Nullable Translation translateValues(EncodedColumn values, int rowCount) {
      if (!DictionaryDomain.hasShortValues(values)) {
        return null;
      }
      List<RowSelection> blocks = new ArrayList<>();
      for (int row = 0; row < rowCount; row += EncodedColumn.BLOCK_ROW_COUNT) {
        blocks.add(new RowSelection());
        blocks.getLast().resetToRange(row, Math.min(EncodedColumn.BLOCK_ROW_COUNT, rowCount - row));
      }

      Translation translation;
      long addedBytes;
      synchronized (SharedDictionary.this) {
        int entryCount = domain.getDictionary().getEntryCount();
        if (loadNumber != loadCount || entryCount + rowCount > DictionaryDomain.MAX_ENTRY_COUNT) {
          return null;
        }
        try {
          translation =
              Translation.translateRows(
                      List.of(new Translation.Source(values, rowCount, blocks)),
                      domain,
                      true,
                      MemoryBudget.UNLIMITED)
                  .getFirst();
        } finally {
          isExtended |= domain.getDictionary().getEntryCount() > entryCount;
        }
        addedBytes = Math.max(0, domain.getRetainedBytes() - reservedBytes);
        reservedBytes += addedBytes;
      }

      if (addedBytes > 0 && !requireNonNull(page).tryGrow(addedBytes)) {
        synchronized (SharedDictionary.this) {
          reservedBytes -= addedBytes;
          domain.dropIndex();
        }
      }
      return translation;
    }
  }
}
