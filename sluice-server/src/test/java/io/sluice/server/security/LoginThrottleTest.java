package io.sluice.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LoginThrottleTest {
  private final Queue<Runnable> delays = new ArrayDeque<>();
  private final LoginThrottle throttle = new LoginThrottle(delays::add);

  @Test
  void checksOnePasswordForEachDelayAfterRepeatedFailures() {
    for (int count = 0; count <= LoginThrottle.FREE_FAILURE_COUNT; count++) {
      assertThat(signIn("10.0.0.1", "acme", false)).isCompletedExceptionally();
    }
    CompletableFuture<String> wrongLogin = signIn("10.0.0.1", "acme", false);
    CompletableFuture<String> rightLogin = signIn("10.0.0.1", "acme", true);
    assertThat(signIn("10.0.0.2", "acme", true)).isCompleted();
    assertThat(signIn("10.0.0.1", "other", true)).isCompleted();
    assertThat(wrongLogin).isNotDone();

    delays.remove().run();
    assertThat(wrongLogin).isCompletedExceptionally();
    assertThat(rightLogin).isNotDone();
    delays.remove().run();
    assertThat(rightLogin).isCompleted();
    assertThat(signIn("10.0.0.1", "acme", true)).isCompleted();
  }

  @Test
  void boundsWaitingLogins() {
    for (int count = 0;
        count <= LoginThrottle.FREE_FAILURE_COUNT + LoginThrottle.MAX_WAITING_COUNT;
        count++) {
      var _ = signIn("10.0.0.1", "acme", false);
    }
    assertThat(signIn("10.0.0.1", "acme", true).exceptionNow())
        .hasMessageContaining("wait behind failed ones");
  }

  private CompletableFuture<String> signIn(String address, String name, boolean isRight) {
    return throttle.runCheck(
        InetAddress.ofLiteral(address),
        name,
        () ->
            isRight
                ? CompletableFuture.completedFuture(name)
                : CompletableFuture.failedFuture(UserDirectory.createPasswordError(name)));
  }
}
