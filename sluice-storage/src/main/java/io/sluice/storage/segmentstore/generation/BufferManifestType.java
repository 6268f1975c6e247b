package io.sluice.storage.segmentstore.generation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.storage.segmentstore.log.ManifestType;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/** A manifest whose states and deltas encode themselves to a {@link ByteBuf}. */
record BufferManifestType<T, D>(
    T emptyState, BiFunction<T, D, T> applier, Codec<T> stateCodec, Codec<D> deltaCodec)
    implements ManifestType<T, D> {
  record Codec<V>(BiConsumer<V, ByteBuf> writer, Function<ByteBuf, V> reader) {
    byte[] encodeValue(V value) {
      ByteBuf output = Unpooled.buffer();
      writer.accept(value, output);
      return ByteBufUtil.getBytes(output);
    }
  }

  /** Creates the type of a manifest whose every delta is the whole next state. */
  static <T> BufferManifestType<T, T> createReplacing(T emptyState, Codec<T> codec) {
    return new BufferManifestType<>(emptyState, (_, next) -> next, codec, codec);
  }

  @Override
  public int getFormatVersion() {
    return StoreRoot.FORMAT_VERSION;
  }

  @Override
  public T createEmptyState() {
    return emptyState;
  }

  @Override
  public T applyDelta(T state, D delta) {
    return applier.apply(state, delta);
  }

  @Override
  public byte[] encodeState(T state) {
    return stateCodec.encodeValue(state);
  }

  @Override
  public T decodeState(ByteBuffer input, int formatVersion) {
    return stateCodec.reader().apply(Unpooled.wrappedBuffer(input));
  }

  @Override
  public byte[] encodeDelta(D delta) {
    return deltaCodec.encodeValue(delta);
  }

  @Override
  public D decodeDelta(ByteBuffer input, int formatVersion) {
    return deltaCodec.reader().apply(Unpooled.wrappedBuffer(input));
  }
}
