#!/usr/bin/env bash
# Usage: compare.sh BINARY BENCH REPLAY. Runs verified loads side by side on 32 cores, and then saturates one node.
binary=$1 bench=$2 replay=$3 port=10000 logs=$(mktemp -d)
start_load() {
  local name=$1 cpus=$2
  shift 2
  port=$((port + 20))
  taskset -c "$cpus" "$bench" --binary "$binary" --cluster-tls --window 4s --bucket 12s --lookback 4s --no-align --max-p99 60s \
    --hosts 2000 --encoder collector --flows 1000 --warmup 12s --duration 12s --base-port "$port" "$@" >"$logs/$name" 2>&1 &
}
start_load gzip32 0-6 --rate 300000 --compression gzip --batch-size 32
start_load gzip512 7-9 --rate 300000 --compression gzip --hosts 500
start_load gzip512-fast 10-16 --rate 1000000 --compression gzip
start_load http32 17-22 --rate 150000 --compression gzip --batch-size 32 --protocol http --isolate-hosts
start_load agents32 23-28 --rate 200000 --agents --batch-size 32
start_load json512 29-31 --rate 50000 --protocol json --hosts 100
wait
for log in "$logs"/*; do
  echo "$(basename "$log"): $(grep -oE 'violations: [0-9]+|[0-9.]+ spans/request|in that time: p50.*p99 [0-9.]+ ms|[0-9]+ MB peak|^[0-9]+ spans per server|error.{0,80}' "$log" | paste -sd' ')"
done
TMPDIR=/dev/shm "$(dirname "$0")/run.sh" "$binary" "$replay" 0-11/12-16/17-21/22-31 11000 --rate 13e6 --duration 7s --concurrency 3000 --connections 2000
