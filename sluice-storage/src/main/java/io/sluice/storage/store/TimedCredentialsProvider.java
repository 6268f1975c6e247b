package io.sluice.storage.store;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.utils.IoUtils;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/** Bounds the wait for credentials. The SDK's own STS clients take no timeouts. */
record TimedCredentialsProvider(AwsCredentialsProvider source, Duration timeout)
    implements AwsCredentialsProvider, SdkAutoCloseable {

  @Override
  public AwsCredentials resolveCredentials() {
    FutureTask<AwsCredentials> task = new FutureTask<>(source::resolveCredentials);
    // The interrupt of a virtual thread also ends its socket's read.
    Thread.ofVirtual().start(task);
    try {
      return task.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof RuntimeException cause
          ? cause
          : SdkClientException.create("cannot get credentials", failure);
    } catch (TimeoutException _) {
      throw SdkClientException.create(
          "got no credentials within timeout_seconds=" + timeout.toSeconds());
    } catch (InterruptedException failure) {
      Thread.currentThread().interrupt();
      throw SdkClientException.create("interrupted while waiting for credentials", failure);
    } finally {
      task.cancel(true);
    }
  }

  @Override
  public void close() {
    IoUtils.closeIfCloseable(source, null);
  }
}
