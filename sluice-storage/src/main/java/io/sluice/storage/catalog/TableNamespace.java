package io.sluice.storage.catalog;

import java.util.Set;
import java.util.function.Supplier;

/** The tables of one kind of data location. Thread-safe. */
interface TableNamespace extends AutoCloseable {
  /** Returns the names of the current tables. Blocks. */
  Set<String> listTableNames();

  String getTableLocation(String name);

  /** Creates the blocking source of a table's successive states, which is not thread-safe. */
  Supplier<TableState> createReader(String name, TableContext context);

  @Override
  default void close() {}
}
