package io.sluice.execution.exchange;

import io.sluice.execution.operator.Driver;
import io.sluice.execution.operator.InstanceId;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.scan.ScanInputs;
import io.sluice.execution.sort.SortOrder;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.runtime.stream.ChannelEnd;
import io.sluice.runtime.stream.ChannelId;
import io.sluice.runtime.stream.FrameSender;
import io.sluice.runtime.transport.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The ends of one attempt's exchanges on one node.
 *
 * <p>An unordered exchange has one output and one inbox on each node. A merge has an inbox for each
 * sorted run, so that no run can take another's buffer space. The first instance on a node merges
 * the node's runs into its own, and the consumer merges the runs of the nodes.
 */
public final class QueryExchanges implements AutoCloseable {
  private static final int RUN_INDEX_BITS = 16;

  /** This node's part of one exchange. */
  private static final class Ends {
    /** Where the local producers write: one output, or for a merge one for each of them. */
    List<ExchangeOutput> outputs = List.of();

    /** For a merge, the runs of the local producers after the first. */
    List<Inbox> localRuns = List.of();

    /** Where the local consumers read: one inbox, or for a merge one for each producer node. */
    List<Inbox> inboxes = List.of();

    /** Null unless text columns cross between nodes as codes. */
    @Nullable ExchangeDictionaries dictionaries;
  }

  private final ExchangeService service;
  private final ExchangePlan plan;
  private final PartitionPlacement placement;
  private final long attemptId;
  private final List<ExchangeDefinition> definitions;
  private final QueryContext query;
  private final Consumer<QueryException> failureHandler;
  private final List<Ends> endsByStage = new ArrayList<>();
  private final List<InstanceId> instances = new ArrayList<>();
  private final List<FrameSender> senders = new ArrayList<>();
  private final AtomicBoolean closed = new AtomicBoolean();

  QueryExchanges(
      ExchangeService service,
      long attemptId,
      ExchangePlan plan,
      PartitionPlacement placement,
      QueryContext query,
      Consumer<QueryException> failureHandler) {
    this.service = service;
    this.plan = plan;
    this.placement = placement;
    this.attemptId = attemptId;
    this.definitions = plan.getDefinitions();
    this.query = query;
    this.failureHandler = failureHandler;
  }

  /** Returns the instances that this node must run, producers first. */
  public List<InstanceId> getInstances() {
    return instances;
  }

  /**
   * Schedules {@code driver} once its first input is ready, which spares it a run that only parks.
   */
  public void startInstance(Driver driver) {
    InstanceId instance = driver.getInstanceId();
    int producerId = plan.getFirstInputId(instance.stageId());
    if (producerId < 0) {
      driver.start();
    } else {
      driver.parkBeforeStart(WaitReason.EXCHANGE_DATA);
      Inbox inbox = endsByStage.get(producerId).inboxes.getFirst();
      inbox.awaitBatch(getQueueIndex(producerId, instance), driver.getWaker());
    }
    if (instance.stageId() < definitions.size()) {
      getOutput(instance).addProducer(driver.getWaker());
    }
  }

  /**
   * Makes the hash exchange after {@code stageId} take all rows to one partition, which spares the
   * streams between all other nodes. The stage and its consumer run on all workers. Either each
   * instance of the stage calls this before its first row and its end, or none on any node does.
   */
  public void gatherOutput(int stageId) {
    endsByStage
        .get(stageId)
        .outputs
        .getFirst()
        .getTargets()
        .gatherRows(placement.singleWorkerIndex());
  }

  /** See {@link FrameSender#probeLinks}. */
  public void probeLinks() {
    senders.forEach(FrameSender::probeLinks);
  }

