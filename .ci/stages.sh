# shellcheck shell=bash
# Functions that run the stages of .ci/run, keep their logs and report their results.

# With fewer cores, the lanes run in series.
readonly MIN_PARALLEL_CORE_COUNT=24

# Usage: start_run LOG_DIRECTORY. It empties LOG_DIRECTORY.
start_run() {
  log_directory=$1
  rm -rf "$log_directory"
  mkdir -p "$log_directory"
  : >"$log_directory/results"
}

record_result() {
  printf '%-6s %5d s  %s\n' "$@" >>"$log_directory/results"
}

has_failed_stage() {
  grep -q '^FAILED' "$log_directory/results"
}

# Usage: run_stage NAME COMMAND... It records the result, and prints the whole log when COMMAND has ended.
run_stage() {
  local name=$1 start_seconds=$SECONDS result=passed
  shift
  # Bash ignores set -e in a command that is followed by ||, but not in a background job.
  ("$@") >"$log_directory/$name.log" 2>&1 &
  wait $! || result=FAILED
  local duration_seconds=$((SECONDS - start_seconds))
  record_result "$result" "$duration_seconds" "$name"
  (
    flock 9
    echo "== $name: $result after $duration_seconds s"
    cat "$log_directory/$name.log"
  ) 9>"$log_directory/lock"
}

# Usage: run_lanes WEIGHT:FUNCTION... It runs the functions at once, on disjoint cores in proportion to their weights.
run_lanes() {
  local lane cores=() total_weight=0 used_weight=0 first_index end_index
  local -A functions_by_pid=()
  if (($(nproc) < MIN_PARALLEL_CORE_COUNT)); then
    for lane in "$@"; do "${lane#*:}"; done
    return
  fi
  read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
  for lane in "$@"; do total_weight=$((total_weight + ${lane%:*})); done
  for lane in "$@"; do
    first_index=$((${#cores[@]} * used_weight / total_weight))
    used_weight=$((used_weight + ${lane%:*}))
    end_index=$((${#cores[@]} * used_weight / total_weight))
    local core_list="${cores[*]:first_index:end_index-first_index}"
    echo "== ${lane#*:} uses cores $core_list"
    (
      taskset -pc "${core_list// /,}" "$BASHPID" >/dev/null
      "${lane#*:}"
    ) &
    functions_by_pid[$!]=${lane#*:}
  done
  local pid
  for pid in "${!functions_by_pid[@]}"; do
    wait "$pid" || record_result FAILED 0 "${functions_by_pid[$pid]}"
  done
}

# Prints every stage's result and duration, and exits 1 if a stage failed.
finish_run() {
  echo "== results after $SECONDS s"
  cat "$log_directory/results"
  if has_failed_stage; then exit 1; fi
}
