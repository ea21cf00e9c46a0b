#!/usr/bin/env bash
# Applies each fault to nine nodes at 70% of their capacity, and offers a further cluster three times its capacity. The
# runs are side by side, on 32 cores. Four agents of each run are processes, each behind a default SDK at 1,000 spans/s.
# Usage: agent-faults.sh DIRECTORY [CAPACITY]
# DIRECTORY has the binaries flowdedup, failover and sdk. Without CAPACITY, in spans/s, it prints that of a closed loop.
set -uo pipefail
binaries=$1 logs=$(mktemp -d)
trap 'rm -r "$logs"' EXIT

# run_cluster INDEX GENERATOR_CPUS FLAG... gives the nodes three cores.
run_cluster() {
  taskset -c "$2" "$binaries/failover" --binary "$binaries/flowdedup" --node-cpus "$((5 * $1))-$((5 * $1 + 2))" \
    --base-port $((14000 + 100 * $1)) --cpu-limit 0.2 --hosts 300 --flows 500 "${@:3}" 2>&1
}

# run_sdk INDEX PORT CPUS
run_sdk() {
  taskset -c "$3" "$binaries/flowdedup" agent --endpoint "127.0.0.1:$((14000 + 100 * $1))" --zone a --log-level error \
    --otlp-grpc "127.0.0.1:$2" --otlp-http '' &
  sleep 10
  taskset -c "$3" "$binaries/sdk" --endpoint "127.0.0.1:$2" --duration 40s
  kill $!
}

# run_fault INDEX NAME FLAG...
run_fault() {
  local cpus=$((5 * $1 + 3))-$((5 * $1 + 4)) offset
  for offset in 50 51 52 53; do run_sdk "$1" $((14000 + 100 * $1 + offset)) $cpus >>"$logs/sdk-$1" 2>&1 & done
  run_cluster "$1" $cpus --rate $((capacity * 7 / 10)) --fault-start 25s --duration 50s --other-clients "${@:3}" >"$logs/$1"
  local exit_code=$?
  wait
  echo "$2: exit $exit_code; $(sed -n 's/^from the fault on: //p' "$logs/$1"); SDKs:" \
    "$(awk '/ dropped, / { dropped += $3; printf "%s ", $NF } END { print dropped " dropped" }' "$logs/sdk-$1")"
  if ((exit_code != 0)); then tail -n 3 "$logs/$1" | cut -c -200; fi
}

print_throughput() { awk '$3 == "spans," && $1 + 0 > 20 && $1 + 0 <= 45 { sum += $2 } END { printf "%d\n", sum / 25 }' "$1"; }

if (($# == 1)); then
  for index in 0 2 4; do
    run_cluster $index $((5 * index + 3))-$((5 * index + 7)) --rate 1500000 --concurrency 100 --duration 45s --no-verify \
      >"$logs/$index" &
  done
  wait
  for index in 0 2 4; do print_throughput "$logs/$index"; done | sort -n | sed -n 2p
  exit
fi
capacity=$2
run_fault 0 killed --fault kill &
run_fault 1 paused --fault pause &
run_fault 2 slowed --fault slow &
run_fault 3 restarted --fault restart --targets 0,1,2,3,4,5,6,7,8 --restart-pause 0s &
run_cluster 4 23-31 --rate $((3 * capacity)) --duration 50s --retry-timeout 1ms --no-verify >"$logs/overload"
wait
echo "three times $capacity: $(print_throughput "$logs/overload") spans/s; $(sed -n 's/^from the fault on: //p' "$logs/overload")"
