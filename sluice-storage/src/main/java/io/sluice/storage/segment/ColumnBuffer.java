package io.sluice.storage.segment;

import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import org.jspecify.annotations.Nullable;

/** The reusable vectors into which one scan decodes one column. */
public final class ColumnBuffer {
  private final Layout layout;
  private @Nullable FlatVector flat;
  private @Nullable DictionaryVector encoded;

  public ColumnBuffer(Layout layout) {
    this.layout = layout;
  }

  FlatVector getFlatVector() {
    if (flat == null) {
      flat = layout.createVector();
    }
    return flat;
  }

  DictionaryVector getDictionaryVector() {
    if (encoded == null) {
      encoded = new DictionaryVector();
    }
    return encoded;
  }
}
