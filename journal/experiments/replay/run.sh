#!/usr/bin/env bash
# Usage: run.sh BINARY REPLAY CPUS_OF_NODE_0/OF_NODE_1/OF_NODE_2/OF_REPLAY BASE_PORT [replay flags]
# Starts three nodes in $TMPDIR, lets them idle, and sends all load to the first. $HOOK runs beside the load. $WINDOW is 2s by default.
binary=$1 replay=$2 port=$4
IFS=/ read -ra cpus <<<"$3"
shift 4
directory=$(mktemp -d)
for index in 0 1 2; do
  base=$((port + 4 * index))
  taskset -c "${cpus[index]}" "$binary" serve --id "n$index" --machine "m$index" --data-dir "$directory/$index" --pprof \
    --otlp-grpc "127.0.0.1:$base" --otlp-http "127.0.0.1:$((base + 1))" --api "127.0.0.1:$((base + 2))" --peer "127.0.0.1:$((base + 3))" \
    --seeds "127.0.0.1:$((port + 3)),127.0.0.1:$((port + 7)),127.0.0.1:$((port + 11))" --memory-budget 16GiB \
    --window "${WINDOW:-2s}" --lookback 2s --bucket 1h 2>"$directory/log$index" &
  pids+=($!)
done
trap 'kill -9 "${pids[@]}"; wait 2>/dev/null; rm -rf "$directory"' EXIT
sleep 1
"$binary" init --api "127.0.0.1:$((port + 2))" >/dev/null 2>&1
sleep 3
PIDS="${pids[*]}" LOGS=$directory bash -c "${HOOK:-}" &
taskset -c "${cpus[3]}" "$replay" --binary "$binary" --endpoint "127.0.0.1:$port" "$@"
for pid in "${pids[@]}"; do awk '{printf "%.1f CPU-s, ", ($14 + $15) / 100}' "/proc/$pid/stat"; done
echo
