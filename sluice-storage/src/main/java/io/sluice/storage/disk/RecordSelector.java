package io.sluice.storage.disk;

import io.sluice.storage.segment.Interval;
import java.nio.ByteBuffer;

/** Selects the bytes of a record's content that are read: a head, and a body that it locates. */
public interface RecordSelector {
  RecordSelector ALL = new RecordSelector() {};

  default int countHeadBytes(int contentBytes) {
    return contentBytes;
  }

  /** Only the head of {@code content} is valid. The result may overlap the head. */
  default Interval locateBody(ByteBuffer content) {
    return new Interval(0, 0);
  }
}
