package io.sluice.bench.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Hosts in network namespaces, whose router is this process's {@link PrivateNamespace}. Routing
 * rules drop the packets between hosts, or pass them through a {@link PacketRelay}. They do not
 * apply to the packets of this process, which holds the clients.
 *
 * <p>Each host has at most one fault at a time, so its index identifies the fault's rules.
 */
final class NamespaceNetwork implements AutoCloseable {
  static final int MAX_HOST_COUNT = 250;
  static final String ALL_HOSTS = "10.200.1.0/24";
  private static final String ROUTER_ADDRESS = "10.200.0.1";
  private static final String RELAY_DEVICE = "relay";
  private static final int MTU_BYTES = 9000;
  private static final int RELAY_TABLE = 100;

  // Rules apply in the order of their preference. A relayed packet has passed the cuts already.
  private static final int RELAYED_PREFERENCE = 1;
  private static final int CUT_PREFERENCE = 1000;
  private static final int RELAY_PREFERENCE = 2000;

  /** Each keeps one namespace alive, and exits when its input closes. */
  private final List<Process> holders = new ArrayList<>();

  private final PacketRelay relay;

  /** The packets from addresses in {@code source} to addresses in {@code destination}. */
  record Direction(String source, String destination) {}

  NamespaceNetwork(int hostCount, long seed) throws IOException, InterruptedException {
    if (!PrivateNamespace.isInside()) {
      throw new IllegalStateException("this process is not in a private network namespace");
    }
    Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
    // A relayed packet returns on another device than its source's.
    Files.writeString(Path.of("/proc/sys/net/ipv4/conf/all/rp_filter"), "0");
    Files.writeString(Path.of("/proc/sys/net/ipv4/conf/default/rp_filter"), "0");
    relay = new PacketRelay(RELAY_DEVICE, MTU_BYTES, seed);
    runIp(
        List.of(),
        "link set lo up",
        "link set %s mtu %d txqueuelen 10000 up".formatted(RELAY_DEVICE, MTU_BYTES),
        "route add default dev %s table %d".formatted(RELAY_DEVICE, RELAY_TABLE),
        "rule add pref %d iif %s lookup main".formatted(RELAYED_PREFERENCE, RELAY_DEVICE));
    for (int index = 0; index < hostCount; index++) {
      addHost(index);
    }
  }

  static String getAddress(int hostIndex) {
    return "10.200.1." + (hostIndex + 1);
  }

  /** Returns the command that runs its further arguments on a host. */
  List<String> getCommandPrefix(int hostIndex) {
    return List.of("nsenter", "--net", "--target=" + holders.get(hostIndex).pid());
  }

  /** Silently drops the packets in {@code directions} for {@code durationMillis}. */
  void dropPackets(int hostIndex, List<Direction> directions, long durationMillis)
      throws IOException, InterruptedException {
    applyRules(CUT_PREFERENCE + hostIndex, directions, "blackhole", durationMillis);
  }

  /** Impairs the packets between a host and all others for {@code durationMillis}. */
  void impairPackets(int hostIndex, PacketRelay.Impairment impairment, long durationMillis)
      throws IOException, InterruptedException {
    relay.setImpairment(hostIndex + 1, impairment);
    try {
      applyRules(
          RELAY_PREFERENCE + hostIndex,
          listBothDirections(hostIndex),
          "lookup " + RELAY_TABLE,
          durationMillis);
    } finally {
      relay.setImpairment(hostIndex + 1, null);
    }
  }

  static List<Direction> listBothDirections(int hostIndex) {
    String address = getAddress(hostIndex);
    return List.of(new Direction(address, ALL_HOSTS), new Direction(ALL_HOSTS, address));
  }

  long getRelayedPacketCount() {
    return relay.getPacketCount();
  }

  @Override
  public void close() {
    holders.forEach(Process::destroy);
  }

  private void addHost(int index) throws IOException, InterruptedException {
    Process holder = new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; exec cat").start();
    holders.add(holder);
    if (holder.getInputStream().read() < 0) {
      throw new IOException("cannot create the network namespace of host_index=" + index);
    }
    String device = "host" + index;
    runIp(
        List.of(),
        "link add %s mtu %d type veth peer name eth0 mtu %d netns %d"
            .formatted(device, MTU_BYTES, MTU_BYTES, holder.pid()),
        "address add %s dev %s".formatted(ROUTER_ADDRESS, device),
        "link set %s up".formatted(device),
        "route add %s dev %s".formatted(getAddress(index), device));
    runIp(
        getCommandPrefix(index),
        "link set lo up",
        "address add %s dev eth0".formatted(getAddress(index)),
        "link set eth0 up",
        "route add %s dev eth0".formatted(ROUTER_ADDRESS),
        "route add %s via %s".formatted(ALL_HOSTS, ROUTER_ADDRESS));
  }

  private static void applyRules(
      int preference, List<Direction> directions, String action, long durationMillis)
      throws IOException, InterruptedException {
    List<String> rules =
        directions.stream()
            .map(each ->
                "pref %d from %s to %s %s"
                    .formatted(preference, each.source, each.destination, action))
            .toList();
    runIp(List.of(), rules.stream().map(rule -> "rule add " + rule).toArray(String[]::new));
    try {
      Thread.sleep(durationMillis);
    } finally {
      runIp(List.of(), rules.stream().map(rule -> "rule del " + rule).toArray(String[]::new));
    }
  }

  private static void runIp(List<String> prefix, String... lines)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(prefix);
    command.addAll(List.of("ip", "-batch", "-"));
    SystemCommand.runCommand(command, String.join("\n", lines) + "\n");
  }
}
