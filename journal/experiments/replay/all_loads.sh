#!/usr/bin/env bash
# Usage: all_loads.sh BINARY BENCH AGENT_FLAG CAPTURE GROUP... Runs each GROUP's verified loads side by side on 32
# cores, with a fresh seed. The nodes of a load share four cores, and its generator has four others. AGENT_FLAG is
# --agents, or --compression=zstd for a release without agents.
# It prints, for each load: violations, p99 in ms, peak RSS in MB, and thousands of spans per CPU-second.
binary=$1 bench=$2 agent_flag=$3 capture=$4 port=10000 logs=$(mktemp -d)
shift 4

# Usage: start_load NAME INDEX FLAG...
start_load() {
  local name=$1 first=$(($2 * 8))
  shift 2
  port=$((port + 20))
  names+=("$name")
  TMPDIR=/dev/shm timeout -s KILL 110 taskset -c "$((first + 4))-$((first + 7))" "$bench" --binary "$binary" --cluster-tls \
    --node-cpus "$first-$((first + 3))" --window 5s --bucket 20s --lookback 4s --no-align --max-p99 60s \
    --encoder collector --warmup 16s --duration 20s --base-port "$port" "$@" >"$logs/$name" 2>&1 &
}

# Usage: start_sizes PREFIX FLAG...
start_sizes() {
  local prefix=$1
  shift
  start_load "$prefix-agents512" 0 --hosts 2000 --rate 600000 "$agent_flag" "$@"
  start_load "$prefix-gzip512" 1 --hosts 2000 --rate 600000 --compression gzip "$@"
  start_load "$prefix-agents32" 2 --hosts 2000 --rate 300000 --batch-size 32 "$agent_flag" "$@"
  start_load "$prefix-gzip32" 3 --hosts 2000 --rate 300000 --batch-size 32 --compression gzip "$@"
}

fleet=(--profile target --flows 20000 --hosts 480 --rate 200000)
for group; do
  names=()
  case $group in
  generated) start_sizes generated --flows 20000 ;;
  captured) start_sizes captured --profile capture --capture "$capture" ;;
  fleet)
    start_load fleet-agents 0 "${fleet[@]}" --services 20000 --pair-links=-1 --batch-links=-1 "$agent_flag"
    start_load fleet-zstd 1 "${fleet[@]}" --services 20000 --pair-links=-1 --batch-links=-1 --compression zstd
    start_load long-values 3 "${fleet[@]}" --flows 2000 --pair-links=-1 --batch-links=-1 --compression gzip
    ;;
  protocols)
    start_load http 0 --flows 20000 --hosts 500 --rate 600000 --protocol http --compression gzip
    start_load json 1 --flows 20000 --hosts 500 --rate 150000 --protocol json --compression gzip
    start_load zstd 2 --flows 20000 --hosts 500 --rate 600000 --compression zstd
    start_load uncompressed 3 --flows 20000 --hosts 500 --rate 600000
    ;;
  esac
  wait
  for name in "${names[@]}"; do
    echo "$name" "$(sed -nE 's/^violations: ([0-9]+).*/\1/p; s/.*in that time: .*p99 ([0-9]+).*/\1/p
      s/.* ([0-9]+) MB peak.*/\1/p; s/^([0-9]+)[0-9]{3} spans per server.*/\1/p; s/.*(error.{0,60}).*/\1/p' "$logs/$name" | paste -sd' ')"
  done
done
