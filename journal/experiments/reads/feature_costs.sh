#!/usr/bin/env bash
# Measures the CPU cost of traffic metrics, the archive and ten keep rules, with five verified loads side by side.
# Usage, in the root of a checkout: feature_costs.sh build, and then feature_costs.sh run [BENCH_FLAG...]
# The defaults need 30 cores. RATE, CPU_LISTS, BASE_PORT, VARIANTS and PROFILES (a directory) replace them.
set -eu
binaries=bin/feature-costs
if [ "$1" = build ]; then
  export CGO_ENABLED=0
  mkdir -p $binaries
  sed 's/^\t\t\twork.countTrace()$//; s/spanIndex < len(w.spans) && !input.rules.IsVersion5/false/' \
    internal/assembly/engine.go >$binaries/engine.txt
  [ "$(diff internal/assembly/engine.go $binaries/engine.txt | grep -c '^<')" = 2 ]
  echo "{\"Replace\": {\"$PWD/internal/assembly/engine.go\": \"$PWD/$binaries/engine.txt\"}}" >$binaries/overlay.json
  go build -o $binaries/ ./cmd/flowdedup ./bench
  go build -overlay $binaries/overlay.json -o $binaries/no-traffic ./cmd/flowdedup
  exit
fi
shift
read -ra variants <<<"${VARIANTS:-plain plain-again no-traffic archive rules}"
# shellcheck disable=SC2086 # Each word is one list.
mapfile -t cpu_lists < <(shuf -e ${CPU_LISTS:-0-5 6-11 12-17 18-23 24-29})
mapfile -t rules <journal/experiments/keep/rules.txt
directory=$(mktemp -d -p "${TMPDIR:-/dev/shm}") seed=$RANDOM$RANDOM
trap 'rm -rf "$directory"' EXIT

for index in "${!variants[@]}"; do
  variant=${variants[index]} binary=$binaries/flowdedup flags=()
  case $variant in
  no-traffic) binary=$binaries/no-traffic ;;
  archive) flags=("--serve-flag=--archive-url=file://$directory/objects") ;;
  rules) flags=("${rules[@]/#/--keep=}") ;;
  esac
  if [ -n "${PROFILES:-}" ]; then
    mkdir -p "$PROFILES/$variant"
    flags+=(--cpu-profiles "$PROFILES/$variant")
  fi
  timeout 225 taskset -c "${cpu_lists[index]}" $binaries/bench --binary $binary --cluster-tls --agents --hosts 480 \
    --encoder collector --seed "$seed" --rate "${RATE:-500000}" --window 10s --bucket 40s --lookback 5s --no-align \
    --warmup 55s --duration 41s --max-p99 60s --base-port $((${BASE_PORT:-10000} + 20 * index)) --data-dir "$directory" \
    "${flags[@]}" "$@" >"$directory/$variant.log" 2>&1 &
done
wait

get_cost() { awk '/^server CPU:/ { print $3 + $6 }' "$directory/$1.log"; }
plain_cost=$(get_cost "${variants[0]}")
echo "ns a span, and the change from ${variants[0]}. Only no-traffic may have violations, all of the rule traffic."
for variant in "${variants[@]}"; do
  awk -v name="$variant" -v cost="$(get_cost "$variant")" -v plain="$plain_cost" \
    'BEGIN { printf "%-12s %5d %+6.1f%%  ", name, cost, plain ? 100 * (cost / plain - 1) : 0 }'
  grep -oE 'at [0-9]+ spans/s|[0-9]+ MB peak|violations: [0-9]+|error: .{0,80}' "$directory/$variant.log" | paste -sd';'
done
