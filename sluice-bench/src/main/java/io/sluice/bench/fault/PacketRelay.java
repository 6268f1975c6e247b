package io.sluice.bench.fault;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Delays, drops and corrupts the IPv4 packets that are routed to a TUN device, and returns the rest
 * to the kernel. It needs no netem, which many kernels lack. Thread-safe.
 */
final class PacketRelay {
  // The offsets of the last bytes of an IPv4 header's addresses.
  private static final int SOURCE_HOST_OFFSET = 15;
  private static final int DESTINATION_HOST_OFFSET = 19;

  /** The IP header and the longest TCP header end before this offset. */
  private static final int PAYLOAD_OFFSET = 80;

  /** A packet is delayed by {@code delayNanos}, and by up to a quarter more. */
  record Impairment(long delayNanos, double lossProbability, double corruptionProbability) {}

  private final TunDevice device;
  private final SplittableRandom random;
  private final AtomicReferenceArray<@Nullable Impairment> impairments =
      new AtomicReferenceArray<>(256);
  private final AtomicLong packetCount = new AtomicLong();
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  PacketRelay(String deviceName, int mtuBytes, long seed) throws IOException {
    device = new TunDevice(deviceName, mtuBytes);
    random = new SplittableRandom(seed);
    Thread.ofPlatform().daemon().name("packet-relay").start(this::relayPackets);
  }

  /** Sets or removes the impairment of the host whose address ends in {@code hostByte}. */
  void setImpairment(int hostByte, @Nullable Impairment impairment) {
    impairments.set(hostByte, impairment);
  }

  long getPacketCount() {
    return packetCount.get();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A write that fails is a lost packet.
  private void relayPackets() {
    while (true) {
      byte[] packet = device.readPacket();
      Impairment impairment = findImpairment(packet);
      if (impairment != null && random.nextDouble() >= impairment.lossProbability) {
        if (random.nextDouble() < impairment.corruptionProbability) {
          swapLastWords(packet);
        }
        packetCount.incrementAndGet();
        long delayNanos = (long) (impairment.delayNanos * (1 + random.nextDouble() / 4));
        writer.schedule(() -> device.writePacket(packet), delayNanos, TimeUnit.NANOSECONDS);
      }
    }
  }

  private @Nullable Impairment findImpairment(byte[] packet) {
    if (packet.length <= DESTINATION_HOST_OFFSET || packet[0] >> 4 != 4) {
      return null;
    }
    Impairment source = impairments.get(Byte.toUnsignedInt(packet[SOURCE_HOST_OFFSET]));
    return source != null
        ? source
        : impairments.get(Byte.toUnsignedInt(packet[DESTINATION_HOST_OFFSET]));
  }

  /** TCP's checksum is a sum of 16-bit words, so it does not detect this change. */
  private static void swapLastWords(byte[] packet) {
    int offset = (packet.length - Integer.BYTES) & -Short.BYTES;
    if (offset >= PAYLOAD_OFFSET) {
      ByteBuffer bytes = ByteBuffer.wrap(packet);
      bytes.putInt(offset, Integer.rotateLeft(bytes.getInt(offset), Short.SIZE));
    }
  }
}
