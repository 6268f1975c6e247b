package io.sluice.bench.fault;

import io.sluice.bench.client.NodeApi;
import io.sluice.bench.fault.ResourceSample.Resource;
import io.sluice.bench.process.ProcessProbe;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Samples the resources of every node from outside, with a thread for each node. */
public final class ResourceMonitor {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(5);

  /** Measuring the live heap pauses a node for a full collection, so it is rare. */
  private static final int SAMPLES_PER_HEAP_SAMPLE = 12;

  private final NamespaceCluster cluster;
  private final Queue<ResourceSample> samples = new ConcurrentLinkedQueue<>();
  private final List<Thread> threads = new ArrayList<>();

  public ResourceMonitor(NamespaceCluster cluster) {
    this.cluster = cluster;
  }

  public void startSampling() {
    for (NodeProcess node : cluster.getNodes()) {
      threads.add(Thread.ofPlatform().daemon().start(() -> sampleRepeatedly(node)));
    }
  }

  /** Returns the samples, each node's in the order of their times. */
  public List<ResourceSample> stopSampling() {
    threads.forEach(Thread::interrupt);
    return List.copyOf(samples);
  }

  /** Describes the nodes that still have spill files. Call it when no query runs. */
  public List<String> listLeakedFiles() {
    List<String> leaks = new ArrayList<>();
    for (NodeProcess node : cluster.getNodes()) {
      int fileCount = new NodeFiles(node).countSpillFiles();
      if (fileCount > 0) {
        leaks.add(
            "leak: node_id=%s has spill_file_count=%d"
                .formatted(node.getDefinition().nodeId(), fileCount));
      }
    }
    return leaks;
  }

  private void sampleRepeatedly(NodeProcess node) {
    try {
      for (int count = 1; true; count++) {
        Thread.sleep(SAMPLE_INTERVAL);
        ProcessHandle process = node.findProcess().orElse(null);
        try {
          if (process != null) {
            samples.add(takeSample(node, process, count % SAMPLES_PER_HEAP_SAMPLE == 0));
          }
        } catch (IOException _) {
          // A fault has stopped or paused the node.
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private ResourceSample takeSample(NodeProcess node, ProcessHandle process, boolean includesHeap)
      throws IOException {
    NodeApi api = cluster.getApi(node);
    NodeFiles files = new NodeFiles(node);
    Map<Resource, Long> values = new EnumMap<>(Resource.class);
    values.put(Resource.SPILL_BYTES, (long) api.sumMetrics(Set.of("sluice_spill_bytes")));
    values.put(
        Resource.QUERY_MEMORY_BYTES, (long) api.sumMetrics(Set.of("sluice_query_memory_bytes")));
    ProcessProbe probe = new ProcessProbe(process);
    values.put(Resource.RESIDENT_BYTES, probe.readResidentBytes());
    values.put(Resource.THREADS, probe.readThreadCount());
    values.put(Resource.DESCRIPTORS, (long) files.countDescriptors());
    values.put(Resource.DISK_CACHE_BYTES, files.measureCacheBytes());
    if (includesHeap) {
      long heapBytes = probe.measureLiveHeapBytes();
      double reservedBytes = api.sumMetrics(Set.of("sluice_memory_used_bytes"));
      values.put(Resource.UNRESERVED_HEAP_BYTES, heapBytes - (long) reservedBytes);
    }
    return new ResourceSample(Instant.now(), node.getDefinition().nodeId(), process.pid(), values);
  }
}
