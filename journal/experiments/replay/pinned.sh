#!/usr/bin/env bash
# Usage: pinned.sh BINARY BENCH VIEW. Runs two verified gzip loads on 32 cores, with each node on two cores of its own,
# and prints their profiles by stage, and the first also by a VIEW of stages.py.
binary=$1 bench=$2 view=$3 port=10000 logs=$(mktemp -d) stages="$(dirname "$0")/stages.py"
start_load() {
  local name=$1 first=$2
  shift 2
  port=$((port + 20))
  mkdir "$logs/$name"
  TMPDIR=/dev/shm taskset -c "$((first + 6))-$((first + 15))" "$bench" --binary "$binary" --cluster-tls --window 5s \
    --bucket 20s --lookback 4s --no-align --max-p99 60s --hosts 2000 --encoder collector --flows 20000 --warmup 16s \
    --duration 20s --base-port "$port" --compression gzip --cpu-profiles "$logs/$name" \
    --node-cpus "$first-$((first + 1))/$((first + 2))-$((first + 3))/$((first + 4))-$((first + 5))" "$@" >"$logs/$name/log" 2>&1 &
}
print_load() {
  echo "$1: $(grep -oE 'violations: [0-9]+|in that time: p50.*p99 [0-9.]+ ms|[0-9]+ MB peak|^[0-9]+ spans per server|error.{0,80}' "$logs/$1/log" | paste -sd' ')"
  python3 "$stages" "$2" stage "$logs/$1"/*.pprof
}
start_load gzip512 0 --rate 600000
start_load gzip32 16 --rate 300000 --batch-size 32
wait
print_load gzip512 12e6
print_load gzip32 6e6
python3 "$stages" 12e6 "$view" "$logs"/gzip512/*.pprof | cut -c1-1100
