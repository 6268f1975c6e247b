package io.sluice.runtime.stream;

import io.sluice.runtime.transport.Message;

/** A message that belongs to one stream. */
sealed interface StreamMessage extends Message permits DataMessage, FlowMessage {
  StreamId streamId();
}
