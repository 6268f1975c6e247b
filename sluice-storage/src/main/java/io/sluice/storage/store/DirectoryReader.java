package io.sluice.storage.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Reads a directory's entries in batches, each of which is a {@link PlatformCall}. */
final class DirectoryReader implements Closeable {
  private static final int BATCH_SIZE = 256;

  private final DirectoryStream<Path> stream;
  private final Iterator<Path> children;
  private final Queue<Path> batch = new ArrayDeque<>();
  private boolean hasEnded;

  @SuppressWarnings("StreamResourceLeak") // This object closes it.
  DirectoryReader(Path directory) throws IOException {
    stream = PlatformCall.runCall(() -> Files.newDirectoryStream(directory));
    children = stream.iterator();
  }

  /** Returns null after the last entry. */
  @Nullable Path readChild() throws IOException {
    if (batch.isEmpty() && !hasEnded) {
      hasEnded = PlatformCall.runCall(this::readBatch);
    }
    return batch.poll();
  }

  @Override
  public void close() throws IOException {
    if (!hasEnded) {
      PlatformCall.runAction(stream::close);
    }
  }

  /** Returns whether that was the last batch, after which the stream is closed. */
  private boolean readBatch() throws IOException {
    while (batch.size() < BATCH_SIZE) {
      if (!children.hasNext()) {
        stream.close();
        return true;
      }
      batch.add(children.next());
    }
    return false;
  }
}
