package io.sluice.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FairSemaphoreTest {
  private final List<String> grants = new ArrayList<>();
  private final FairSemaphore semaphore =
      new FairSemaphore(10, tenant -> tenant.equals("limited") ? 2 : 10);

  private final class Request extends FairSemaphore.Request {
    Request(String tenant, long amount) {
      super(tenant, amount);
    }

    @Override
    boolean tryAcquireResource() {
      return true;
    }

    @Override
    void handleGrant() {
      grants.add(tenant);
    }
  }

  @Test
  void grantsWaitingTenantsInTurn() {
    Request holder = acquire("holder", 10);
    for (String tenant : List.of("a", "a", "a", "b", "b", "c")) {
      semaphore.enqueueRequest(new Request(tenant, 1));
    }
    semaphore.releaseRequest(holder);
    assertThat(grants).containsExactly("a", "b", "c", "a", "b", "a");
  }

  @Test
  void holdsCapacityForALargeRequest() {
    Request holder = acquire("holder", 5);
    semaphore.enqueueRequest(new Request("large", 8));
    assertThat(semaphore.tryAcquire(new Request("small", 1))).isFalse();
    semaphore.releaseRequest(holder);
    assertThat(grants).containsExactly("large");
    assertThat(semaphore.tryAcquire(new Request("small", 1))).isTrue();
  }

  @Test
  void skipsATenantAtItsOwnLimit() {
    Request holder = acquire("limited", 2);
    semaphore.enqueueRequest(new Request("limited", 1));
    acquire("other", 1);
    assertThat(grants).isEmpty();
    semaphore.releaseRequest(holder);
    assertThat(grants).containsExactly("limited");
  }

  @Test
  void grantsTheNextRequestWhenTheFirstIsWithdrawn() {
    acquire("holder", 5);
    Request large = new Request("large", 8);
    semaphore.enqueueRequest(large);
    semaphore.enqueueRequest(new Request("small", 1));
    semaphore.releaseRequest(large);
    semaphore.releaseRequest(large);
    assertThat(grants).containsExactly("small");
    assertThat(semaphore.getWaitingCount()).isZero();
  }

  private Request acquire(String tenant, long amount) {
    Request request = new Request(tenant, amount);
    assertThat(semaphore.tryAcquire(request)).isTrue();
    return request;
  }
}