  /** Releases buffers and streams. Call it after the last instance has ended. Idempotent. */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      for (Ends ends : endsByStage) {
        ends.outputs.forEach(ExchangeOutput::close);
        ends.localRuns.forEach(Inbox::close);
        ends.inboxes.forEach(Inbox::close);
        if (ends.dictionaries != null) {
          ends.dictionaries.close();
        }
      }
    }
  }

  void openEnds() {
    int workerIndex = placement.workers().indexOf(service.getStreams().getLocalAddress());
    if (workerIndex < 0) {
      throw new IllegalArgumentException(
          "node "
              + service.getStreams().getLocalAddress()
              + " is not among workers="
              + placement.workers());
    }
    List<StageLocation> locations =
        plan.locateStages(
            placement,
            workerIndex,
            scanId -> query.getService(ScanInputs.class).getMaxReaderCount(scanId));
    for (int stageId = 0; stageId < locations.size(); stageId++) {
      StageLocation location = locations.get(stageId);
      boolean isOnlyProducerNode =
          stageId < definitions.size()
              && (definitions.get(stageId).hasOneNodePerKey() || !location.hasRemoteNodes());
      for (int index = 0; index < location.localCount(); index++) {
        int partitionIndex =
            (index * placement.workers().size() + workerIndex) % location.partitionCount();
        instances.add(
            new InstanceId(
                stageId,
                partitionIndex,
                location.partitionCount(),
                index,
                location.localCount(),
                isOnlyProducerNode));
      }
    }
    for (ExchangeDefinition definition : definitions) {
      StageLocation producers = locations.get(definition.stageId());
      StageLocation consumers = locations.get(definition.consumerStageId());
      PlanNode.Scan scan = definition.broadcastScan();
      if (definition.isLocal()
          || (scan != null && placement.scans().get(scan.scanId()).isReplicated())) {
        producers = producers.withoutRemoteNodes();
        consumers = consumers.withoutRemoteNodes();
      }
      Ends ends = new Ends();
      endsByStage.add(ends);
      if (definition.order() == null) {
        openUnordered(ends, definition, producers, consumers);
      } else {
        openMerge(ends, definition, producers, consumers);
      }
    }
  }

  Operator createSink(OperatorContext context) {
    InstanceId instance = context.getInstanceId();
    Ends ends = endsByStage.get(instance.stageId());
    SortOrder order = definitions.get(instance.stageId()).order();
    Operator sink = new ExchangeSinkOperator(context, getOutput(instance));
    return order == null || instance.localIndex() > 0 || ends.localRuns.isEmpty()
        ? sink
        : new MergingSinkOperator(new RunMergeOperator(context, order, true, ends.localRuns), sink);
  }

  Operator createSource(int producerStageId, OperatorContext context) {
    List<Inbox> inboxes = endsByStage.get(producerStageId).inboxes;
    ExchangeDefinition definition = definitions.get(producerStageId);
    if (definition.order() != null && inboxes.size() > 1) {
      return new RunMergeOperator(context, definition.order(), false, inboxes);
    }
    ExchangeDictionaries dictionaries = endsByStage.get(producerStageId).dictionaries;
    return new ExchangeSourceOperator(
        context,
        inboxes.getFirst(),
        getQueueIndex(producerStageId, context.getInstanceId()),
        dictionaries == null || definition.hasStatesOfOneKey()
            ? null
            : new StringEncoder(dictionaries, definition.types().size(), query.getMemory()));
  }

  private ExchangeOutput getOutput(InstanceId producer) {
    boolean isMerge = definitions.get(producer.stageId()).order() != null;
    return endsByStage.get(producer.stageId()).outputs.get(isMerge ? producer.localIndex() : 0);
  }

  private int getQueueIndex(int producerStageId, InstanceId consumer) {
    return definitions.get(producerStageId).broadcast() ? 0 : consumer.localIndex();
  }

  private void openUnordered(
      Ends ends, ExchangeDefinition definition, StageLocation producers, StageLocation consumers) {
    if (!definition.codedColumns().isEmpty()
        && (producers.hasRemoteNodes() || consumers.hasRemoteNodes())) {
      ends.dictionaries = new ExchangeDictionaries(definition, query.getMemory());
    }
    ChannelId channelId = createChannelId(definition, 0);
    Inbox inbox = null;
    if (consumers.isLocal()) {
      int producerCount = producers.nodes().size();
      inbox =
          new Inbox(
              definition.types(),
              definition.broadcast() ? 1 : consumers.localCount(),
              definition.broadcast() ? consumers.localCount() : 1,
              producerCount,
              query.getMemory(),
              service.createShare(producerCount),
              1,
              ends.dictionaries);
      ends.inboxes = List.of(inbox);
      if (producers.hasRemoteNodes()) {
        openReceiver(inbox, channelId, producers, consumers.ownIndex());
      }
    }
    if (producers.isLocal()) {
      ends.outputs =
          List.of(
              openOutput(definition, channelId, producers, consumers, inbox, ends.dictionaries));
    }
  }

  private void openMerge(
      Ends ends, ExchangeDefinition definition, StageLocation producers, StageLocation consumers) {
    if (consumers.isLocal()) {
      ends.inboxes = new ArrayList<>();
      for (NodeAddress node : producers.nodes()) {
        int runIndex = ends.inboxes.size();
        Inbox inbox = createRunInbox(definition, producers.nodes().size());
        ends.inboxes.add(inbox);
        if (runIndex != producers.ownIndex()) {
          StageLocation producer = StageLocation.createSingle(node, false);
          openReceiver(inbox, createChannelId(definition, runIndex), producer, 0);
        }
      }
    }
    if (!producers.isLocal()) {
      return;
    }
    Inbox nodeRun = consumers.isLocal() ? ends.inboxes.get(producers.ownIndex()) : null;
    ChannelId channelId = createChannelId(definition, producers.ownIndex());
    StageLocation ownNode =
        StageLocation.createSingle(service.getStreams().getLocalAddress(), true);
    ends.outputs =
        new ArrayList<>(
            List.of(openOutput(definition, channelId, ownNode, consumers, nodeRun, null)));
    ends.localRuns = new ArrayList<>();
    for (int localIndex = 1; localIndex < producers.localCount(); localIndex++) {
      Inbox run = createRunInbox(definition, producers.localCount());
      ends.localRuns.add(run);
      ends.outputs.add(openOutput(definition, channelId, ownNode, ownNode, run, null));
    }
  }

  /** Creates the inbox of one of {@code runCount} runs, which divide the space of one inbox. */
  private Inbox createRunInbox(ExchangeDefinition definition, int runCount) {
    return new Inbox(
        definition.types(), 1, 1, 1, query.getMemory(), service.createShare(1), runCount, null);
  }

  private ExchangeOutput openOutput(
      ExchangeDefinition definition,
      ChannelId id,
      StageLocation producers,
      StageLocation consumers,
      @Nullable Inbox inbox,
      @Nullable ExchangeDictionaries dictionaries) {
    BufferBudget.Share share = service.createShare(consumers.nodes().size());
    FrameSender sender = null;
    if (consumers.hasRemoteNodes()) {
      IntSupplier bufferBytes = () -> ExchangeOutput.SENDER_BUFFER_COUNT * share.getBufferBytes();
      ChannelEnd end = createEnd(id, consumers, producers.ownIndex(), bufferBytes);
      sender = service.getStreams().openSender(end, query.getTaskGroup()::getPriority);
      senders.add(sender);
    }
    long streamLimitBytes =
        dictionaries == null
            ? 0
            : dictionaries.getStreamLimitBytes()
                / Math.max(producers.nodes().size(), consumers.nodes().size());
    ExchangeTargets targets =
        new ExchangeTargets(
            definition,
            consumers,
            placement.hashShares(),
            inbox,
            sender,
            () ->
                new FrameEncoder(
                    definition.types().size(),
                    streamLimitBytes,
                    query.getMemory().createAccount()));
    return new ExchangeOutput(
        share, definition, producers.localCount(), targets, dictionaries, query.getMemory());
  }

  private void openReceiver(Inbox inbox, ChannelId id, StageLocation producers, int ownIndex) {
    ChannelEnd end = createEnd(id, producers, ownIndex, inbox::getLimitBytes);
    inbox.setReceiver(service.getStreams().openReceiver(end, inbox));
  }

  private ChannelEnd createEnd(
      ChannelId id, StageLocation peers, int ownIndex, IntSupplier bufferBytes) {
    return new ChannelEnd(
        id,
        peers.nodes(),
        ownIndex,
        peers.ownIndex(),
        query.getMemory(),
        bufferBytes,
        failureHandler);
  }

  private ChannelId createChannelId(ExchangeDefinition definition, int runIndex) {
    return new ChannelId(attemptId, (definition.stageId() << RUN_INDEX_BITS) | runIndex);
  }
}
