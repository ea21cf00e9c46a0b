#!/usr/bin/env bash
# Measures the cost of traffic metrics (journal/traffic-numbers.md) on 32 cores.
# Usage: traffic-cost.sh build, in each checkout; then traffic-cost.sh run OLD_CHECKOUT NEW_CHECKOUT
set -u
if [ "$1" = build ]; then
	export CGO_ENABLED=0 GOFLAGS=-trimpath
	mkdir -p bin
	sed 's/^\t\t\twork.countTrace()$//; s/spanIndex < len(w.spans) && !input.rules.IsVersion5/false/' \
		internal/assembly/engine.go >bin/engine.txt
	echo "{\"Replace\": {\"$PWD/internal/assembly/engine.go\": \"$PWD/bin/engine.txt\"}}" >bin/overlay.json
	go build -o bin/on ./cmd/flowdedup && go build -overlay bin/overlay.json -o bin/off ./cmd/flowdedup &&
		go build -o bin/bench ./bench
	exit
fi
old=$(realpath "$2") new=$(realpath "$3") seed=$RANDOM$RANDOM index=0
directory=$(mktemp -d /dev/shm/traffic-cost.XXXXXX)
trap 'rm -rf "$directory"' EXIT

# sum_cpu_ticks PID...
sum_cpu_ticks() { for pid in "$@"; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }

# run_load NAME BINARY RATE FLAGS... prints the ns a span of the seconds 15 to 55, 55 to 95 and 95 to 135.
run_load() {
	local name=$1 binary=$2 rate=$3 costs='' pids previous current
	shift 3
	mkdir "$directory/$name"
	timeout 200 taskset -c "$((4 * index))-$((4 * index + 3))" "$new/bin/bench" --binary "$binary" --cluster-tls --agents \
		--window 10s --bucket 40s --lookback 5s --no-align --max-p99 60s --encoder collector --hosts 480 --seed "$seed" \
		--warmup 95s --duration 41s --rate "$rate" --base-port "$((13000 + 20 * index))" --data-dir "$directory/$name" "$@" \
		>"$directory/$name.log" 2>&1 &
	sleep 15
	mapfile -t pids < <(pgrep -f "serve.*$directory/$name/")
	previous=$(sum_cpu_ticks "${pids[@]}")
	for _ in 1 2 3; do
		sleep 40
		current=$(sum_cpu_ticks "${pids[@]}")
		costs+=" $(((current - previous) * 10000000 / 40 / rate))" previous=$current
	done
	wait
	echo "$name:$costs;" "$(grep -oE 'violations: [0-9]+|[0-9]+ MB peak|network: [0-9]+|metrics: [0-9]+ series|p99 [0-9.]+ ms, p99.9' \
		"$directory/$name.log" | paste -sd' ')"
}

for build in old new; do
	for variant in on off; do
		run_load "default-$build-$variant" "${!build}/bin/$variant" 500000 &
		index=$((index + 1))
		run_load "target-$build-$variant" "${!build}/bin/$variant" 160000 --profile target --flows 40000 \
			--pair-links=-1 --batch-links=-1 &
		index=$((index + 1))
	done
done
wait
