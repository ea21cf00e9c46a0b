#!/usr/bin/env bash
# Runs the loads of journal/fleet-cost.md side by side on 32 cores.
# Usage: fleet-cost.sh BENCH RELEASED_BINARY PREVIOUS_BINARY BINARY
set -u
bench=$1 released=$2 previous=$3 binary=$4 seed=$RANDOM$RANDOM
output_directory=$(mktemp -d /dev/shm/fleet-cost.XXXXXX)
trap 'rm -rf "$output_directory"' EXIT

# run_load NAME INDEX BINARY FLAGS...
run_load() {
	local name=$1 first_core=$(($2 * 8)) port=$((13000 + $2 * 100)) node_binary=$3
	shift 3
	timeout 135 taskset -c "$((first_core + 4))-$((first_core + 7))" "$bench" --binary "$node_binary" --cluster-tls \
		--profile target --services 20000 --flows 40000 --pair-links=-1 --batch-links=-1 --seed "$seed" \
		--window 10s --bucket 25s --lookback 10s --no-align --max-p99 60s --encoder collector --hosts 480 --rate 200000 \
		--warmup 18s --duration 20s --node-cpus "$first_core-$((first_core + 3))" --base-port "$port" \
		--data-dir "$output_directory" "$@" >"$output_directory/$name.log" 2>&1
	echo "$name: exit $?," "$(grep -E '^(violations|peer network|server RSS|server CPU|bench:)' "$output_directory/$name.log" |
		sed -E 's/, [0-9]+ added.*|; cores.*//' | tr '\n' ';')"
}

run_load released-zstd 0 "$released" --compression zstd &
run_load zstd 1 "$binary" --compression zstd &
run_load previous-agents 2 "$previous" --agents &
run_load agents 3 "$binary" --agents &
wait
