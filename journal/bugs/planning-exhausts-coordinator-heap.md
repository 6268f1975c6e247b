# Catalog rows, constants and grouping sets ended the coordinator

- **Found by.** A model that read the planner for allocations without a charge, and tried them on real nodes.
- **Symptom.** A coordinator of 256 MB ended when three clients read `pg_attribute` with 200 tables of 500 columns. It also ended on `WHERE id > x::int`, where `x` was 28 levels of `ARRAY[...]::text` in 423 bytes, or a `jsonb` document of numbers such as `1e999`. A `ROLLUP` of 1,500 keys ended one of 64 MB, and of 4,000 keys one of 256 MB.
- **Cause.** All rows of a catalog table existed as maps, then as vectors and then encoded, without a charge. Beside `system.queries` they were even built outside the planning threads. `ConstantCost` takes casts as linear, and the context that evaluates such constants reserved nothing. The number of grouping sets was limited, but their keys were not charged.
- **Fix.** `VirtualRowWriter` converts one row at a time, and each is charged to the statement's planning budget. Every context outside the pool has a `ConstantMemory` of 4 MB, and so have the operands of one scan together. Beyond it, estimates and pruning do without the constant, which the workers evaluate within the pool. The parser charges each key of each set before it expands them.
- **Cost.** A catalog table above an eighth of the coordinator's pool is error 54001. An argument of `current_setting`, `set_config` or a signal function that needs over 4 MB is error 54000. A catalog query that needs over 50 ms starts its planning again in the queue for long statements.
- **Test.** `regression/crashes/planning_exhausts_coordinator_heap.py`.
