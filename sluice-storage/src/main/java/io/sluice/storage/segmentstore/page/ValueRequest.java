package io.sluice.storage.segmentstore.page;

import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * A value that is computed instead of decoded from one page, such as a dictionary or a mask.
 *
 * @param loader runs on an I/O thread, once for all concurrent requests. It may block, as in {@link
 *     PageCache#readBytes}, but must not wait for another request.
 * @param sizer returns the heap bytes of a value
 */
public record ValueRequest<T>(Object key, Supplier<T> loader, ToLongFunction<? super T> sizer)
    implements CacheRequest<T> {}
