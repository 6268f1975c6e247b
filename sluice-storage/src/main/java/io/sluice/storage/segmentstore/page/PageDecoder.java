package io.sluice.storage.segmentstore.page;

/**
 * Turns the verified bytes of a page into what the cache keeps, once for each load. All requests
 * for one {@link PageKey} must have equivalent decoders.
 */
public interface PageDecoder<T> {
  /** The array has at least this many bytes after a page. Their content is arbitrary. */
  int PADDING_BYTES = 64;

  /** Runs on an I/O thread, and must not wait for another page. */
  T decodePage(byte[] bytes, int offset, int length);

  /**
   * Returns whether the value reads {@code bytes} in place. They then stay unchanged while the page
   * is pinned. Otherwise they are reused as soon as {@link #decodePage} returns.
   */
  boolean retainsBytes();

  /** Returns the heap bytes of {@code value}, without the page's own. */
  long estimateRetainedBytes(T value);

  /** Called once when the page is evicted, before its bytes are reused. Must not block. */
  default void detachValue(T value) {}
}
