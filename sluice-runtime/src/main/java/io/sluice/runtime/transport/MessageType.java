package io.sluice.runtime.transport;

import io.netty.buffer.ByteBuf;
import java.util.function.Function;

/**
 * A kind of message.
 *
 * @param code the wire code: 0 to 15 belong to the transport and to streams, 16 to 127 to others
 * @param decoder reads one message from a buffer that is valid only during the call
 */
public record MessageType<M extends Message>(int code, Function<ByteBuf, M> decoder) {}
