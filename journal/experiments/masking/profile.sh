#!/usr/bin/env bash
# Usage: profile.sh BINARY BASE_PORT [GEN_FLAG...]
# Prints the share of masking in the CPU profile of each of three nodes under a generated load.
set -euo pipefail
binary=$1 port=$2
shift 2
directory=$(mktemp -d)
"$binary" up --data-dir "$directory" --base-port "$port" --window 5s --bucket 40s --lookback 5s --pprof >/dev/null &
trap 'kill $(jobs -p); wait; rm -r "$directory"' EXIT
until [[ -e $directory/cluster.json ]]; do sleep 0.2; done
"$binary" config set --api "127.0.0.1:$((port + 2))" --mask card-numbers >/dev/null
"$binary" gen --endpoint "127.0.0.1:$port,127.0.0.1:$((port + 4)),127.0.0.1:$((port + 8))" "$@" >/dev/null 2>&1 &
sleep 20
curl -sZ "http://127.0.0.1:{$((port + 2)),$((port + 6)),$((port + 10))}/debug/pprof/profile?seconds=20" -o "$directory/#1.pprof" 2>/dev/null
go tool pprof -top -focus 'otlp/mask\.|maskRequest' "$binary" "$directory"/*.pprof 2>/dev/null | sed -n '4,16p'
for offset in 2 6 10; do curl -s "http://127.0.0.1:$((port + offset))/metrics"; done |
	awk '/^flowdedup_ingest_masked_values_total/ { count += $NF } END { print count + 0, "values masked" }'
