package io.sluice.cluster.indexing;

import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.WorkerRing;
import io.sluice.cluster.protocol.RemoteCalls;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.maintenance.IndexTask;
import io.sluice.storage.segmentstore.maintenance.IndexWorkers;
import io.sluice.storage.segmentstore.maintenance.TaskResult;
import io.sluice.storage.segmentstore.maintenance.TaskRunner;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** The workers of one view, which has an active one. */
record ClusterWorkers(ClusterView view, Caller caller) implements IndexWorkers {
  private static final Duration CALL_TIMEOUT = TaskCall.MAX_WAIT.multipliedBy(2);

  /** A worker that has missed this many calls in a row loses its task. */
  private static final int MAX_TIMEOUT_COUNT = 3;

  /**
   * @param executor decodes results and repeats calls
   */
  record Caller(RemoteCalls calls, Executor executor, AtomicLong lastTaskId) {}

  private record RemoteWorker(Member member, Caller caller) implements Worker {
    @Override
    public int getSlotCount() {
      return TaskRunner.countSlots(
          member.getDescription().threadCount(), member.getDescription().poolBytes());
    }

    @Override
    public CompletableFuture<TaskResult> startTask(IndexTask task) {
      CompletableFuture<TaskResult> result = new CompletableFuture<>();
      pollTask(new TaskCall(caller.lastTaskId().incrementAndGet(), task), 0, result);
      return result;
    }

    private void pollTask(TaskCall call, int timeoutCount, CompletableFuture<TaskResult> result) {
      if (timeoutCount == MAX_TIMEOUT_COUNT || member.getState() == Member.State.LEFT) {
        result.complete(
            new TaskResult.Failed(
                "worker \"%s\" has not answered; it may lack --segment-store"
                    .formatted(member.getNodeId()),
                false));
        return;
      }
      caller
          .calls()
          .callProcedure(
              member.getAddress(), TaskCall.PROCEDURE, call, CALL_TIMEOUT, caller.executor())
          .whenComplete((reply, failure) -> {
            if (failure != null) {
              result.completeExceptionally(failure);
            } else if (reply.orElse(Optional.empty()).orElse(null) instanceof TaskResult ended) {
              result.complete(ended);
            } else {
              pollTask(call, reply.isPresent() ? 0 : timeoutCount + 1, result);
            }
          });
    }
  }

  @Override
  public List<Worker> listWorkers() {
    List<Member> active =
        view.listJoinedWorkers().stream()
            .filter(member -> member.getState() == Member.State.ACTIVE)
            .toList();
    return (active.isEmpty() ? view.workers().listWorkers() : active)
        .stream().<Worker>map(member -> new RemoteWorker(member, caller)).toList();
  }

  @Override
  public Worker findOwner(PartitionId partition) {
    long key =
        partition instanceof PartitionId.Tenants tenants
            ? tenants.shard().getPlacementKey()
            : partition.computeHash();
    WorkerRing ring = view.workers();
    return new RemoteWorker(ring.getWorker(ring.findOwners(key).firstIndex()), caller);
  }
}
