#!/usr/bin/env bash
# Prints the nanoseconds for each row of every expression in expressions.sql, slowest first.
# The node on port $1 serves workloads/families. Each figure is the best of five projections.
set -euo pipefail

row_count=100000
while read -r expression; do
  for _ in 1 2 3 4 5; do
    echo "EXPLAIN ANALYZE SELECT count($expression) FROM samples WHERE id < $row_count;"
  done | PGOPTIONS='-c sluice.partition_count=1 -c sluice.reuse_partial_results=off' psql -h 127.0.0.1 -p "$1" -d sluice -At 2>/dev/null |
    sed -n 's/^ *Project.* cpu=\([0-9.]*\) ms.*/\1/p' | sort -n |
    EXPRESSION=$expression awk -v row_count=$row_count 'NR == 1 { printf "%6.0f  %s\n", $1 * 1e6 / row_count, ENVIRON["EXPRESSION"] }'
done <"$(dirname "$0")/expressions.sql" | sort -rn
