package io.sluice.storage.store;

import java.time.Duration;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.retries.api.AcquireInitialTokenRequest;
import software.amazon.awssdk.retries.api.AcquireInitialTokenResponse;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RecordSuccessRequest;
import software.amazon.awssdk.retries.api.RecordSuccessResponse;
import software.amazon.awssdk.retries.api.RefreshRetryTokenRequest;
import software.amazon.awssdk.retries.api.RefreshRetryTokenResponse;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.retries.api.RetryToken;
import software.amazon.awssdk.retries.api.TokenAcquisitionFailedException;

/**
 * Retries a throttled request until its {@link ThrottlingTimeout}. Only other failures count among
 * the attempts of {@code delegate}; the SDK's strategies have one limit for both.
 */
record ThrottlingRetryStrategy(RetryStrategy delegate) implements RetryStrategy {
  private static final BackoffStrategy BACKOFF =
      BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(100), Duration.ofSeconds(3));

  private record Token(RetryToken delegateToken, long startNanos, int throttledCount)
      implements RetryToken {}

  @Override
  public AcquireInitialTokenResponse acquireInitialToken(AcquireInitialTokenRequest request) {
    AcquireInitialTokenResponse response = delegate.acquireInitialToken(request);
    return AcquireInitialTokenResponse.create(
        new Token(response.token(), System.nanoTime(), 0), response.delay());
  }

  @Override
  public RefreshRetryTokenResponse refreshRetryToken(RefreshRetryTokenRequest request) {
    Token token = (Token) request.token();
    if (!isThrottled(request.failure())) {
      RefreshRetryTokenResponse response =
          delegate.refreshRetryToken(request.toBuilder().token(token.delegateToken()).build());
      return RefreshRetryTokenResponse.create(
          new Token(response.token(), token.startNanos(), token.throttledCount()),
          response.delay());
    }
    int throttledCount = token.throttledCount() + 1;
    Duration delay = BACKOFF.computeDelay(throttledCount + 1);
    Duration timeout = ThrottlingTimeout.getTimeout();
    if (delay.plusNanos(System.nanoTime() - token.startNanos()).compareTo(timeout) > 0) {
      throw new TokenAcquisitionFailedException(
          "the request was throttled for timeout_millis=" + timeout.toMillis(),
          token,
          request.failure());
    }
    return RefreshRetryTokenResponse.create(
        new Token(token.delegateToken(), token.startNanos(), throttledCount), delay);
  }

  @Override
  public RecordSuccessResponse recordSuccess(RecordSuccessRequest request) {
    return delegate.recordSuccess(
        RecordSuccessRequest.create(((Token) request.token()).delegateToken()));
  }

  @Override
  public int maxAttempts() {
    return delegate.maxAttempts();
  }

  /** Otherwise the client would replace this strategy by the result of {@link #toBuilder}. */
  @Override
  public boolean useClientDefaults() {
    return false;
  }

  @Override
  public RetryStrategy.Builder<?, ?> toBuilder() {
    return delegate.toBuilder();
  }

  /** The reply to a HEAD request has no body, and so no error code such as SlowDown. */
  private static boolean isThrottled(Throwable failure) {
    return failure instanceof SdkServiceException response
        && (response.isThrottlingException()
            || response.statusCode() == HttpStatusCode.SERVICE_UNAVAILABLE);
  }
}
