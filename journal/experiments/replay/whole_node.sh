#!/usr/bin/env bash
# Usage: whole_node.sh BINARY BENCH AGENT_FLAG. Runs four verified loads side by side on 32 cores. AGENT_FLAG is
# --agents, or --compression=zstd for a release without agents. 20,000 flows in 20 s are stored like 40,000 in 40 s.
binary=$1 bench=$2 agent_flag=$3 port=10000 logs=$(mktemp -d)
start_load() {
  local name=$1 cpus=$2
  shift 2
  port=$((port + 20))
  TMPDIR=/dev/shm taskset -c "$cpus" "$bench" --binary "$binary" --cluster-tls --window 5s --bucket 20s --lookback 4s \
    --no-align --max-p99 60s --hosts 2000 --encoder collector --flows 20000 --warmup 16s --duration 20s \
    --base-port "$port" "$@" >"$logs/$name" 2>&1 &
}
start_load agents512 0-7 --rate 600000 "$agent_flag"
start_load gzip512 8-15 --rate 600000 --compression gzip
start_load agents32 16-23 --rate 300000 "$agent_flag" --batch-size 32
start_load gzip32 24-31 --rate 300000 --compression gzip --batch-size 32
wait
for log in "$logs"/*; do
  echo "$(basename "$log"): $(grep -oE 'violations: [0-9]+|in that time: p50.*p99 [0-9.]+ ms|[0-9]+ MB peak|^[0-9]+ spans per server|error.{0,80}' "$log" | paste -sd' ')"
done
