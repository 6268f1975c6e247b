package io.sluice.storage.cache.group;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The results of the reads of one part's delete files, oldest first. A version of the part is the
 * union of the layers whose files it has, so neither an older nor a newer snapshot reads those
 * again. Immutable.
 */
record DeleteLayers(List<Layer> layers) {
  static final DeleteLayers EMPTY = new DeleteLayers(List.of());
  static final int MAX_LAYER_COUNT = 32;
  private static final int LAYER_OVERHEAD_BYTES = 128;

  /** All {@code rows} that the delete files with {@code deleteIds} remove. */
  record Layer(long[] deleteIds, RoaringBitmap rows) {}

  /** Returns the layers that have only files among {@code deleteIds}. */
  DeleteLayers selectLayers(long[] deleteIds) {
    Set<Long> allowedIds = Arrays.stream(deleteIds).boxed().collect(Collectors.toSet());
    return new DeleteLayers(
        layers.stream()
            .filter(layer -> Arrays.stream(layer.deleteIds()).allMatch(allowedIds::contains))
            .toList());
  }

  LongStream streamDeleteIds() {
    return layers.stream().flatMapToLong(layer -> Arrays.stream(layer.deleteIds()));
  }

  RoaringBitmap uniteRows() {
    return RoaringBitmap.or(layers.stream().map(Layer::rows).iterator());
  }

  /**
   * Returns these layers and {@code added}, which has completed a version together with {@code
   * used}. At the limit, the oldest other layer is dropped, or else the two oldest are merged.
   */
  DeleteLayers addLayer(Layer added, DeleteLayers used) {
    List<Layer> next = new ArrayList<>(layers);
    if (next.size() == MAX_LAYER_COUNT) {
      Layer unused =
          layers.stream().filter(layer -> !used.layers.contains(layer)).findFirst().orElse(null);
      if (unused != null) {
        next.remove(unused);
      } else {
        DeleteLayers oldest = new DeleteLayers(List.of(next.removeFirst(), next.removeFirst()));
        next.addFirst(new Layer(oldest.streamDeleteIds().distinct().toArray(), oldest.uniteRows()));
      }
    }
    next.add(added);
    return new DeleteLayers(List.copyOf(next));
  }

  long estimateRetainedBytes() {
    return layers.stream()
        .mapToLong(layer ->
            LAYER_OVERHEAD_BYTES
                + (long) Long.BYTES * layer.deleteIds().length
                + layer.rows().getLongSizeInBytes())
        .sum();
  }
}
