#!/usr/bin/env bash
# Usage: one_node.sh BINARY REPLAY. Saturates one node of three, which has 12 of 32 cores, and prints its rate in each
# second, its commits and the CPU time of the serial stages during 5 s.
export TMPDIR=/dev/shm WINDOW=4s
print_profiles() {
  local metrics='stream_(commit_seconds_(sum|count)|hedged_commits_total|written_bytes_total|queued_bytes)|refused.* [1-9]'
  local stages='committer\)\.run$|startAttempt.func[0-9]$|[pP]ublisher(\).run)?$|[.]handleAppend$|readFrame$|StartAppend$|RunScan$|readInput$'
  stages+='|step\).run$|processPartition$|handleReadRuns$|gcBgMarkWorker$|answerCommit$|ReadBatcher\).Run$|runtime.schedule$|Mutex\).lockSlow$'
  sleep 10
  for port in 10002 10006 10010; do curl -s "127.0.0.1:$port/debug/pprof/profile?seconds=5" >"$LOGS/$port.pprof" & done
  curl -s 127.0.0.1:10002/metrics | grep -E "^flowdedup_.*($metrics)" | cut -c11- | paste -sd' ' >/tmp/stages
  sleep 3
  curl -s '127.0.0.1:10002/debug/pprof/goroutine?debug=1' | grep -A4 -E '^[0-9]{2,} @' | grep -oE '^[0-9]+ |[A-Za-z]+\+0x' | paste -sd' ' | cut -c1-150 >>/tmp/stages
  wait
  curl -s 127.0.0.1:10002/metrics | grep -E "^flowdedup_.*($metrics)" | sed 's/.* //' | paste -sd' ' >>/tmp/stages
  for port in 10002 10006 10010; do
    go tool pprof -top -cum "$LOGS/$port.pprof" 2>/dev/null | sed 's/ (inline)//' | grep -E "Total samples|$stages" |
      awk '/Total/ {print "|" $6; next} {sub(/.*[.\/]\(?\*?[a-z]+\.\(?\*?/, "", $6); print substr($6, length($6) - 15), $4}' | paste -sd' ' >>/tmp/stages
  done
}
export -f print_profiles
HOOK=print_profiles bash "$(dirname "$0")/run.sh" "$1" "$2" 0-11/12-16/17-21/22-31 10000 -rate 14e6 -duration 16s -connections 500
cat /tmp/stages
