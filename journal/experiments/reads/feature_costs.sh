#!/usr/bin/env bash
# Usage: feature_costs.sh BINARY BENCH. Runs one verified load four times side by side on 32 cores: twice plain, with an
# archive in a directory, and with ten keep rules.
binary=$1 bench=$2 port=10000 logs=$(mktemp -d) archive=$(mktemp -d -p /dev/shm)
mapfile -t rules <"$(dirname "$0")/../keep/rules.txt"
mapfile -t cpu_lists < <(shuf -e 0-7 8-15 16-23 24-31)
start_load() {
  local name=$1 cpus=${cpu_lists[$((port % 80 / 20))]}
  shift
  port=$((port + 20))
  TMPDIR=/dev/shm taskset -c "$cpus" "$bench" --binary "$binary" --cluster-tls --window 5s --bucket 20s --lookback 4s \
    --no-align --max-p99 60s --hosts 2000 --encoder collector --flows 10000 --warmup 26s --duration 20s --agents \
    --rate 1000000 --pair-links 0.01 --base-port "$port" "$@" >"$logs/$name" 2>&1 &
}
start_load plain1
start_load archive "--serve-flag=--archive-url=file://$archive"
start_load rules "${rules[@]/#/--keep=}"
start_load plain2
wait
for log in "$logs"/*; do
  echo "$(basename "$log"): $(grep -oE 'violations: [0-9]+|^[0-9]+ spans per server|error.{0,80}' "$log" | paste -sd' ')"
done
du -sh "$archive"
rm -r "$archive"
