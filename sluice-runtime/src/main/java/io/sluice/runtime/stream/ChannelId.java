package io.sluice.runtime.stream;

/** Identifies a channel in the cluster. An attempt id is never reused. */
public record ChannelId(long attemptId, int channelIndex) {}
