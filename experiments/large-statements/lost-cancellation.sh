#!/usr/bin/env bash
# Cancels a query through a coordinator that is cut off from the query's, and prints how long that takes.
# Usage: as root, unshare --net lost-cancellation.sh SLUICE DATA_DIRECTORY STATE_DIRECTORY
set -euo pipefail
[ "$(ip -oneline link | grep -c UP)" = 0 ] || { echo "$0 needs a new network namespace" >&2; exit 1; }

# Each node has its own user id, by which a routing rule drops its packets.
ip link set lo up
ip rule add priority 100 lookup local
ip rule delete priority 0
trap 'kill -9 $(jobs -p)' EXIT
for index in 1 2 3; do
  install --directory --owner "700$index" "$3/$index"
  role=$([ "$index" = 3 ] && echo worker || echo coordinator)
  setpriv --reuid "700$index" "$1" node --role "$role" --data "$2" --state-directory "$3/$index" --memory 1GB --threads 2 \
    --pg-port "500$index" --http-port "600$index" --internal-port "700$index" --join 127.0.0.1:7001,127.0.0.1:7002 >"$3/$index.log" 2>&1 &
done
sleep 15

cd "$(dirname "$0")"
python3 -B - <<'PYTHON'
import subprocess
import time

from client import Client

victim, other = Client(5001), Client(5002)
process_id = victim.run_query("SELECT pg_backend_pid()")
victim.run_query("SET statement_timeout = '20s'")
for index in (1, 2):
    subprocess.run(f"ip rule add priority 1 uidrange 700{index}-700{index} dport 700{3 - index} blackhole".split(), check=True)
partition_start = time.monotonic()
for method in ("CancelRequest", "pg_cancel_backend") * 3:
    victim.send_query("SELECT max(md5(n::text)) FROM generate_series(1, 2000000000) n")
    time.sleep(2)
    start = time.monotonic()
    reply = victim.cancel_query(other.address) if method == "CancelRequest" else other.run_query(f"SELECT pg_cancel_backend({process_id})")
    answer = victim.read_answer()
    print(f"{method} {start - partition_start:.0f} s after the partition: {reply}, {answer} after {time.monotonic() - start:.2f} s")
PYTHON
