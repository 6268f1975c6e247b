package io.sluice.bench.fault;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * A Linux TUN device, which lasts as long as this process. One thread may read its IP packets while
 * another writes.
 */
final class TunDevice {
  private static final int O_RDWR = 2;
  private static final long TUNSETIFF = 0x400454CA;
  private static final short IFF_TUN_NO_PI = 0x1001;
  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_FLAGS_OFFSET = 16;

  private static final FunctionDescriptor TRANSFER =
      FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle OPEN =
      findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle IOCTL =
      findFunction(
          "ioctl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle READ = findFunction("read", TRANSFER);
  private static final MethodHandle WRITE = findFunction("write", TRANSFER);

  private final int descriptor;
  private final MemorySegment readBuffer;
  private final MemorySegment writeBuffer;

  TunDevice(String name, int mtuBytes) throws IOException {
    Arena arena = Arena.ofAuto();
    readBuffer = arena.allocate(mtuBytes);
    writeBuffer = arena.allocate(mtuBytes);
    descriptor = (int) callFunction(OPEN, arena.allocateFrom("/dev/net/tun"), O_RDWR);
    MemorySegment request = arena.allocate(IFREQ_BYTES, Long.BYTES);
    request.setString(0, name);
    request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_NO_PI);
    if (descriptor < 0 || callFunction(IOCTL, descriptor, TUNSETIFF, request) < 0) {
      throw new IOException("cannot create device=" + name + " with /dev/net/tun");
    }
  }

  /** Blocks until a packet arrives. Returns an empty array if a signal interrupts the wait. */
  byte[] readPacket() {
    long byteCount = callFunction(READ, descriptor, readBuffer, readBuffer.byteSize());
    return readBuffer.asSlice(0, Math.max(0, byteCount)).toArray(JAVA_BYTE);
  }

  /** Passes a packet to the kernel, which may drop it. */
  void writePacket(byte[] packet) {
    MemorySegment.copy(packet, 0, writeBuffer, JAVA_BYTE, 0, packet.length);
    callFunction(WRITE, descriptor, writeBuffer, (long) packet.length);
  }

  private static long callFunction(MethodHandle function, Object... arguments) {
    try {
      return ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call function=" + function, failure);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }
}
