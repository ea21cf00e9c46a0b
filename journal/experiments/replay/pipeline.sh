#!/usr/bin/env bash
# Usage: pipeline.sh BINARY BENCH CAPTURE_DIRECTORY. Runs five verified loads side by side on 32 cores. Only the last
# writes to a disk.
binary=$1 bench=$2 captures=$3 port=10000 logs=$(mktemp -d)
start_load() {
  local name=$1 cpus=$2
  shift 2
  port=$((port + 20))
  TMPDIR=/dev/shm taskset -c "$cpus" "$bench" --binary "$binary" --cluster-tls --lookback 4s --no-align --max-p99 60s \
    --hosts 500 --encoder collector --warmup 20s --duration 15s --base-port "$port" "$@" >"$logs/$name" 2>&1 &
}
start_load window2 0-4 --window 2s --bucket 10s --flows 2000 --rate 100000 --compression gzip --batch-size 32
start_load window5 5-11 --window 5s --bucket 10s --flows 2000 --rate 600000 --agents
start_load window8 12-19 --window 8s --bucket 20s --flows 2000 --rate 900000 --agents
start_load loops 20-25 --window 8s --bucket 20s --flows 500 --rate 600000 --profile loops
start_load capture 26-31 --window 6s --bucket 20s --rate 400000 --agents --data-dir "$logs" --profile capture \
  --capture "$captures/astronomy-oteltraces.zst,$captures/elastic-otel-demo.jsonl"
wait
for log in "$logs"/*; do
  echo "$(basename "$log"): $(grep -oE 'violations: [0-9]+|time: p50.*p99 [0-9.]+ ms|[0-9]+ MB peak|(writes|network): [1-9][0-9]*|^[0-9]+ spans per s|error.{0,80}' "$log" | paste -sd' ')"
done
