package io.sluice.storage.disk;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.PinnedMemory;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records on a worker's local disk, in a log of a few large files that is kept across restarts.
 * When the log is full, its oldest file is deleted. A file that is mostly obsolete is deleted once
 * its other records have been appended again. Thread-safe. Calls block, except {@link #hasRecord}.
 * Only writers take the monitor.
 *
 * <p>No failure of this tier fails a query: a damaged record is forgotten, and the caller decodes
 * Parquet instead.
 */
public final class DiskTier implements AutoCloseable {
  /** The dictionary id of a record that has neither codes nor entries of one. */
  public static final int NO_DICTIONARY = 0;

  private static final Logger LOGGER = LoggerFactory.getLogger(DiskTier.class);
  private static final String FILE_PREFIX = "v" + SegmentCodec.FORMAT_VERSION + "-";
  private static final String EXTENSION = ".segment";
  private static final Pattern FILE_NAME =
      Pattern.compile(FILE_PREFIX + "(\\p{XDigit}{16})" + Pattern.quote(EXTENSION));
  private static final int MIN_FILE_COUNT = 16;
  private static final int MAX_FILE_COUNT = 512;
  private static final long TARGET_FILE_BYTES = 64 << 20;

  /** The index has at most one entry, of 24 bytes, for this many bytes of the pool. */
  private static final int POOL_BYTES_PER_RECORD = 192;

  /**
   * The heap has room outside the pool for an index of one part in this many of the pool's size.
   */
  private static final int UNRESERVED_INDEX_DIVISOR = 64;

  private static final int MAX_RECORD_COUNT = 1 << 24;

  /** Dictionaries that never had a column are sought whenever this share has been freed. */
  private static final int SWEEP_DIVISOR = 16;

  private final Path directory;
  private final long capacityBytes;
  private final long fileBytes;
  private final boolean readsDirectly;
  private final RecordIndex index;
  private final PinnedMemory indexMemory;
  private final long unreservedIndexBytes;
  private final NavigableMap<Long, LogFile> files = new ConcurrentSkipListMap<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private final LongAdder readBytes = new LongAdder();
  private final LongAdder readNanos = new LongAdder();
  private final LongAdder readCount = new LongAdder();
  private volatile @Nullable TemporaryFiles temporaryFiles;

  @GuardedBy("this")
  private @Nullable LogFile openFile;

  @GuardedBy("this")
  private long endPosition;

  @GuardedBy("this")
  private long freedBytesSinceSweep;

  /** Opens or creates the tier in {@code directory}, which no other process uses. */
  public DiskTier(Path directory, long capacityBytes, MemoryPool pool, boolean readsDirectly) {
    long poolBytes = pool.getCapacityBytes();
    this.indexMemory = new PinnedMemory(pool);
    this.unreservedIndexBytes = poolBytes / UNRESERVED_INDEX_DIVISOR;
    this.readsDirectly = readsDirectly;
    this.directory = directory;
    this.capacityBytes = capacityBytes;
    this.fileBytes =
        Math.clamp(
            TARGET_FILE_BYTES, capacityBytes / MAX_FILE_COUNT, capacityBytes / MIN_FILE_COUNT);
    this.index =
        new RecordIndex(Math.clamp(poolBytes / POOL_BYTES_PER_RECORD, 1, MAX_RECORD_COUNT));
    try {
      listFiles(directory).forEach(this::restoreFile);
    } catch (IOException failure) {
      LOGGER.warn("cannot read the disk cache: " + failure);
    }
    enforceCapacity();
    reserveIndexMemory();
  }

  /** Throws if the file system of {@code directory} does not support direct reads. */
  public static void checkDirectReads(Path directory) throws IOException {
    Path path =
        Files.write(Files.createDirectories(directory).resolve("probe" + EXTENSION), new byte[1]);
    LogFile file = new LogFile(path, 0, true);
    try {
      file.readAligned(0, TransferBuffer.allocateAligned(TransferBuffer.ALIGNMENT_BYTES), 1);
    } finally {
      file.closeFile(true);
    }
  }

  /** Deletes the tier that an earlier process has left in {@code directory}. */
  public static void deleteFiles(Path directory) {
    try {
      for (Path path : listFiles(directory)) {
        Files.delete(path);
      }
    } catch (IOException failure) {
      LOGGER.warn("cannot delete the disk cache: " + failure);
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(Files.createDirectories(directory))) {
      return paths.filter(path -> path.toString().endsWith(EXTENSION)).sorted().toList();
    }
  }

  @Override
  public void close() {
    files.values().forEach(file -> removeFile(file, false));
    synchronized (indexMemory) {
      var _ = indexMemory.tryResize(0);
    }
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public long getFreeBytes() {
    return capacityBytes - usedBytes.get();
  }

  /** Returns the path for a file that is no part of the log, and that the next start deletes. */
  public Path resolveTemporaryFile(String name) {
    return directory.resolve(name + EXTENSION);
  }

  public void setTemporaryFiles(TemporaryFiles sharingFiles) {
    this.temporaryFiles = sharingFiles;
  }

  /** Returns whether more records fit without displacing any, with room left for merges. */
  public boolean hasFreeSpace() {
    return hasFreeSpace(0);
  }

  /** The same after another {@code byteCount} bytes. */
  public boolean hasFreeSpace(long byteCount) {
    return index.hasFreeEntries() && usedBytes.get() + byteCount < capacityBytes / 8 * 7;
  }

  public Set<Long> listGroupIds() {
    return files.values().stream()
        .flatMap(file -> file.listGroupIds().stream())
        .filter(groupId -> groupId != RecordKey.NO_GROUP)
        .collect(Collectors.toSet());
  }

  public long getReadNanos() {
    return readNanos.sum();
  }

  public long getReadCount() {
    return readCount.sum();
  }

  public long getReadBytes() {
    return readBytes.sum();
  }

  /** Returns whether a record is probably stored. */
  public boolean hasRecord(RecordKey key) {
    return findRecord(key) != null;
  }

  /** Returns the reader of a record that is probably stored, or else null. Does not block. */
  public @Nullable RecordReader findRecord(RecordKey key) {
    RecordIndex.Extent extent = index.findExtent(key.computeHash());
    LogFile file = findFile(extent);
    return extent == null || file == null ? null : new RecordReader(this, file, key, extent);
  }

  /**
   * Returns the result of {@code decoder} for the content of a record, or null if it is not stored.
   */
  public <T> @Nullable T readRecord(
      RecordKey key, MemoryBudget budget, Function<ByteBuffer, @Nullable T> decoder) {
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      ByteBuffer content = readContent(key, scratch);
      if (content == null) {
        return null;
      }
      // Covers the decoded form, until the caller has reserved it.
      scratch.reserve(content.remaining());
      return decoder.apply(content);
    }
  }

  /**
   * Returns the content of a record in an array of {@code scratch}, or null if it is not stored. A
   * failed read forgets its record, so one that is found again has been moved to another file.
   */
  public @Nullable ByteBuffer readContent(RecordKey key, MemoryBudget scratch) {
    while (findRecord(key) instanceof RecordReader record) {
      byte[] content = scratch.allocateBytes(record.getLength());
      if (record.tryRead(0, record.getLength(), 0, content, 0)) {
        return ByteBuffer.wrap(content, 0, record.getLength()).order(ByteOrder.LITTLE_ENDIAN);
      }
    }
    return null;
  }

  /**
   * Returns the records whose tags pass {@code dictionaryTags}. A column has the id of its
   * dictionary, and the dictionary's own records have the negated id.
   */
  public RecordSelection selectRecords(IntPredicate dictionaryTags) {
    RecordSelection selection = new RecordSelection(this::readKey);
    index.visitRecords((extent, hash) -> {
      if (dictionaryTags.test(extent.dictionaryTag())) {
        selection.addRecord(extent, hash);
      }
    });
    return selection;
  }

  /** A record without a key is forgotten, since a caller may have wanted to erase it. */
  private @Nullable RecordKey readKey(RecordIndex.Extent extent, long hash) {
    try {
      if (findFile(extent) instanceof LogFile file
          && file.readKey(extent) instanceof RecordKey key) {
        return key;
      }
    } catch (IOException failure) {
      LOGGER.debug("cannot read the key of a cache record: " + failure);
    }
    index.removeExtent(hash, extent);
    return null;
  }

  /**
   * In a nearly full tier, rewrites the file with the most obsolete bytes if that frees an eighth.
   */
  public synchronized void reclaimSpace() {
    if (!hasFreeSpace()) {
      files.values().stream()
          .filter(DiskTier::repaysRewrite)
          .max(Comparator.comparingLong(file -> file.getSize() - file.countLiveBytes()))
          .ifPresent(file -> replaceFile(file, file.listGroupIds()::contains));
    }
  }

  void recordRead(int byteCount, long elapsedNanos) {
    readBytes.add(byteCount);
    readNanos.add(elapsedNanos);
    readCount.increment();
  }

  /** The file may just have been deleted. Deleting a damaged one here would wait for a writer. */
  void discardRecord(RecordKey key, RecordIndex.Extent extent, IOException failure) {
    LOGGER.debug("discarding a cache record: " + failure);
    forgetRecord(key.groupId(), key.computeHash(), extent);
  }

  /**
   * Stores {@code content}, in place of any earlier record with that key.
   *
   * @param dictionaryId that of the dictionary whose codes or entries the record has
   */
  public void writeRecord(RecordKey key, int dictionaryId, ByteBuffer content) {
    reserveIndexMemory();
    int dictionaryTag = key.groupId() == RecordKey.NO_GROUP ? -dictionaryId : dictionaryId;
    appendRecord(
        key, dictionaryTag, RecordFormat.createHeader(key, dictionaryTag, content), content);
  }

  /** Forgets a record that is of no use. */
  public void removeRecord(RecordKey key) {
    long hash = key.computeHash();
    forgetRecord(key.groupId(), hash, index.findExtent(hash));
  }

  /**
   * Deletes the records of the file groups in {@code groupIds}, and the dictionaries that only they
   * used.
   */
  public synchronized void deleteGroups(LongPredicate groupIds) {
    long previousBytes = usedBytes.get();
    LongPredicate deletedIds = groupIds.and(groupId -> groupId != RecordKey.NO_GROUP);
    List<LogFile> affectedFiles = listFilesOfGroups(deletedIds);
    affectedFiles.forEach(file -> file.removeGroups(groupIds));
    replaceSparseFiles();
    eraseRecords(affectedFiles, (key, _) -> deletedIds.test(key.groupId()));
    freedBytesSinceSweep += previousBytes - usedBytes.get();
    boolean isSweep = freedBytesSinceSweep > usedBytes.get() / SWEEP_DIVISOR;
    freedBytesSinceSweep = isSweep ? 0 : freedBytesSinceSweep;
    Set<Integer> releasedIds = index.takeReleasedIds();
    if (isSweep || !releasedIds.isEmpty()) {
      deleteDictionaries(id -> (isSweep || releasedIds.contains(id)) && !index.hasColumns(id));
    }
  }

  /**
   * Forgets the records that pass {@code filter}, and frees their space and that of the
   * dictionaries that only they used. Writers wait for one file at a time. Returns false if none
   * has passed.
   */
  public boolean tryRemoveRecords(Predicate<RecordKey> filter) {
    boolean hasRemoved = false;
    for (LogFile file : List.copyOf(files.values())) {
      hasRemoved |= tryRemoveRecords(file, filter);
    }
    if (hasRemoved) {
      Set<Integer> releasedIds = index.takeReleasedIds();
      deleteDictionaries(id -> releasedIds.contains(id) && !index.hasColumns(id));
    }
    return hasRemoved;
  }

  private synchronized boolean tryRemoveRecords(LogFile file, Predicate<RecordKey> filter) {
    if (files.get(file.getStartPosition()) != file) {
      return false;
    }
    long previousBytes = file.countLiveBytes();
    try {
      file.visitRecords((key, extent) -> {
        if (filter.test(key)) {
          forgetRecord(key.groupId(), key.computeHash(), extent);
        }
      });
    } catch (IOException failure) {
      discardFile(file, failure);
      return true;
    }
    boolean hasRemoved = file.countLiveBytes() < previousBytes;
    if (hasRemoved && repaysRewrite(file)) {
      replaceFile(file, file.listGroupIds()::contains);
    }
    return hasRemoved;
  }

  private static boolean repaysRewrite(LogFile file) {
    return file.countLiveBytes() < file.getSize() / 8 * 7;
  }

  private List<LogFile> listFilesOfGroups(LongPredicate groupIds) {
    return files.values().stream()
        .filter(file -> file.listGroupIds().stream().anyMatch(groupIds::test))
        .toList();
  }

  /**
   * A file that other records keep alive must not keep the rows of deleted files. A damaged header
   * hides the records behind it, so its file is replaced by a copy of the others.
   */
  private void eraseRecords(
      List<LogFile> affectedFiles, BiPredicate<RecordKey, RecordIndex.Extent> isDeleted) {
    for (LogFile file : affectedFiles) {
      if (files.get(file.getStartPosition()) != file) {
        continue;
      }
      try {
        long intactBytes =
            file.visitRecords((key, extent) -> {
              if (isDeleted.test(key, extent)) {
                forgetRecord(key.groupId(), key.computeHash(), extent);
                file.eraseRecord(key, extent);
              }
            });
        if (intactBytes < file.getSize()) {
          replaceFile(file, file.listGroupIds()::contains);
        }
      } catch (IOException failure) {
        discardFile(file, failure);
      }
    }
  }

  private void replaceSparseFiles() {
    for (LogFile file : List.copyOf(files.values())) {
      if (file.countLiveBytes() < file.getSize() / 2) {
        replaceFile(file, file.listGroupIds()::contains);
      }
    }
  }

  /**
   * Overwrites the records of dictionaries with zeros, also those that later ones have replaced.
   */
  public synchronized void deleteDictionaries(IntPredicate dictionaryIds) {
    List<LogFile> affectedFiles = new ArrayList<>();
    RoaringBitmap deletedIds = new RoaringBitmap();
    for (LogFile file : files.values()) {
      int[] fileIds = file.removeDictionaryIds(dictionaryIds);
      deletedIds.add(fileIds);
      if (fileIds.length > 0) {
        affectedFiles.add(file);
      }
    }
    eraseRecords(
        affectedFiles,
        (_, extent) -> extent.dictionaryTag() < 0 && deletedIds.contains(-extent.dictionaryTag()));
    replaceSparseFiles();
  }

  /**
   * Overwrites the records of dictionaries that are replaced, damaged or displaced from the index.
   * Nothing reads their entries, so no pass could find the deleted ones among them.
   */
  public synchronized void eraseForgottenDictionaryRecords() {
    Map<LogFile, Integer> indexedCounts = new HashMap<>();
    index.visitRecords((extent, _) -> {
      if (extent.dictionaryTag() < 0 && findFile(extent) instanceof LogFile file) {
        indexedCounts.merge(file, 1, Integer::sum);
      }
    });
    eraseRecords(
        files.values().stream()
            .filter(file -> file.getDictionaryRecordCount() > indexedCounts.getOrDefault(file, 0))
            .toList(),
        (key, extent) ->
            extent.dictionaryTag() < 0 && !extent.equals(index.findExtent(key.computeHash())));
  }

  private void forgetRecord(long groupId, long hash, RecordIndex.@Nullable Extent extent) {
    if (index.removeExtent(hash, extent)) {
      markObsolete(groupId, extent);
    }
  }

  private void markObsolete(long groupId, RecordIndex.@Nullable Extent extent) {
    if (extent != null && findFile(extent) instanceof LogFile file) {
      file.markObsolete(groupId, extent);
    }
  }

  /** A dictionary's first records are older than its columns, so they outlive their file. */
  private synchronized void enforceCapacity() {
    for (var oldest = files.firstEntry();
        oldest != null && !tryFitTemporaryFiles();
        oldest = files.firstEntry()) {
      LogFile file = oldest.getValue();
      boolean keepsDictionaries = file.countGroupBytes(RecordKey.NO_GROUP) < file.getSize() * 3 / 4;
      replaceFile(file, groupId -> keepsDictionaries && groupId == RecordKey.NO_GROUP);
    }
  }

  /** Returns whether the log and the temporary files that cannot be deleted fit together. */
  private boolean tryFitTemporaryFiles() {
    if (!(temporaryFiles instanceof TemporaryFiles sharing)) {
      return getFreeBytes() >= 0;
    }
    sharing.shrinkFiles(getFreeBytes());
    return sharing.getUsedBytes() <= getFreeBytes();
  }

  /** Appends the current records of {@code keptGroupIds} again, and deletes {@code file}. */
  private synchronized void replaceFile(LogFile file, LongPredicate keptGroupIds) {
    openFile = openFile == file ? null : openFile;
    try {
      file.visitRecords((key, extent) -> {
        if (keptGroupIds.test(key.groupId())
            && extent.equals(index.findExtent(key.computeHash()))) {
          copyRecord(file, key, extent);
        }
      });
      removeFile(file, true);
    } catch (IOException failure) {
      discardFile(file, failure);
      abandonOpenFile(failure);
    }
  }

  private synchronized void copyRecord(LogFile source, RecordKey key, RecordIndex.Extent extent)
      throws IOException {
    commitRecord(key, prepareFile().copyRecord(source, key, extent));
  }

  private synchronized void appendRecord(
      RecordKey key, int dictionaryTag, ByteBuffer header, ByteBuffer content) {
    try {
      commitRecord(key, prepareFile().appendRecord(key, dictionaryTag, header, content));
    } catch (IOException failure) {
      abandonOpenFile(failure);
    }
    enforceCapacity();
  }

  @GuardedBy("this")
  private LogFile prepareFile() throws IOException {
    if (openFile == null || openFile.getSize() >= fileBytes) {
      String name = FILE_PREFIX + HexFormat.of().toHexDigits(endPosition) + EXTENSION;
      openFile =
          new LogFile(Files.createDirectories(directory).resolve(name), endPosition, readsDirectly);
      files.put(endPosition, openFile);
    }
    return openFile;
  }

  @GuardedBy("this")
  private void commitRecord(RecordKey key, RecordIndex.Extent extent) {
    long hash = key.computeHash();
    markObsolete(key.groupId(), index.findExtent(hash));
    index.putExtent(hash, extent);
    advanceLog(extent.length());
  }

  @GuardedBy("this")
  private void advanceLog(long byteCount) {
    endPosition += byteCount;
    usedBytes.addAndGet(byteCount);
  }

  @GuardedBy("this")
  private void abandonOpenFile(IOException failure) {
    if (openFile != null) {
      discardFile(openFile, failure);
    }
  }

  /** A file that cannot be read is deleted, because no erasure could find its rows. */
  private synchronized void restoreFile(Path path) {
    Matcher matcher = FILE_NAME.matcher(path.getFileName().toString());
    long startPosition = matcher.matches() ? HexFormat.fromHexDigitsToLong(matcher.group(1)) : -1;
    try {
      if (startPosition < endPosition || !tryIndexFile(path, startPosition)) {
        Files.deleteIfExists(path);
      }
    } catch (IOException failure) {
      LOGGER.warn("cannot delete a cache file: " + failure);
    }
  }

  /** Returns false if the file is unreadable or has no intact record. */
  @GuardedBy("this")
  private boolean tryIndexFile(Path path, long startPosition) {
    LogFile file;
    try {
      file = new LogFile(path, startPosition, readsDirectly);
    } catch (IOException failure) {
      LOGGER.warn("cannot open a cache file: " + failure);
      return false;
    }
    boolean isIndexed = false;
    try {
      file.indexRecords(index);
      isIndexed = file.getSize() > 0;
    } catch (IOException failure) {
      LOGGER.warn("cannot read a cache file: " + failure);
    }
    files.put(startPosition, file);
    endPosition = startPosition;
    advanceLog(file.getSize());
    if (!isIndexed) {
      removeFile(file, true);
    }
    return isIndexed;
  }

  private @Nullable LogFile findFile(RecordIndex.@Nullable Extent extent) {
    if (extent == null) {
      return null;
    }
    Map.Entry<Long, LogFile> entry = files.floorEntry(extent.position());
    return entry != null && extent.position() < entry.getKey() + entry.getValue().getSize()
        ? entry.getValue()
        : null;
  }

  private void discardFile(LogFile file, IOException failure) {
    LOGGER.debug("discarding a cache file: " + failure);
    removeFile(file, true);
  }

  private synchronized void removeFile(LogFile file, boolean isDeleted) {
    openFile = openFile == file ? null : openFile;
    if (files.remove(file.getStartPosition(), file)) {
      usedBytes.addAndGet(-file.getSize());
      if (isDeleted) {
        index.visitRecords((extent, hash) -> {
          if (Long.compareUnsigned(extent.position() - file.getStartPosition(), file.getSize())
              < 0) {
            index.removeExtent(hash, extent);
          }
        });
      }
      try {
        file.closeFile(isDeleted);
      } catch (IOException failure) {
        LOGGER.warn("cannot delete a cache file: " + failure);
      }
    }
  }

  /** A refused reservation is repeated by the next write. */
  private void reserveIndexMemory() {
    synchronized (indexMemory) {
      var _ = indexMemory.tryResize(Math.max(0, index.getRetainedBytes() - unreservedIndexBytes));
    }
  }
}
