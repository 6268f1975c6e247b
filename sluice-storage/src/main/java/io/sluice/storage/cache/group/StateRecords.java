package io.sluice.storage.cache.group;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.cache.dictionary.DictionaryChain;
import io.sluice.storage.cache.dictionary.DictionaryPins;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.cache.resource.StateStore;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.disk.RecordReader;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.store.ScratchBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The stored states of one fragment over the spans of one segment. A record has a checkpoint of the
 * dictionary of each scanned column, and then the encoded state, which keeps their codes.
 * Thread-safe.
 */
public final class StateRecords {
  /** The segment from which a scan reads {@code columns}. */
  public record Source(FileGroup group, Segment.Identity segment, List<CachedColumn> columns) {
    /**
     * Returns the records of a fragment, or null if the segment is not in the disk tier.
     *
     * @param maskHash identifies the rows of the segment that the scan omits, and the states'
     *     variant
     */
    public @Nullable StateRecords findRecords(
        StateStore.FragmentName fragment, long maskHash, EncodedColumn[] encoded) {
      return group.isStored()
              && group.getResources().storedGroups().findStateStore() instanceof StateStore store
          ? new StateRecords(store, this, fragment, maskHash, encoded)
          : null;
    }
  }

  private final StateStore store;
  private final Source source;
  private final StateStore.FragmentName fragment;
  private final long columnsHash;
  private final List<DictionaryDomain> domains = new ArrayList<>();

  private StateRecords(
      StateStore store,
      Source source,
      StateStore.FragmentName fragment,
      long maskHash,
      EncodedColumn[] encoded) {
    this.store = store;
    this.source = source;
    this.fragment = fragment;
    long hash = maskHash;
    for (int position = 0; position < encoded.length; position++) {
      if (encoded[position].getDomain() instanceof DictionaryDomain domain) {
        domains.add(domain);
      }
      hash = VectorHasher.hashWords(hash + domains.size(), source.columns().get(position).getId());
    }
    this.columnsHash = hash;
  }

  /** Returns the dictionaries whose codes a state may have, in an order that all readers share. */
  public List<DictionaryDomain> getDomains() {
    return domains;
  }

  /** Returns the size of the record for {@code rows}, or 0 if none is stored. Does not block. */
  public int countStoredBytes(Interval rows) {
    return store.getTier().findRecord(createKey(rows)) instanceof RecordReader record
        ? record.getLength()
        : 0;
  }

  /** Returns the encoded state of {@code rows}, or null if no usable one is stored. Blocks. */
  public @Nullable ByteBuffer readState(Interval rows) {
    RecordKey key = createKey(rows);
    ByteBuffer content = store.readContent(key);
    if (content == null) {
      return null;
    }
    for (DictionaryDomain domain : domains) {
      if (!getChain(domain).hasCheckpoint(content.getLong())) {
        store.getTier().removeRecord(key);
        return null;
      }
    }
    return content;
  }

  /** Counts a state that has been read, and the rows and the time that it stands for. */
  public void recordRead(long sourceRowCount, long sourceNanos) {
    store.recordReads(fragment, new StateStore.Reads(1, sourceRowCount, sourceNanos));
  }

  /**
   * Stores the state of {@code rows}, unless the cache has no memory for its buffer. The caller has
   * pinned the {@linkplain #getDomains dictionaries}. Blocks.
   *
   * @param encoder writes at most {@code maxBytes}
   */
  public void writeState(Interval rows, long maxBytes, Consumer<ByteBuffer> encoder) {
    FileGroup group = source.group();
    if (!group.isStored()) {
      return;
    }
    try (LoadBudget budget = new LoadBudget(group.getResources().queue(), true, 1);
        ScratchBudget scratch = new ScratchBudget(budget)) {
      ByteBuffer content =
          SegmentCodec.allocateBuffer((long) Long.BYTES * domains.size() + maxBytes, scratch);
      for (DictionaryDomain domain : domains) {
        content.putLong(
            getChain(domain).saveEntries(domain, requireNonNull(group.findDiskTier()), scratch));
      }
      encoder.accept(content);
      store.writeState(fragment, createKey(rows), content.flip());
    } catch (QueryException failure) {
      if (!LoadBudget.isRefusal(failure)) {
        throw failure;
      }
    }
    // A deletion that ran during the write has not seen the record.
    if (!group.isStored()) {
      store.deleteGroups(groupId -> groupId == group.getId());
    }
  }

  private RecordKey createKey(Interval rows) {
    return RecordKey.forState(
        source.group().getId(),
        source.segment().key(),
        source.segment().membershipHash(),
        columnsHash,
        fragment.digest(),
        rows);
  }

  private static DictionaryChain getChain(DictionaryDomain domain) {
    return ((DictionaryPins) domain.getOwner()).getItem().getChain();
  }
}
