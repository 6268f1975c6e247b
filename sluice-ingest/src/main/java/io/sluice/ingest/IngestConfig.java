package io.sluice.ingest;

import io.sluice.storage.store.S3Config;
import java.util.Map;

/**
 * The options of one coordinator's ingestion.
 *
 * @param threadCount the threads that parse requests
 * @param memoryBytes the most that all batches and indexes of keys may reserve together
 */
public record IngestConfig(
    String dataLocation,
    Map<String, String> schemaLocations,
    S3Config s3,
    String tenantColumn,
    int threadCount,
    long memoryBytes) {}
