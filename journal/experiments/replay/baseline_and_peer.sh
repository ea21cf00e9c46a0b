#!/usr/bin/env bash
# Usage: baseline_and_peer.sh BINARY BENCH COLLECTOR_CHECKOUT [--agents]. Runs these loads side by side on 32 cores,
# with fresh seeds and without TLS, which the baseline 06df2f3 lacks:
#   plain          100,000 spans/s, uncompressed, with a 30 s window
#   tail_sampling  the same for the Collector, unverified
#   gzip           300,000 spans/s with a 5 s window
#   agents         the same through agents, if --agents is given
# BENCH must be of BINARY's commit, because the verifier depends on the API. COLLECTOR_CHECKOUT has bin/bench and
# bin/collector (go -C bench/collector build -o ../../bin/collector .).
binary=$1 bench=$2 checkout=$3 agent_flag=${4:-} logs=$(mktemp -d) load_pids=() names=()
export TMPDIR=/dev/shm

# Usage: start_load NAME CPUS COMMAND...
start_load() {
  timeout -s KILL 170 taskset -c "$2" "${@:3}" --max-p99 2m >"$logs/$1" 2>&1 &
  load_pids+=($!) names+=("$1")
}

GOGC=200 taskset -c 8-13 "$checkout/bin/collector" --config "$checkout/bench/collector/config.yaml" >/dev/null 2>&1 &
collector_pid=$!
sleep 1
long_window=(--rate 100000 --window 30s --warmup 60s --duration 30s)
short_window=(--binary "$binary" --rate 300000 --flows 20000 --window 5s --bucket 20s --lookback 4s --warmup 30s --duration 40s)
start_load plain 0-7 "$bench" --binary "$binary" "${long_window[@]}" --bucket 30s --base-port 10000
start_load tail_sampling 14-15 "$checkout/bin/bench" "${long_window[@]}" --endpoint 127.0.0.1:13317 --pid $collector_pid
start_load gzip 16-23 "$bench" "${short_window[@]}" --compression gzip --base-port 10020
[ -n "$agent_flag" ] && start_load agents 24-31 "$bench" "${short_window[@]}" "$agent_flag" --base-port 10040
wait "${load_pids[@]}"
kill -KILL $collector_pid

summary='violations: [0-9]+|dropped [0-9]+|p99 [0-9.]+ ms|at [0-9]+ spans/s|[0-9]+ MB peak, [0-9]+ added|^[0-9]+ spans per|error.{0,80}'
for name in "${names[@]}"; do
  echo "$name: $(grep -oE "$summary" "$logs/$name" | paste -sd';')"
done
