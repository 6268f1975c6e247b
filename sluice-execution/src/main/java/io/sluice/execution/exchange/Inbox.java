package io.sluice.execution.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.Waker;
import io.sluice.runtime.stream.Frame;
import io.sluice.runtime.stream.FrameListener;
import io.sluice.runtime.stream.FrameReceiver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The batches that wait for the consumers of one exchange on one node, in one queue for each
 * partition. The readers of a broadcast share a queue. Thread-safe; callbacks run outside the lock.
 *
 * <p>Local batches and received frames are each bounded by {@link #getLimitBytes}. A producer's
 * final rows wake no reader while the inbox is under half full, so that a reader of a small
 * exchange runs once, at the end of all producers. Such rows never hold up a producer, because any
 * other delivery, and any reduction of the limit, wakes every reader that has rows.
 */
final class Inbox implements FrameListener {
  private sealed interface Packet {}

  private record LocalPacket(Batch batch, long byteCount) implements Packet {}

  private record RemotePacket(SharedFrame source, Section section) implements Packet {}

  /** A received frame, which holds credit until its last section is taken. */
  private static final class SharedFrame {
    final FrameReceiver receiver;
    final Frame frame;
    final FrameDecoder.ParsedFrame content;
    int sectionCount;

    SharedFrame(FrameReceiver receiver, Frame frame, FrameDecoder.ParsedFrame content) {
      this.receiver = receiver;
      this.frame = frame;
      this.content = content;
    }
  }

  private static final class PacketQueue {
    final ArrayDeque<Packet> packets = new ArrayDeque<>(0);
    final List<Waker> waiters = new ArrayList<>(0);
    int readerCount;
  }

  /** An empty {@link PacketQueue} with one waiter. */
  private static final long BYTES_PER_QUEUE = 128;

  /** Local batches may fill this many buffers, and so may received frames. */
  private static final int BUFFER_COUNT = 2;

  private final List<DataType> types;
  private final BufferBudget.Share share;
  private final int inboxCount;
  private final @Nullable ExchangeDictionaries dictionaries;

  /** By sender index. Only {@link #handleFrame} uses the array, one call at a time. */
  private final @Nullable FrameDecoder[] decoders;

  private final PacketQueue[] queues;
  private final BatchRecycler recycler;

  @GuardedBy("this")
  private final MemoryAccount queueMemory;

  @GuardedBy("this")
  private final MemoryAccount localMemory;

  @GuardedBy("this")
  private final List<Waker> producerWaiters = new ArrayList<>(0);

  @GuardedBy("this")
  private int activeProducerCount;

  @GuardedBy("this")
  private int openQueueCount;

  @GuardedBy("this")
  private long remoteBytes;

  @GuardedBy("this")
  private boolean isCounted;

  private volatile @Nullable FrameReceiver receiver;
  private volatile Runnable closeListener = () -> {};
  private volatile int limitBytes;
  private volatile boolean closed;

  /**
   * Creates an empty inbox.
   *
   * @param readerCount the readers of each queue
   * @param producerCount the nodes that write to it, this one included
   * @param inboxCount the inboxes that divide the space of one
   */
  Inbox(
      List<DataType> types,
      int queueCount,
      int readerCount,
      int producerCount,
      QueryMemory memory,
      BufferBudget.Share share,
      int inboxCount,
      @Nullable ExchangeDictionaries dictionaries) {
    this.types = types;
    this.share = share;
    this.inboxCount = inboxCount;
    this.dictionaries = dictionaries;
    this.decoders = new FrameDecoder[producerCount];
    this.limitBytes = computeLimitBytes();
    this.localMemory = memory.createAccount();
    this.recycler = new BatchRecycler(types.size(), memory.createAccount());
    this.activeProducerCount = producerCount;
    this.openQueueCount = queueCount;
    this.queueMemory = memory.createAccount();
    queueMemory.reserve(BYTES_PER_QUEUE * queueCount);
    this.queues = new PacketQueue[queueCount];
    for (int index = 0; index < queueCount; index++) {
      queues[index] = new PacketQueue();
      queues[index].readerCount = readerCount;
    }
  }

  void setReceiver(FrameReceiver receiver) {
    this.receiver = receiver;
  }

  /** Sets the listener that is called if {@link #isClosed} becomes true later. */
  void setCloseListener(Runnable listener) {
    closeListener = listener;
  }

  List<DataType> getTypes() {
    return types;
  }

  BatchRecycler getRecycler() {
    return recycler;
  }

  int getLimitBytes() {
    return limitBytes;
  }

  /** Returns whether no reader needs further rows. */
  boolean isClosed() {
    return closed;
  }

  /** Returns whether a local producer may add more; if not, calls {@code waker} when it may. */
  synchronized boolean isWritable(Waker waker) {
    return localMemory.getReservedBytes() < limitBytes || addWaiter(producerWaiters, waker);
  }

  /** Takes over {@code batches}, each for the queue of the section at the same position. */
  void addBatches(List<Section> sections, List<Batch> batches, boolean finalRows) {
    List<Waker> wakers = new ArrayList<>();
    synchronized (this) {
      for (int index = 0; index < batches.size(); index++) {
        PacketQueue queue = queues[sections.get(index).queueIndex()];
        if (!closed && queue.readerCount > 0) {
          long byteCount = batches.get(index).estimateHeapBytes();
          localMemory.reserve(byteCount);
          queue.packets.add(new LocalPacket(batches.get(index), byteCount));
        }
      }
      collectReaders(finalRows, wakers);
    }
    wakers.forEach(Waker::wake);
  }

  @Override
  public void handleFrame(FrameReceiver receiver, int senderIndex, Frame frame, boolean last) {
    SharedFrame source =
        frame.length() == 0
            ? null
            : new SharedFrame(receiver, frame, getDecoder(senderIndex).parseFrame(frame));
    List<Waker> wakers = new ArrayList<>();
    boolean retained;
    synchronized (this) {
      retained = source != null && !closed && queueSections(source);
      remoteBytes += retained ? frame.length() : 0;
      activeProducerCount -= last ? 1 : 0;
      collectReaders(last, wakers);
    }
    if (!retained && frame.length() > 0) {
      receiver.releaseFrame(frame);
    }
    wakers.forEach(Waker::wake);
  }

  /** Returns whether any section has a reader. */
  @GuardedBy("this")
  private boolean queueSections(SharedFrame source) {
    queueMemory.reserve(source.content.getEntryBytes());
    for (Section section : source.content.getSections()) {
      PacketQueue queue = queues[section.queueIndex()];
      if (queue.readerCount > 0) {
        queue.packets.add(new RemotePacket(source, section));
        source.sectionCount++;
      }
    }
    return source.sectionCount > 0;
  }

  private FrameDecoder getDecoder(int senderIndex) {
    FrameDecoder decoder =
        Objects.requireNonNullElseGet(
            decoders[senderIndex], () -> new FrameDecoder(types, dictionaries));
    decoders[senderIndex] = decoder;
    return decoder;
  }

  /** Declares that no other node sends any rows, while the producers of this one have not ended. */
  void omitRemoteProducers() {
    int streamCount = receiver instanceof FrameReceiver streams ? streams.omitStreams() : 0;
    synchronized (this) {
      activeProducerCount -= streamCount;
    }
  }

  /** Reports the end of this node's rows. */
  void finishLocalProducer() {
    List<Waker> wakers = new ArrayList<>();
    synchronized (this) {
      activeProducerCount--;
      collectReaders(true, wakers);
    }
    wakers.forEach(Waker::wake);
  }

  /**
   * Returns the queue's next batch, which the caller then owns. Returns null if it has none, and
   * calls {@code waker} when it has one or {@link #isFinished}.
   */
  @Nullable Batch pollBatch(int queueIndex, Waker waker) {
    Packet packet;
    boolean frameEmptied;
    List<Waker> wakers = new ArrayList<>(0);
    synchronized (this) {
      packet = queues[queueIndex].packets.poll();
      if (packet == null) {
        addWaiter(queues[queueIndex].waiters, waker);
        return null;
      }
      frameEmptied = releasePacket(packet);
      refreshLimit(wakers);
      collectProducers(wakers);
    }
    wakers.forEach(Waker::wake);
    return switch (packet) {
      case LocalPacket local -> local.batch();
      case RemotePacket(SharedFrame source, Section section) -> {
        if (frameEmptied) {
          source.receiver.releaseFrame(source.frame);
        }
        yield source.content.readSection(section, recycler.acquireColumns());
      }
    };
  }

  /** Calls {@code waker}, now or later, when the queue has a batch or {@link #isFinished}. */
  void awaitBatch(int queueIndex, Waker waker) {
    synchronized (this) {
      if (activeProducerCount > 0 && queues[queueIndex].packets.isEmpty()) {
        addWaiter(queues[queueIndex].waiters, waker);
        return;
      }
    }
    waker.wake();
  }

  /** Returns whether every producer has ended and the queue is empty. */
  synchronized boolean isFinished(int queueIndex) {
    return activeProducerCount == 0 && !closed && queues[queueIndex].packets.isEmpty();
  }

  /** Removes one reader. A queue without readers drops its rows; the last one closes the inbox. */
  void closeReader(int queueIndex) {
    List<SharedFrame> emptiedFrames = new ArrayList<>(0);
    List<Waker> wakers = new ArrayList<>(0);
    boolean lastQueue;
    synchronized (this) {
      PacketQueue queue = queues[queueIndex];
      if (closed || --queue.readerCount > 0) {
        return;
      }
      for (Packet packet = queue.packets.poll(); packet != null; packet = queue.packets.poll()) {
        if (releasePacket(packet)) {
          emptiedFrames.add(((RemotePacket) packet).source());
        }
      }
      queue.waiters.clear();
      collectProducers(wakers);
      lastQueue = --openQueueCount == 0;
    }
    if (lastQueue) {
      close();
    }
    emptiedFrames.forEach(source -> source.receiver.releaseFrame(source.frame));
    wakers.forEach(Waker::wake);
  }

  /** Drops all rows and stops the producers. Idempotent. */
  void close() {
    List<Waker> wakers = new ArrayList<>(0);
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      for (PacketQueue queue : queues) {
        queue.packets.clear();
      }
      localMemory.releaseAll();
      queueMemory.releaseAll();
      collectProducers(wakers);
    }
    recycler.close();
    share.close();
    FrameReceiver openReceiver = receiver;
    if (openReceiver != null) {
      openReceiver.close();
    }
    wakers.forEach(Waker::wake);
    closeListener.run();
  }

  /** Returns whether {@code packet} was the last section of a frame. */
  @GuardedBy("this")
  private boolean releasePacket(Packet packet) {
    return switch (packet) {
      case LocalPacket local -> {
        localMemory.release(local.byteCount());
        yield false;
      }
      case RemotePacket(SharedFrame source, _) -> {
        boolean emptied = --source.sectionCount == 0;
        remoteBytes -= emptied ? source.frame.length() : 0;
        yield emptied;
      }
    };
  }

  private int computeLimitBytes() {
    return Math.ceilDiv(BUFFER_COUNT * share.getBufferBytes(), inboxCount);
  }

  @GuardedBy("this")
  private void refreshLimit(List<Waker> wakers) {
    int currentBytes = computeLimitBytes();
    if (currentBytes != limitBytes) {
      limitBytes = currentBytes;
      collectReaders(false, wakers);
    }
  }

  @GuardedBy("this")
  private void collectReaders(boolean finalRows, List<Waker> wakers) {
    if (!isCounted
        && localMemory.getReservedBytes() + remoteBytes >= BufferBudget.MIN_BUFFER_BYTES) {
      isCounted = true;
      share.addBuffers(
          Math.ceilDiv(receiver == null ? BUFFER_COUNT : 2 * BUFFER_COUNT, inboxCount));
    }
    boolean ended = activeProducerCount == 0;
    if (finalRows && !ended && localMemory.getReservedBytes() + remoteBytes < limitBytes / 2) {
      return;
    }
    for (PacketQueue queue : queues) {
      if (!queue.waiters.isEmpty() && (ended || !queue.packets.isEmpty())) {
        wakers.addAll(queue.waiters);
        queue.waiters.clear();
      }
    }
  }

  /** Producers resume at half the limit, so that each wake-up is worth several batches. */
  @GuardedBy("this")
  private void collectProducers(List<Waker> wakers) {
    if (!producerWaiters.isEmpty() && localMemory.getReservedBytes() <= limitBytes / 2) {
      wakers.addAll(producerWaiters);
      producerWaiters.clear();
    }
  }

  /**
   * Adds {@code waker} unless it is present. Returns false, the result of a check that must wait.
   */
  private static boolean addWaiter(List<Waker> waiters, Waker waker) {
    if (!waiters.contains(waker)) {
      waiters.add(waker);
    }
    return false;
  }
}
