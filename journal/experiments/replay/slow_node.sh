#!/usr/bin/env bash
# Usage: slow_node.sh BINARY BENCH. Runs three verified loads through agents on 32 cores. The first node is undisturbed,
# is stopped for 40 of every 120 ms, or shares its core with a busy loop of half its weight.
binary=$1 bench=$2 port=10000 logs=$(mktemp -d)
run_load() {
  local name=$1 first=$2 port=$3
  TMPDIR=/dev/shm taskset -c "$((first + 3))-$((first + 9))" "$bench" --binary "$binary" --cluster-tls --window 5s --bucket 10s \
    --lookback 4s --no-align --max-p99 60s --hosts 500 --encoder collector --flows 2000 --warmup 10s --duration 15s --agents \
    --rate 750000 --base-port "$port" --node-cpus "$first/$((first + 1))/$((first + 2))" >"$logs/$name" 2>&1 &
  local bench_pid=$! end=$((SECONDS + 29))
  sleep 4
  local node_pid
  node_pid=$(pgrep -P "$bench_pid" | head -1)
  [[ $name == shared ]] && timeout 25 nice -n 3 taskset -c "$first" sh -c 'while :; do :; done'
  while [[ $name == stopped ]] && ((SECONDS < end)); do
    kill -STOP "$node_pid" && sleep 0.04 && kill -CONT "$node_pid" && sleep 0.08
  done
  wait
}
run_load plain 0 10020 &
run_load stopped 10 10040 &
run_load shared 20 10060 &
wait
for log in "$logs"/*; do
  echo "$(basename "$log"): $(grep -oE 'violations: [0-9]+|time: p50.*p99 [0-9.]+ ms|[0-9]+ MB peak|^[0-9]+ spans per s|error.{0,80}' "$log" | paste -sd' ')"
done
