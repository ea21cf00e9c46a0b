#!/usr/bin/env bash
# Loads nine nodes with 0.2 cores each through 300 agents. It needs 32 cores.
# Usage: agent-faults.sh DIRECTORY capacity | faults CAPACITY | rollout CAPACITY | overload CAPACITY
# DIRECTORY has the binaries flowdedup, failover and sdk.
#   capacity  prints the spans/s of a closed loop, after its first 40 s.
#   faults    applies four faults side by side, at 70% of CAPACITY. Each run has four further agents as processes, each
#             behind a default SDK at 1,000 spans/s.
#   rollout   is the same with two rolling restarts that wait for the status after each node, on cores 16 to 31.
#   overload  offers three times CAPACITY.
set -uo pipefail
binaries=$1 mode=$2 capacity=${3:-} logs=$(mktemp -d)
trap 'rm -r "$logs"' EXIT

# run_cluster INDEX GENERATOR_CPUS FLAG... gives the nodes three cores.
run_cluster() {
  taskset -c "$2" "$binaries/failover" --binary "$binaries/flowdedup" --node-cpus "$((8 * $1))-$((8 * $1 + 2))" \
    --base-port $((14000 + 100 * $1)) --cpu-limit 0.2 --hosts 300 --flows 500 "${@:3}" >"$logs/$1" 2>&1
}

# run_sdk INDEX PORT CPUS
run_sdk() {
  taskset -c "$3" "$binaries/flowdedup" agent --endpoint "127.0.0.1:$((14000 + 100 * $1))" --zone a --log-level error \
    --otlp-grpc "127.0.0.1:$2" --otlp-http '' &
  sleep 10
  taskset -c "$3" "$binaries/sdk" --endpoint "127.0.0.1:$2" --duration 45s
  kill $!
}

# print_throughput INDEX FROM TO takes seconds.
print_throughput() {
  awk -v from="$2" -v to="$3" '$3 == "spans," && $1 + 0 > from && $1 + 0 <= to { sum += $2 }
    END { printf "%d\n", sum / (to - from) }' "$logs/$1"
}

# print_utilization INDEX prints the nodes' mean use of their CPU limits in the 8 s before the fault.
print_utilization() {
  awk '$3 == "spans," && $1 + 0 > 16 && $1 + 0 <= 24' "$logs/$1" | grep -oE '[0-9]+%' |
    awk '{ sum += $1 } END { printf "%d%%", sum / NR }'
}

print_totals() { sed -n 's/^from the fault on: //p' "$logs/$1"; }

# run_fault INDEX NAME FLAG...
run_fault() {
  local cpus=$((8 * $1 + 3))-$((8 * $1 + 7)) offset
  for offset in 50 51 52 53; do run_sdk "$1" $((14000 + 100 * $1 + offset)) $cpus >>"$logs/sdk-$1" 2>&1 & done
  run_cluster "$1" $cpus --rate $((capacity * 7 / 10)) --fault-start 25s --duration 55s --other-clients "${@:3}"
  local exit_code=$?
  wait
  echo "$2 at $(print_utilization "$1") CPU: exit $exit_code; $(print_totals "$1"); SDKs:" \
    "$(awk '/ dropped, / { dropped += $3; printf "%s ", $NF } END { print dropped " dropped" }' "$logs/sdk-$1")"
}

case $mode in
capacity)
  for index in 0 1 2; do
    run_cluster $index $((8 * index + 3))-$((8 * index + 7)) --rate 2500000 --concurrency 300 --duration 70s --no-verify &
  done
  wait
  for index in 0 1 2; do print_throughput $index 40 70; done | sort -n | sed -n 2p
  ;;
faults)
  run_fault 0 killed --fault kill &
  run_fault 1 paused --fault pause &
  run_fault 2 slowed --fault slow &
  run_fault 3 restarted --fault restart --targets 0,1,2,3,4,5,6,7,8 --restart-pause 0s &
  wait
  ;;
rollout)
  for index in 2 3; do
    run_fault $index "rolled out" --fault restart --targets 0,1,2,3,4,5,6,7,8 --restart-pause 0s --wait-for-status \
      --duration 90s &
  done
  wait
  echo "the last restarts began after" $(grep -h -B3 '^restart node-8' "$logs"/[23] | awk '$3 == "spans," { print $1 }')
  ;;
overload)
  run_cluster 0 3-31 --rate $((3 * capacity)) --duration 50s --retry-timeout 1ms --max-queued-spans 60000000 --no-verify
  echo "$(print_throughput 0 20 50) of $((3 * capacity)) spans/s; $(print_totals 0); $(grep '^dropped' "$logs/0")"
  ;;
esac
