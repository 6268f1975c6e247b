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
      super(semaphore, tenant, amount);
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
      new Request(tenant, 1).enqueueRequest();
    }
    holder.releaseResources();
    assertThat(grants).containsExactly("a", "b", "c", "a", "b", "a");
  }

  @Test
  void holdsCapacityForALargeRequest() {
    Request holder = acquire("holder", 5);
    new Request("large", 8).enqueueRequest();
    assertThat(new Request("small", 1).tryAcquire()).isFalse();
    holder.releaseResources();
    assertThat(grants).containsExactly("large");
    assertThat(new Request("small", 1).tryAcquire()).isTrue();
  }

  @Test
  void skipsATenantAtItsOwnLimit() {
    Request holder = acquire("limited", 2);
    new Request("limited", 1).enqueueRequest();
    acquire("other", 1);
    assertThat(grants).isEmpty();
    holder.releaseResources();
    assertThat(grants).containsExactly("limited");
  }

  @Test
  void grantsTheNextRequestWhenTheFirstIsWithdrawn() {
    acquire("holder", 5);
    Request large = new Request("large", 8);
    large.enqueueRequest();
    new Request("small", 1).enqueueRequest();
    large.releaseResources();
    large.releaseResources();
    assertThat(grants).containsExactly("small");
    assertThat(semaphore.getWaitingCount()).isZero();
  }

  private Request acquire(String tenant, long amount) {
    Request request = new Request(tenant, amount);
    assertThat(request.tryAcquire()).isTrue();
    return request;
  }
}
