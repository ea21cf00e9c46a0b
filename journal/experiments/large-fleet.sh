#!/usr/bin/env bash
# Runs the loads of journal/shared-templates.md side by side on 32 cores.
# Usage: large-fleet.sh BENCH RELEASED_BINARY BINARY CAPTURE_DIRECTORY
set -u
bench=$1 released=$2 binary=$3 captures=$4
output_directory=$(mktemp -d /dev/shm/large-fleet.XXXXXX)
trap 'rm -rf "$output_directory"' EXIT
fleet=(--profile target --services 20000 --flows 40000 --pair-links=-1 --batch-links=-1)
captured=(--profile capture --capture "$captures/astronomy-oteltraces.zst,$captures/elastic-otel-demo.jsonl")

# run_load NAME INDEX BINARY FLAGS...
run_load() {
	local name=$1 first_core=$(($2 * 7)) port=$((13000 + $2 * 100)) node_binary=$3
	shift 3
	timeout 100 taskset -c "$((first_core + 3))-$((first_core + 6))" "$bench" --binary "$node_binary" --cluster-tls \
		--window 5s --bucket 20s --lookback 5s --no-align --max-p99 60s --encoder collector --hosts 1200 --rate 250000 \
		--warmup 20s --duration 14s --node-cpus "$first_core-$((first_core + 2))" --base-port "$port" \
		--data-dir "$output_directory" "$@" >"$output_directory/$name.log" 2>&1
	echo "$name: exit $?," "$(grep -E '^(violations|peer network|server RSS)|per server CPU' "$output_directory/$name.log" |
		sed -E 's/, [0-9]+ added.*//' | tr '\n' ';')"
}

run_load released-zstd 0 "$released" "${fleet[@]}" --compression zstd &
run_load zstd 1 "$binary" "${fleet[@]}" --compression zstd &
run_load agents 2 "$binary" "${fleet[@]}" --agents &
run_load captured-agents 3 "$binary" "${captured[@]}" --agents --hosts 200 &
wait
