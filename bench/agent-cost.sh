#!/usr/bin/env bash
# Measures the CPU time, the RSS and the sent bytes of agents with TLS and masking. All subjects of a load run at the same time.
# Usage: agent-cost.sh idle|sdk|saturated CAPTURE,... SUBJECT...
# A subject is a flowdedup binary, or a Collector whose name starts with otelcol. That gets collector/agent.yaml, from release 43a59d3.
# The last subject is also the nodes and the generator. With PROFILE=DIRECTORY, perf records each subject.
# The mode sdk needs SDK=FILE, a build of bench/sdk.
set -euo pipefail
mode=$1 captures=$2
shift 2
subjects=("$@") server=${!#} port=${BASE_PORT:-25100} directory=$(mktemp -d) pids=() measurements=()
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -r "$directory"' EXIT
node=127.0.0.1:$port credentials=$directory/credentials

start_cluster() {
  local seeds=127.0.0.1:$((port + 3)),127.0.0.1:$((port + 7)),127.0.0.1:$((port + 11)) first
  "$server" credentials create "$credentials" --hosts 127.0.0.1 >/dev/null
  for first in $port $((port + 4)) $((port + 8)); do
    "$server" serve --id "node-$first" --data-dir "$directory/$first" --credentials "$credentials/node" \
      --otlp-grpc "127.0.0.1:$first" --otlp-http "127.0.0.1:$((first + 1))" --api "127.0.0.1:$((first + 2))" \
      --peer "127.0.0.1:$((first + 3))" --seeds "$seeds" --machine "$first" --window 8s --lookback 2s \
      --memory-budget 4GiB --log-level error &
    pids+=($!)
  done
  "$server" init --api "127.0.0.1:$((port + 2))" --credentials "$credentials/admin" >/dev/null
  port=$((port + 8))
}

# run_subject BINARY PORT replaces the shell. OTLP/HTTP is at PORT + 1, and the metrics are there or at PORT + 2.
run_subject() {
  if [[ ${1##*/} != otelcol* ]]; then
    exec "$1" agent --endpoint "$node" --credentials "$credentials/ingest" --otlp-grpc "127.0.0.1:$2" \
      --otlp-http "127.0.0.1:$(($2 + 1))" --log-level error
  fi
  local reader="{pull: {exporter: {prometheus: {host: 127.0.0.1, port: $(($2 + 2))}}}}"
  FLOWDEDUP_ENDPOINT=$node FLOWDEDUP_CREDENTIALS=$credentials/ingest QUEUE_DIRECTORY=$directory/queue-$2 \
    OTLP_GRPC_ADDRESS=127.0.0.1:$2 OTLP_HTTP_ADDRESS=127.0.0.1:$(($2 + 1)) exec "$1" \
    --config "$(dirname "$0")/collector/agent.yaml" \
    --config "yaml:service::telemetry: {logs: {level: error}, metrics: {readers: [$reader]}}"
}

# print_counters PID PORT prints the CPU time in ns, and the spans that the cluster has acknowledged.
print_counters() {
  cat /proc/"$1"/task/*/schedstat | awk '{ sum += $1 } END { printf "%.0f ", sum }'
  { curl -s "127.0.0.1:$(($2 + 1))/metrics" "127.0.0.1:$(($2 + 2))/metrics" || true; } |
    awk '/^(flowdedup_agent_spans_accepted|otelcol_exporter_sent_spans)/ { sum += $NF } END { printf "%.0f\n", sum }'
}

# count_sent_bytes PID SECONDS waits for that time. It samples each second, since an agent can change its node.
count_sent_bytes() {
  local second
  for ((second = 0; second <= $2; second++)); do
    sleep $((second > 0))
    ss -HtinpO "( dport >= :${node##*:} and dport <= :$((${node##*:} + 8)) )" |
      sed -nE "s/^\S+ +\S+ +\S+ +(\S+) .*pid=$1,.*bytes_sent:([0-9]+).*/$second \1 \2/p"
  done | awk '$1 > 0 { sum += $3 - last[$2] } { last[$2] = $3 } END { printf "%.0f", sum }'
}

# A client replaces the shell. It takes the subject's PORT, and flags.
run_generator() { exec "$server" gen --endpoint "127.0.0.1:$1" --encoder go --progress 0 "${@:2}"; }
run_grpc_sdk() { exec "$SDK" --endpoint "127.0.0.1:$1" --rate 670 "${@:2}"; }
run_http_sdk() { run_grpc_sdk $(($1 + 1)) --protocol http "${@:2}"; }
run_nothing() { exec sleep infinity; }

# measure_subject NAME BINARY PORT SECONDS CLIENT FLAG...
measure_subject() {
  local name=$1 binary=$2 port=$3 seconds=$4 subject generator before after memory start bytes
  shift 4
  run_subject "$binary" "$port" &
  subject=$!
  sleep 3
  "$1" "$port" "${@:2}" >/dev/null 2>&1 &
  generator=$!
  sleep "$((seconds / 2))"
  read -ra before < <(print_counters $subject "$port")
  if [[ -n ${PROFILE:-} ]]; then perf record -q -g -o "$PROFILE/$name-${binary##*/}" -p $subject -- sleep "$seconds" & fi
  start=$SECONDS bytes=$(count_sent_bytes $subject "$seconds")
  memory=$(awk '/^(VmRSS|RssAnon)/ { printf " %s %.1f MB", $1, $2 * 1.024 / 1000 }' /proc/$subject/status)
  read -ra after < <(print_counters $subject "$port")
  local spans=$((after[1] - before[1])) nanoseconds=$((after[0] - before[0]))
  if ((spans == 0)); then
    echo "$name ${binary##*/}: $((nanoseconds / (SECONDS - start))) ns/s,$memory"
  else
    echo "$name ${binary##*/}: $((nanoseconds / spans)) ns/span, $((spans / (SECONDS - start))) spans/s," \
      "$((bytes / spans)) bytes/span,$memory"
  fi
  { kill -9 $generator $subject && wait; } 2>/dev/null
}

start_load() {
  local name=$1 seconds=$2 binary
  shift 2
  for binary in "${subjects[@]}"; do
    port=$((port + 4))
    measure_subject "$name" "$binary" $port "$seconds" "$@" &
    measurements+=($!)
  done
}

start_cluster
generated=(--services 4 --flows 200 --seed $RANDOM) captured=(--profile capture --capture "$captures" --seed $RANDOM)
if [[ $mode == idle ]]; then
  start_load generated-512 30 run_generator --hosts 1 --rate 670 "${generated[@]}"
  start_load captured-512 30 run_generator --hosts 1 --rate 670 "${captured[@]}"
  start_load generated-32 30 run_generator --hosts 1 --rate 670 --batch-size 32 "${generated[@]}"
  start_load captured-32 30 run_generator --hosts 1 --rate 670 --batch-size 32 "${captured[@]}"
elif [[ $mode == sdk ]]; then
  for size in 512 32 1; do
    start_load "grpc-$size" 30 run_grpc_sdk --batch-size $size
    start_load "http-$size" 30 run_http_sdk --batch-size $size
  done
  start_load none 30 run_nothing
else
  start_load generated 8 run_generator --hosts 8 --rate 5000000 --concurrency 64 "${generated[@]}"
  wait "${measurements[@]}"
  measurements=()
  start_load captured 8 run_generator --hosts 8 --rate 5000000 --concurrency 64 "${captured[@]}"
fi
wait "${measurements[@]}"
