#!/bin/bash
# Times the reads of one build on a machine with 32 cores.
# Usage: time_reads.sh fill|time FLOWDEDUP READS DIRECTORY [BASE_PORT]
# `fill` stores three buckets of 400,000 flows in DIRECTORY. `time` reads them on 9 cores, each request once on each of
# three nodes, and meanwhile runs 50 users on five nodes with 5 cores, 40,000 flows and 600,000 spans/s.
set -eu
mode=$1 flowdedup=$2 reads=$3 directory=$4 port=${5:-18000}

start_cluster() { # CPUS DATA_DIRECTORY BASE_PORT OPTIONS...
  rm -f "$2/cluster.json"
  taskset -c "$1" "$flowdedup" up --data-dir "$2" --base-port "$3" --memory-budget 8GiB "${@:4}" >"$2.log" 2>&1 &
  trap "kill $(jobs -p | xargs) 2>/dev/null; wait" EXIT
  until [ -f "$2/cluster.json" ]; do sleep 0.2; done
  "$flowdedup" status --wait --api "127.0.0.1:$(($3 + 2))" >/dev/null 2>&1
}

time_users() {
  local data=$directory/users endpoints
  rm -rf "$data"
  start_cluster 10-14 "$data" $((port + 100)) --nodes 5 --window 2s --bucket 5s --lookback 10s
  taskset -c 16-23 "$reads" --data-dir "$data" --buckets 2 --only none >/dev/null 2>&1
  endpoints=$(seq -s, -f 127.0.0.1:%g $((port + 100)) 4 $((port + 116)))
  taskset -c 16-23 "$flowdedup" gen --endpoint "$endpoints" --rate 600000 --flows 2000 --duration 26s --progress 0 2>&1 |
    grep -o "^acknowledged [0-9]*\|latency.*" &
  taskset -c 24-25 timeout 40 "$reads" --data-dir "$data" --buckets 2 --users 50 || true
}

time_large_store() {
  start_cluster 0-8 "$directory/large" "$port"
  sleep 20 # New leaders first index the shapes, for about 15 CPU-seconds.
  taskset -c 9 "$reads" --data-dir "$directory/large" --flows 400000 --buckets 3 --repeats 3 \
    --only '^flows, [pbt]|nearest|changes, last b|Grafana services|slow spans|absent value' | awk '{NF -= 1; $(NF - 2) = $(NF - 4) = ""} 1'
}

mkdir -p "$directory"
if [ "$mode" = fill ]; then
  start_cluster 0-31 "$directory/large" "$port" --window 1s --bucket 15s --lookback 5s
  "$reads" --data-dir "$directory/large" --flows 400000 --buckets 3 --only none
else
  time_users >"$directory/users.txt" 2>&1 &
  (time_large_store) || true
  wait
  tr -s ' ' <"$directory/users.txt"
fi
