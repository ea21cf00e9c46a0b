#!/usr/bin/env bash
# Measures the CPU time and the RSS of agents with TLS and masking. The binaries of a load run at the same time.
# Usage: agent-cost.sh idle|saturated CAPTURE,... BINARY... (The last binary is also the nodes and the generator.)
set -euo pipefail
mode=$1 captures=$2
shift 2
server=${!#} port=${BASE_PORT:-25100} directory=$(mktemp -d) pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -r "$directory"' EXIT
node=127.0.0.1:$port

"$server" credentials create "$directory/credentials" --hosts 127.0.0.1 >/dev/null
seeds=127.0.0.1:$((port + 3)),127.0.0.1:$((port + 7)),127.0.0.1:$((port + 11))
for first in $port $((port + 4)) $((port + 8)); do
  "$server" serve --id "node-$first" --data-dir "$directory/$first" --credentials "$directory/credentials/node" \
    --otlp-grpc "127.0.0.1:$first" --otlp-http "127.0.0.1:$((first + 1))" --api "127.0.0.1:$((first + 2))" \
    --peer "127.0.0.1:$((first + 3))" --seeds "$seeds" --machine "$first" --window 2s --lookback 2s \
    --memory-budget 4GiB --log-level error &
  pids+=($!)
done
"$server" init --api "127.0.0.1:$((port + 2))" --credentials "$directory/credentials/admin" >/dev/null
port=$((port + 8))

# get_nanoseconds PID prints the CPU time of a process.
get_nanoseconds() { cat /proc/"$1"/task/*/schedstat | awk '{ sum += $1 } END { printf "%.0f", sum }'; }
get_span_count() { curl -s "127.0.0.1:$1/metrics" | awk '/^flowdedup_agent_spans_accepted_total/ { printf "%.0f", $2 }'; }

# measure_agent NAME BINARY PORT SECONDS GEN_FLAG...
measure_agent() {
  local name=$1 binary=$2 port=$3 seconds=$4 agent generator time spans
  shift 4
  "$binary" agent --endpoint "$node" --credentials "$directory/credentials/ingest" --otlp-grpc "127.0.0.1:$port" \
    --otlp-http "127.0.0.1:$((port + 1))" --log-level error &
  agent=$!
  sleep 3
  "$server" gen --endpoint "127.0.0.1:$port" --encoder go --seed 1 --progress 0 "$@" >/dev/null 2>&1 &
  generator=$!
  sleep "$((seconds / 2))"
  time=$(get_nanoseconds $agent) spans=$(get_span_count $((port + 1)))
  if [[ -n ${PROFILE:-} ]]; then perf record -q -g -o "$PROFILE/$name-${binary##*/}" -p $agent -- sleep "$seconds"; else sleep "$seconds"; fi
  time=$(($(get_nanoseconds $agent) - time)) spans=$(($(get_span_count $((port + 1))) - spans))
  echo "$name ${binary##*/}: $((time / spans)) ns/span, $((spans / seconds)) spans/s," \
    "$(awk '/^(VmRSS|RssAnon)/ { printf "%s %d MB ", $1, $2 / 1000 }' /proc/$agent/status)"
  kill $generator $agent
  wait
}

measurements=()
start_load() {
  local name=$1 seconds=$2 binary
  shift 2
  for binary in "${binaries[@]}"; do
    port=$((port + 4))
    measure_agent "$name" "$binary" $port "$seconds" "$@" &
    measurements+=($!)
  done
}

binaries=("$@")
generated=(--services 4 --flows 200) captured=(--profile capture --capture "$captures")
if [[ $mode == idle ]]; then
  start_load generated-512 30 --hosts 1 --rate 670 "${generated[@]}"
  start_load captured-512 30 --hosts 1 --rate 670 "${captured[@]}"
  start_load generated-32 30 --hosts 1 --rate 670 --batch-size 32 "${generated[@]}"
  start_load captured-32 30 --hosts 1 --rate 670 --batch-size 32 "${captured[@]}"
else
  start_load generated 8 --hosts 8 --rate 5000000 --concurrency 64 "${generated[@]}"
  wait "${measurements[@]}"
  measurements=()
  start_load captured 8 --hosts 8 --rate 5000000 --concurrency 64 "${captured[@]}"
fi
wait "${measurements[@]}"
