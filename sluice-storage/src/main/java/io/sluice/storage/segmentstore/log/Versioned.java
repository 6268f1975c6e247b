package io.sluice.storage.segmentstore.log;

/**
 * One version of a manifest.
 *
 * @param version the number of commits so far
 * @param commitId identifies the history up to this version, also if a deleted log is written again
 * @param replayBytes what a reader of the latest checkpoint has yet to read, less that checkpoint's
 *     size; a commit that makes it positive writes the next one
 */
public record Versioned<T>(long version, long commitId, T state, long replayBytes) {}
