#!/usr/bin/env bash
# Usage: waits.sh BINARY REPLAY [sync|sched|cpu]. Saturates one node of 12 cores on a machine with 32, straight after
# idling. Prints its rate in each second, where the backlog is, and what its goroutines wait for in an execution trace.
export TMPDIR=${TMPDIR:-/dev/shm} port=${PORT:-10200} view=${3:-} stages="$(dirname "$0")/stages.py"
report=$(mktemp)
print_waits() {
  until ss -tnH "( sport = :$port )" | grep -q .; do sleep 0.1; done
  sleep 4
  ss -tnH "( sport = :$port or dport = :$port )" | awk '{read += $2; sent += $3} END {printf "sockets %d+%d MB, ", read / 1e6, sent / 1e6}'
  curl -s "127.0.0.1:$((port + 2))/metrics" | grep -E '^(go_sched_gomaxprocs_threads|flowdedup_(admission_queue_delay|ingest_in_flight|stream_queued_bytes))' |
    awk '{printf "%s %.3g, ", substr($1, length($1) - 17), $2}'
  top -bn2 -d1 -p "${PIDS// /,},$(pgrep -f "endpoint 127.0.0.1:$port" | paste -sd,)" | tail -n 5 | awk '$9 > 5 {printf "%s %d%%, ", $12, $9}'
  case $view in
    cpu) curl -s -o "$LOGS/profile" "127.0.0.1:$((port + 2))/debug/pprof/profile?seconds=2" ;;
    sync | sched)
      curl -s -o "$LOGS/trace" "127.0.0.1:$((port + 2))/debug/pprof/trace?seconds=1"
      go tool trace -pprof="$view" "$LOGS/trace" >"$LOGS/profile"
      ;;
    *) return ;;
  esac
  go tool pprof -proto -focus "$([[ $view == sync ]] && echo 'Mutex' || echo .)" -output "$LOGS/focus" "$LOGS/profile" 2>/dev/null
  python3 "$stages" "$([[ $view == cpu ]] && echo 2e6 || echo 1e6)" own "$LOGS/focus" | cut -c1-420
}
export -f print_waits
HOOK="print_waits >$report" bash "$(dirname "$0")/run.sh" "$1" "$2" "${CPUS:-0-11/12-15/16-19/20-31}" "$port" \
  --rate "${RATE:-14e6}" --duration "$([[ -n $view ]] && echo 10s || echo 6s)" --connections 500 --concurrency 2000 | sed -E 's|[0-9]+/||g; s/ f0//g' | paste -sd' '
cat "$report"
echo
rm "$report"
