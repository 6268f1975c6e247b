package io.sluice.storage.segmentstore.generation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.storage.segmentstore.object.MemorySegmentStore;
import io.sluice.storage.segmentstore.object.MemorySegmentStore.Operation;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StoreRootTest {
  private static final StoreDescriptor DESCRIPTOR =
      new StoreDescriptor(Map.of("", "/data"), "tenant_id");

  private final MemorySegmentStore store = new MemorySegmentStore();
  private final Random random = new Random(1);
  private final StoreRoot root = new StoreRoot(store, random::nextLong);

  @Test
  void sharesGenerationUntilStoreIsDeletedOrDamaged() {
    long firstId = root.openGeneration(DESCRIPTOR).getId();
    StoreRoot other = new StoreRoot(store, random::nextLong);
    assertThat(other.openGeneration(DESCRIPTOR).getId()).isEqualTo(firstId);

    long secondId = other.replaceGeneration(DESCRIPTOR, firstId).getId();
    assertThat(secondId).isNotEqualTo(firstId);
    assertThat(root.replaceGeneration(DESCRIPTOR, firstId).getId()).isEqualTo(secondId);

    store.getObjects().clear();
    assertThat(root.openGeneration(DESCRIPTOR).getId()).isNotIn(firstId, secondId);
  }

  @Test
  void refusesStoreOfOtherDataButAcceptsFurtherSchema() {
    long id = root.openGeneration(DESCRIPTOR).getId();
    assertThatThrownBy(
            () -> root.openGeneration(new StoreDescriptor(Map.of("", "/other"), "tenant_id")))
        .hasMessageContainingAll("data_locations=[/data]", "data_locations=[/other]");
    assertThatThrownBy(() -> root.openGeneration(new StoreDescriptor(Map.of("", "/data"), "org")))
        .hasMessageContaining("tenant_column=\"org\"");
    StoreDescriptor extended = new StoreDescriptor(Map.of("", "/data", "b.", "/b"), "tenant_id");
    assertThat(root.openGeneration(extended).getId()).isEqualTo(id);
  }

  @Test
  void refusesStoreThatOverwrites() {
    store.setInjector((operation, path, hasTakenEffect) -> {
      if (operation == Operation.PUT && !hasTakenEffect) {
        store.getObjects().remove(path);
      }
    });
    assertThatThrownBy(() -> root.openGeneration(DESCRIPTOR)).hasMessageContaining("If-None-Match");
    assertThat(store.getObjects()).isEmpty();
  }
}
