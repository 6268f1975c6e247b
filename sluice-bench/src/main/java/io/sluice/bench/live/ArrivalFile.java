package io.sluice.bench.live;

import java.nio.file.Path;

/**
 * A generated Parquet file that is due {@code second} seconds after the start of a run.
 *
 * @param partitionName the name of its date partition's directory
 */
public record ArrivalFile(String tableName, int second, String partitionName, Path path) {}
