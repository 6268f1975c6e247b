package io.sluice.runtime.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** Blocks lookups of {@link #SILENT_HOST} like a silent name server, and passes others on. */
public final class SilentResolverProvider extends InetAddressResolverProvider {
  static final String SILENT_HOST = "silent.invalid";

  /** Gets a permit whenever such a lookup begins. */
  static final Semaphore STARTED_LOOKUPS = new Semaphore(0);

  /** Each permit lets one such lookup fail. */
  static final Semaphore LOOKUP_FAILURES = new Semaphore(0);

  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        if (host.equals(SILENT_HOST)) {
          STARTED_LOOKUPS.release();
          LOOKUP_FAILURES.acquireUninterruptibly();
          throw new UnknownHostException(host);
        }
        return configuration.builtinResolver().lookupByName(host, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return configuration.builtinResolver().lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "silent";
  }
}
