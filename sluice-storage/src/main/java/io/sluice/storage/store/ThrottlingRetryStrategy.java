package io.sluice.storage.store;

import java.time.Duration;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.retries.api.AcquireInitialTokenRequest;
import software.amazon.awssdk.retries.api.AcquireInitialTokenResponse;
import software.amazon.awssdk.retries.api.RecordSuccessRequest;
import software.amazon.awssdk.retries.api.RecordSuccessResponse;
import software.amazon.awssdk.retries.api.RefreshRetryTokenRequest;
import software.amazon.awssdk.retries.api.RefreshRetryTokenResponse;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.retries.api.RetryToken;
import software.amazon.awssdk.retries.api.TokenAcquisitionFailedException;

/**
 * Retries a throttled request until its {@link ThrottlingTimeout}, and one that its {@link
 * RequestWatch} has aborted at once. Only other failures count among the attempts of {@code
 * delegate}; the SDK's strategies have one limit for all.
 */
record ThrottlingRetryStrategy(RetryStrategy delegate, SharedBackoff backoff)
    implements RetryStrategy {
  private record Token(RetryToken delegateToken, long startNanos) implements RetryToken {}

  @Override
  public AcquireInitialTokenResponse acquireInitialToken(AcquireInitialTokenRequest request) {
    AcquireInitialTokenResponse response = delegate.acquireInitialToken(request);
    return AcquireInitialTokenResponse.create(
        new Token(response.token(), System.nanoTime()),
        response.delay().plus(backoff.computeInitialDelay()));
  }

  @Override
  public RefreshRetryTokenResponse refreshRetryToken(RefreshRetryTokenRequest request) {
    Token token = (Token) request.token();
    if (RequestWatch.finishFailedAttempt() && !(request.failure() instanceof AbortedException)) {
      return RefreshRetryTokenResponse.create(token, Duration.ZERO);
    } else if (!isThrottled(request.failure())) {
      RefreshRetryTokenResponse response =
          delegate.refreshRetryToken(request.toBuilder().token(token.delegateToken()).build());
      return RefreshRetryTokenResponse.create(
          new Token(response.token(), token.startNanos()), response.delay());
    }
    backoff.recordReply(true);
    Duration delay = backoff.computeRetryDelay();
    Duration timeout = ThrottlingTimeout.getTimeout();
    if (delay.plusNanos(System.nanoTime() - token.startNanos()).compareTo(timeout) > 0) {
      throw new TokenAcquisitionFailedException(
          "the request was throttled for timeout_millis=" + timeout.toMillis(),
          token,
          request.failure());
    }
    return RefreshRetryTokenResponse.create(token, delay);
  }

  @Override
  public RecordSuccessResponse recordSuccess(RecordSuccessRequest request) {
    backoff.recordReply(false);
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
