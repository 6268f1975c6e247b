package io.sluice.storage.store;

import io.sluice.runtime.io.BlockingCalls;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Lets a {@link ReadCancellation} and a {@link RequestWatch} abort requests. An interrupt does not
 * end a socket's read.
 */
record CancelableHttpClient(SdkHttpClient delegate) implements SdkHttpClient {
  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    BlockingCalls.checkMonitors();
    ExecutableHttpRequest prepared = delegate.prepareRequest(request);
    if (!ReadCancellation.registerRequest(prepared::abort)) {
      throw AbortedException.create("the read was canceled");
    }
    RequestWatch.startAttempt(prepared::abort);
    return prepared;
  }

  @Override
  public String clientName() {
    return delegate.clientName();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
