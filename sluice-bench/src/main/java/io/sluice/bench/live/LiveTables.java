package io.sluice.bench.live;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/** The tables of the engine under test, in a form that accepts new files. */
public interface LiveTables extends AutoCloseable {
  /** Adds the {@code files} of one second, and records each change in {@code history}. */
  void addFiles(List<ArrivalFile> files, TableHistory history) throws IOException, SQLException;

  /** Removes what was added. */
  @Override
  void close() throws IOException, SQLException;
}
