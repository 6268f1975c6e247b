# Journal

Each file records one decision: its problem, the options with their figures, and what failed. Figures are of the code at that time. [bugs/](bugs) has a file for each bug.

- [A budget for planning](planning-budget.md)
- [Heartbeats that wait for nothing, and snapshots that change incrementally](liveness.md)
- [Where the time goes in release 0.5.0](scale-of-release-0.5.md)
- [Where the time goes on 32 machines, with the segment store](scale-with-segment-store.md)
- [A cache that new files do not invalidate](file-groups.md)
- [A cache that survives a new column and a new coordinator](schema-changes.md)
- [A catalog of a million files](catalog-scale.md)
- [A divided tenant's top-N](top-n-candidates.md)
- [A seventh schema: telemetry and trips](fleet.md)
- [A sixth schema: paged lists and money](storefront.md)
- [A slow start with ample memory, found late](ample-memory-regression.md)
- [Admission and cancellation](admission.md)
- [Admission on the coordinator, by CPU time and memory](admission-queue.md)
- [Admission and reads of ranges](range-reads.md)
- [Aggregates of overlapping periods](rolling-aggregates.md)
- [Aggregating over codes without group ids](fused-aggregation.md)
- [Aggregations whose keys are nearly unique](unique-keys.md)
- [An index of identifiers by block](block-index.md)
- [Arriving rows outside the shared dictionaries](self-contained-arrivals.md)
- [Audit of the promises after the rewrites](audit.md)
- [Balancing bytes and load without agreement](placement-map.md)
- [Baseline](baseline.md)
- [Cached join tables](cached-join-tables.md)
- [Checking the promises under faults](fault-harness.md)
- [Client protocols](client-protocols.md)
- [Cloud catalogs, schemas, variants and tokens](catalog-connections.md)
- [Cold scans under overload, and fills of many workers](cold-overload.md)
- [Configuration without restarts](shared-config.md)
- [Cost of corrections](cost-of-corrections.md)
- [Credit, loans and shares of an exchange](exchange-credit.md)
- [Data that exceeds memory](disk-tier.md)
- [Decoding each row group once, and copying segments](extracts-and-copies.md)
- [Deletes and compactions without stalls](iceberg-maintenance.md)
- [Dividing a large tenant](shards.md)
- [Erasing deleted values from shared dictionaries](dictionary-erasure.md)
- [Exact averages and variances](exact-aggregates.md)
- [Exchange: one credit stream for each pair of nodes](exchange.md)
- [Expression evaluation](expression-evaluation.md)
- [Fan-out and placement](placement.md)
- [Faults and maintenance under load](resilience-benchmark.md)
- [Files that are replaced faster than they are loaded](replaced-files.md)
- [Filling disk tiers unit by unit, and scanning extracts meanwhile](disk-fill.md)
- [Finding wrong values in functions and casts](function-probing.md)
- [Floating-point sums](floating-point-sums.md)
- [From 8 workers to 200 and 1,000](scale.md)
- [Garbage collector and heap pages](garbage-collector.md)
- [Generated filters](generated-filters.md)
- [Generating TPC-H in parallel](tpch-generation.md)
- [Groups that finish in their partition](local-groups.md)
- [Hash aggregation](hash-aggregation.md)
- [Hash join](hash-join.md)
- [Hash tables](hash-tables.md)
- [Heavy dashboard queries: less hashing, and what remains](heavy-queries.md)
- [History checks after the memory and segment redesigns](history-checks-after-redesign.md)
- [How far the cached scan is from its roofline](cached-scan.md)
- [Isolation: the queues outside the scheduler](isolation.md)
- [JSON columns are jsonb](json-columns.md)
- [JSON extraction: templates, matched a column at a time](json-extraction.md)
- [JVM options](jvm-options.md)
- [Joins on OR, and evicting an outer join](join-alternatives.md)
- [Joins on a key and a time range](keyed-range-joins.md)
- [Keeping light queries on codes](aggregation-on-codes.md)
- [Keys and sums that follow from others](redundant-aggregation.md)
- [Large tenants on a saturated worker](saturated-workers.md)
- [Large values and long steps](large-values.md)
- [Light queries beside a cold scan](cold-scan-isolation.md)
- [Light queries in a heap that the cache fills](full-heaps.md)
- [Light queries while a worker fails and returns](failover.md)
- [Light queries with 64 partitions](partitioned-light-queries.md)
- [Listings that are exact](exact-listings.md)
- [Lists of row values](row-lists.md)
- [Load, then publish](arrivals.md)
- [Measurements before the redesign of memory and storage](earlier-measurements.md)
- [Measurements of release 0.1.0](first-release-measurements.md)
- [Memory under ten times the load, and a soak](memory-under-load.md)
- [Strings cross an exchange as codes](exchange-codes.md)
- [The later crash scripts at ten times their size, and recorded crashes](crash-rechecks.md)
- [Nested fields, join keys and the time column](derived-columns.md)
- [One arbitrator instead of shares](memory-arbitrator.md)
- [One version of each file, and listings that are states](file-versions.md)
- [Operating the whole cluster](operation.md)
- [Operator model: a tree with a cursor, and three layouts](operator-model.md)
- [Optimizer: plans for shapes, from footer statistics](optimizer.md)
- [Overload](overload.md)
- [The page cache of the segment store](page-cache.md)
- [Reading from the segment store](segment-store-reads.md)
- [Commits, scheduling and garbage in the segment store](segment-store-maintenance.md)
- [Paged reads from the disk tier](paged-reads.md)
- [Parallelism that follows idle threads](elastic-parallelism.md)
- [Plan cache: shapes, parameters and pinned literals](plan-cache.md)
- [Promises that the documents stated in two strengths](stronger-promises.md)
- [QUALIFY, ASOF JOIN, funnels and approximate percentiles](event-analytics.md)
- [Refreshing tables, and Iceberg while data arrives](table-refresh.md)
- [Regular expressions](regular-expressions.md)
- [Restarts and upgrades](upgrades.md)
- [Results as Arrow and Parquet](result-formats.md)
- [Reuse of partial results](partial-results.md)
- [Roots, logarithms and powers of decimals](decimal-functions.md)
- [Routing by what a worker holds](routing-by-unit.md)
- [Row order and tie-breakers](row-order.md)
- [Scheduler](scheduler.md)
- [Indexing and compaction in the segment store](segment-store-indexing.md)
- [Segment encodings: bit-packed blocks that scans read in place](segment-encodings.md)
- [Segment format: one segment for each tenant and source set](segment-format.md)
- [Shared subplans and grouping sets](shared-subplans.md)
- [Single-table queries with many groups](many-groups.md)
- [Slices: decoding files in arrival order once for all workers](slices.md)
- [Slow query shapes on untuned schemas](query-shapes.md)
- [Slow workers](slow-workers.md)
- [Work follows speed](work-follows-speed.md)
- [Sort and top-N](sort.md)
- [Source sets, refresh, S3, Iceberg and the disk tier](table-sources.md)
- [Spill](spill.md)
- [Spilling in a small footprint](spill-by-key.md)
- [State machines, tenant slots and queries that kill workers](query-state-machines.md)
- [Statements of tools](tool-statements.md)
- [States of whole windows, joins and outer aggregations](whole-windows.md)
- [States that pay for their CPU time and memory](state-admission.md)
- [Stored and precomputed states](stored-states.md)
- [Streaming or loading on a cold node](cold-start.md)
- [Suspected storage bugs that did not show](storage-leads.md)
- [TPC-H](tpch.md)
- [Tenant isolation and hostile input](tenant-isolation.md)
- [The cost of merging reused states](state-merging.md)
- [The dashboard's row loops](row-loops.md)
- [The light mix on one node](light-mix.md)
- [The live benchmark](live-benchmark.md)
- [The memory cap](memory-cap.md)
- [The memory of footers, schemas and projections](metadata-memory.md)
- [The nearest row of each key](as-of-joins.md)
- [The production benchmark](production-benchmark.md)
- [The production benchmark's profile at full scale](production-profile.md)
- [The rate of cold queries, and source reads when workers change](cold-rate.md)
- [The recorded stalls, on 8 cores](stalls.md)
- [The simulator](simulator.md)
- [The slowest functions and operators](slow-functions.md)
- [The speed of loads, and the first 20 seconds](load-speed.md)
- [Three more schemas](other-workloads.md)
- [Throughput of the production benchmark](production-throughput.md)
- [Time to warm up](cold-loads.md)
- [Trailing zeros of decimals](decimal-scales.md)
- [Two intermittent storage tests](intermittent-tests.md)
- [Unreadable files and columns](unreadable-data.md)
- [Views](views.md)
- [Where a multistage query's CPU time goes](multistage-cost.md)
- [Where results differed from PostgreSQL's](postgresql-semantics.md)
- [Where the production benchmark's time goes](time-profile.md)
- [Window functions](windows.md)
- [Writing to the disk tier, and keeping it small](write-behind.md)
- [`set_config` does not affect its own statement](set-config-evaluation-order.md)
- [Each query's critical path, and its CPU time](critical-path.md)
- [Sums by shape, and the causes of the p99](statement-statistics.md)
- [Committing ingested rows exactly once](ingestion.md)
