#!/usr/bin/env bash
# Loads nine nodes with 0.2 cores each through 300 agents. It needs five otherwise idle cores.
# Usage: agent-faults.sh DIRECTORY capacity | overload CAPACITY | FAULT CAPACITY
# DIRECTORY has the binaries flowdedup, failover and sdk.
#   capacity  prints the spans/s of a closed loop, after its first 30 s.
#   overload  offers three times CAPACITY.
# A FAULT happens at 70% of CAPACITY, with four further agents as processes, each behind a default SDK at 1,000 spans/s:
#   kill, pause, slow, cut     applies to one node. cut requires root and nft.
#   readyz, rolloutz, status   restarts each node as soon as the previous one passes that probe, or `status --wait`.
# The result states the longest stall of the benchmark itself. One of over 0.1 s also stops the nodes, and adds to any overload.
set -uo pipefail
binaries=$1 mode=$2 capacity=${3:-} base_port=14000
if [[ $mode == cut && -z ${HAS_PRIVATE_NETWORK:-} ]]; then
  HAS_PRIVATE_NETWORK=1 exec unshare --net bash -c 'ip link set lo up && exec bash "$@"' bash "$0" "$@"
fi
logs=$(mktemp -d)
trap 'rm -r "$logs"' EXIT

# run_cluster FLAG... copies the table to the standard error.
run_cluster() {
  "$binaries/failover" --binary "$binaries/flowdedup" --node-cpus "$(awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status)" \
    --base-port $base_port --cpu-limit 0.2 --hosts 300 --flows 500 "$@" 2>&1 | tee "$logs/cluster" >&2
}

# run_sdk PORT SECONDS ends 5 s before a load of SECONDS.
run_sdk() {
  "$binaries/flowdedup" agent --endpoint "127.0.0.1:$base_port" --zone a --log-level error \
    --otlp-grpc "127.0.0.1:$1" --otlp-http '' &
  sleep 10
  "$binaries/sdk" --endpoint "127.0.0.1:$1" --duration "$(($2 - 15))s"
  kill $!
}

# print_throughput FROM TO takes seconds.
print_throughput() {
  awk -v from="$1" -v to="$2" '$3 == "spans," && $1 + 0 > from && $1 + 0 <= to { sum += $2 }
    END { printf "%d\n", sum / (to - from) }' "$logs/cluster"
}

# print_utilization prints the nodes' mean use of their CPU limits in the 10 s before the fault.
print_utilization() {
  awk '$3 == "spans," && $1 + 0 > 14 && $1 + 0 <= 24' "$logs/cluster" | grep -oE '[0-9]+%' |
    awk '{ sum += $1 } END { printf "%d%%", sum / NR }'
}

print_totals() { sed -n 's/^from the fault on: //p' "$logs/cluster"; }

# run_fault SECONDS FLAG...
run_fault() {
  local offset
  for offset in 50 51 52 53; do run_sdk $((base_port + offset)) "$1" >>"$logs/sdk" 2>&1 & done
  run_cluster --rate $((capacity * 7 / 10)) --fault-start 25s --duration "$1s" --other-clients "${@:2}"
  local exit_code=$?
  wait
  echo "$mode at $(print_utilization) CPU: exit $exit_code; $(print_totals); SDKs:" \
    "$(awk '/ dropped, / { dropped += $3; printf "%s ", $NF } END { print dropped " dropped" }' "$logs/sdk")"
  return $exit_code
}

# run_rollout SECONDS fails if the restarts take longer.
run_rollout() { run_fault "$1" --fault restart --targets 0,1,2,3,4,5,6,7,8 --restart-pause 0s --wait-for "$mode"; }

case $mode in
capacity)
  run_cluster --rate 2500000 --concurrency 300 --duration 60s --no-verify
  print_throughput 30 60
  ;;
overload)
  run_cluster --rate $((3 * capacity)) --duration 50s --retry-timeout 1ms --max-queued-spans 60000000 --no-verify
  echo "$(print_throughput 20 50) of $((3 * capacity)) spans/s; $(print_totals); $(grep '^dropped' "$logs/cluster")"
  ;;
kill | pause | slow | cut) run_fault 55 --fault "$mode" ;;
readyz) run_rollout 55 ;;
rolloutz | status) run_rollout 160 ;;
*)
  echo "unknown mode $mode" >&2
  exit 2
  ;;
esac
