#!/usr/bin/env bash
# Usage: store-cost.sh BINARY BENCH. Runs the verified loads of journal/store-cost.md side by side on 32 cores, and prints
# their profiles by stage. The measured time includes the first scrub.
binary=$1 bench=$2 port=10000 logs=$(mktemp -d) stages="$(dirname "$0")/replay/stages.py"
start_load() {
  local name=$1 cpus=$2
  shift 2
  port=$((port + 20))
  mkdir "$logs/$name"
  TMPDIR=/dev/shm taskset -c "$cpus" "$bench" --binary "$binary" --cluster-tls --window 5s --bucket 20s --lookback 5s \
    --no-align --max-p99 60s --encoder collector --agents --warmup 50s --duration 20s --base-port "$port" \
    --cpu-profiles "$logs/$name" "$@" >"$logs/$name/log" 2>&1 &
}
print_load() {
  echo "$1: $(grep -oE 'violations: [0-9]+|[0-9]+ MB peak|^[0-9]+ spans per server|error.{0,80}' "$logs/$1/log" | paste -sd' ')"
  python3 "$stages" "$2" stage "$logs/$1"/*.pprof
}
start_load default 0-9 --rate 400000 --hosts 1000 --flows 20000
start_load fleet 10-19 --rate 100000 --hosts 240 --profile target --flows 40000 --pair-links=-1 --batch-links=-1
start_load links 20-29 --rate 100000 --hosts 240 --profile target --flows 2000
start_load idle 30-31 --rate 100 --hosts 2 --flows 10
wait
print_load default 8e6
print_load fleet 2e6
print_load links 2e6
print_load idle 2e4
