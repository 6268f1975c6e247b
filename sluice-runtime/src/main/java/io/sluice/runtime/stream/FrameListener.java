package io.sluice.runtime.stream;

/** Receives the frames of a channel, one call at a time and without locks. */
@FunctionalInterface
public interface FrameListener {
  /**
   * Takes the next frame of a stream without blocking. The frame holds memory and credit until
   * {@link FrameReceiver#releaseFrame}.
   *
   * @param last whether the stream has ended and verified; only then may the frame be empty
   */
  void handleFrame(FrameReceiver receiver, int senderIndex, Frame frame, boolean last);
}
