#!/usr/bin/env bash
# Usage: side_by_side.sh BENCH "BENCH FLAGS" BINARY... Runs one verified load for each of up to four binaries at once,
# each on eight cores.
bench=$1 logs=$(mktemp -d) index=0
read -ra flags <<<"$2"
for binary in "${@:3}"; do
  TMPDIR=/dev/shm taskset -c "$((8 * index))-$((8 * index + 7))" "$bench" --binary "$binary" --cluster-tls --window 5s \
    --bucket 10s --lookback 4s --no-align --max-p99 60s --hosts 2000 --encoder collector --flows 10000 --warmup 18s \
    --duration 20s --base-port $((10020 + 20 * index)) "${flags[@]}" >"$logs/$(basename "$binary")" 2>&1 &
  index=$((index + 1))
done
wait
for log in "$logs"/*; do
  echo "$(basename "$log"): $(grep -oP 'violations: \K[0-9]+|in that time: .*p99 \K[0-9.]+ ms|[0-9]+ MB(?= peak)|^[0-9]+(?= spans per server)|error.{0,80}' "$log" | paste -sd' ')"
done
