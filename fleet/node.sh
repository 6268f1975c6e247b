#!/usr/bin/env bash
# One step of a run on many machines, for this machine. docs/benchmarks.md has the variables and the order of steps.
set -euo pipefail
script_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
. "$FLEET_RELEASE/bin/find-jdk.sh"
export PYTHONDONTWRITEBYTECODE=1
port=${FLEET_PORT:-7000}
coordinator_port=${FLEET_COORDINATOR_PORT:-7000}
listen_address=${FLEET_LISTEN_ADDRESS:-0.0.0.0}
bucket_url=http://127.0.0.1:$port/data
mkdir -p "$FLEET_STATE" "$FLEET_OUTPUT"

# run_program CLASS HEAP_SIZE ARGUMENT... replaces the calling shell, so that $! is the program.
run_program() {
  exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -XX:+UseSerialGC "-Xmx$2" -cp "$FLEET_RELEASE/bench/*" "io.sluice.bench.fleet.$1" "${@:3}"
}

run_generator() { run_program GeneratorMain 256m "$script_directory/tables.sql" "127.0.0.1:$port" "$FLEET_SEED" "$FLEET_ROW_COUNT" "$@"; }

# Runs subcommand $1 of the benchmark against all coordinators.
run_bench() {
  local host urls=()
  for host in $FLEET_COORDINATORS; do urls+=(--url "jdbc:postgresql://$host:$((coordinator_port + 1))/sluice"); done
  "$FLEET_RELEASE/bin/sluice" bench "$1" "${urls[@]}" --security-directory "$FLEET_SECRETS" --workload "${FLEET_WORKLOAD:-$script_directory/workload}" "${@:2}"
}

# Samples this machine as role $1 until the end of the run.
start_sampler() {
  if [[ ! -e $FLEET_OUTPUT/$1.jsonl ]]; then
    python3 "$script_directory/sample_node.py" "$FLEET_STATE/node.pid" "https://localhost:$((port + 2))" "$FLEET_SECRETS" >"$FLEET_OUTPUT/$1.jsonl" 2>&1 &
    echo $! >"$FLEET_STATE/sampler.pid"
  fi
}

case $1 in
  store)
    run_program StoreMain 2g "$listen_address" "$port" server "${FLEET_OBJECTS:-$FLEET_STATE/objects}" >>"$FLEET_OUTPUT/store.log" 2>&1 &
    echo $! >"$FLEET_STATE/node.pid"
    start_sampler store
    ;;
  gateway)
    read -ra servers <<<"$FLEET_STORES"
    run_program StoreMain 1g 127.0.0.1 "$port" gateway "${FLEET_STORE_DELAY_MILLIS:-20}" "${servers[@]}" >>"$FLEET_OUTPUT/gateway.log" 2>&1 &
    echo $! >"$FLEET_STATE/gateway.pid"
    curl --silent --fail --output /dev/null --retry 60 --retry-delay 1 --retry-all-errors "$bucket_url?max-keys=1"
    ;;
  generate) run_generator share "${@:2}" ;;
  arrivals) run_generator arrivals "${@:2}" ;;
  start)
    AWS_ACCESS_KEY_ID=fleet AWS_SECRET_ACCESS_KEY=fleet AWS_EC2_METADATA_DISABLED=true \
      "$FLEET_RELEASE/bin/sluice" node --role "$2" --node-id "$FLEET_HOST-$port" --state-directory "$FLEET_STATE/node" --security-directory "$FLEET_SECRETS" \
      --data s3://data/ --s3-endpoint "http://127.0.0.1:$port" --s3-public-buckets data --listen-address "$listen_address" --advertise-address "$FLEET_HOST" \
      --pg-port $((port + 1)) --http-port $((port + 2)) --internal-port $((port + 3)) --query-log \
      --join "$(for host in $FLEET_COORDINATORS; do echo "$host:$((coordinator_port + 3))"; done | paste -sd,)" "${@:3}" >>"$FLEET_OUTPUT/node.log" 2>&1 &
    echo $! >"$FLEET_STATE/node.pid"
    start_sampler "$2"
    ;;
  signal) kill "-$2" "$(cat "$FLEET_STATE/node.pid")" ;;
  query) "$FLEET_RELEASE/bin/sluice" query --security-directory "$FLEET_SECRETS" --http-port $((port + 2)) "${@:2}" ;;
  load)
    mkdir -p "$FLEET_STATE/bindings"
    run_bench run --data "$FLEET_STATE/bindings" --no-check --record-share 0 --seed "$((FLEET_SEED + RANDOM))" --warmup "$3" --duration "$4" \
      --summary-file "$FLEET_OUTPUT/$2.json" "${@:5}" >"$FLEET_OUTPUT/$2.txt" 2>&1 &
    start_time=$(($(date +%s) + $3 + 3))
    echo "$2 $start_time $((start_time + $4))" >>"$FLEET_OUTPUT/phases.txt"
    wait $! || true
    tail -n 30 "$FLEET_OUTPUT/$2.txt"
    ;;
  verify)
    python3 "$script_directory/download_tenant.py" "$bucket_url" "$2" "$FLEET_STATE/tenant"
    run_bench verify --data "$FLEET_STATE/tenant" --binding "tenant_id=$2" --duckdb-parquet --bindings 2 \
      --query "$(cd "$script_directory/workload/queries" && grep -l 'class: light' ./*.sql | xargs basename -s .sql | paste -sd,)" "${@:3}"
    ;;
  collect) python3 "$script_directory/compact_query_log.py" "$FLEET_STATE"/node/queries*.jsonl* | gzip >"$FLEET_OUTPUT/queries.tsv.gz" ;;
  *) echo "unknown step: $1" >&2; exit 2 ;;
esac
