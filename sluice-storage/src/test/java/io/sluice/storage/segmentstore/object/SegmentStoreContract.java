package io.sluice.storage.segmentstore.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** What every implementation of {@link SegmentStore} must do. */
public final class SegmentStoreContract {
  private SegmentStoreContract() {}

  public static void checkEmptyStore(SegmentStore store) {
    ObjectKey key = ObjectKey.createDataKey(0x1234_5678_9abc_def0L);
    assertThat(store.listObjects("")).isEmpty();
    assertThat(store.listObjects("log/b/")).isEmpty();
    assertThat(store.readObject(key)).isNull();
    assertThatThrownBy(() -> store.readRange(key, 0, 1)).matches(SegmentStore::isDamage);

    byte[] bytes = new byte[700_000];
    new Random(1).nextBytes(bytes);
    List<ByteBuffer> parts =
        List.of(ByteBuffer.wrap(bytes, 0, 10), ByteBuffer.wrap(bytes, 10, bytes.length - 10));
    assertThat(store.putIfAbsent(key, parts)).isTrue();
    assertThat(parts.getLast().position()).isEqualTo(10);
    assertThat(store.putIfAbsent(key, new byte[1])).isFalse();
    assertThat(store.readObject(key)).isEqualTo(bytes);

    byte[] target = new byte[300_000];
    store.readRange(
        key, 5, List.of(ByteBuffer.wrap(target, 0, 7), ByteBuffer.wrap(target, 7, 299_993)));
    assertThat(target).isEqualTo(Arrays.copyOfRange(bytes, 5, 300_005));
    assertThatThrownBy(() -> store.readRange(key, bytes.length - 1, 2))
        .matches(SegmentStore::isDamage);

    ObjectKey emptyKey = new ObjectKey("log/b/1");
    assertThat(store.putIfAbsent(emptyKey, new byte[0])).isTrue();
    assertThat(store.readObject(emptyKey)).isEmpty();
    ObjectKey racedKey = new ObjectKey("log/d1");
    List<Integer> winners =
        IntStream.range(0, 4)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    4,
                    index ->
                        store.putIfAbsent(racedKey, new byte[] {index.byteValue()}) ? index : -1))
            .filter(index -> index >= 0)
            .toList();
    assertThat(winners).containsExactly((int) store.readObject(racedKey)[0]);

    assertThat(store.listObjects(""))
        .containsExactly(
            new ListedObject(key, bytes.length),
            new ListedObject(emptyKey, 0),
            new ListedObject(racedKey, 1));
    assertThat(store.listObjects("log/d")).containsExactly(new ListedObject(racedKey, 1));
    store.deleteObject(key);
    store.deleteObject(key);
    assertThat(store.listObjects(ObjectKey.DATA_PREFIX)).isEmpty();
  }
}
