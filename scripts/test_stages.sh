# shellcheck shell=bash
# The stages of scripts/test. Their results are in files, so that stages can run concurrently.

stage_directory=$PWD/build/stages
# Later failures have only their names, so that the end of a truncated log has the whole summary.
max_failure_line_count=50

clear_stages() {
  rm -rf "$stage_directory"
  mkdir -p "$stage_directory"
}

# Runs the command $2... as stage $1, and returns its exit code. The command may write a JUnit
# report to $report_path.
run_stage() {
  local name=$1 start_seconds=$SECONDS exit_code=0
  # shellcheck disable=SC2034
  local report_path=$stage_directory/$name.xml
  shift
  echo "== $name (at $SECONDS s)"
  echo "$name" >>"$stage_directory/names"
  "$@" || exit_code=$?
  echo "$exit_code $((SECONDS - start_seconds))" >"$stage_directory/$name.result"
  return "$exit_code"
}

# The same, but the output appears in one piece when the stage ends.
run_buffered_stage() {
  local exit_code=0
  run_stage "$@" &>"$stage_directory/$1.log" || exit_code=$?
  flock "$stage_directory" cat "$stage_directory/$1.log"
  return "$exit_code"
}

has_stage_passed() {
  grep -qs '^0 ' "$stage_directory/$1.result"
}

# Runs the command $1... in the background.
start_job() {
  (
    trap 'exit 130' INT # An asynchronous command ignores SIGINT by default.
    "$@"
  ) &
}

# Fails if any stage did. A failure without a failed test, such as a build error, a lint finding or
# a stage that was killed, counts as one failed test.
print_summary() {
  local name exit_code seconds stage_passed stage_failed stage_expected line_type description
  local passed_count=0 failed_count=0 stage_summaries=() expected_failures=() failure_lines=()
  local improvements=()
  while read -r name; do
    stage_passed=0 stage_failed=0 stage_expected=0
    read -r exit_code seconds <"$stage_directory/$name.result" || exit_code=1 seconds=0
    if [[ -s $stage_directory/$name.xml ]]; then
      {
        read -r stage_passed stage_failed stage_expected || stage_failed=1
        while read -r line_type description; do
          if [[ $line_type == expected ]]; then
            expected_failures+=("expected failure ($name): $description")
          elif [[ $line_type == improved ]]; then
            improvements+=("improvement ($name): $description")
          elif [[ $line_type == failed ]]; then
            failure_lines+=("FAILED ($name): $description")
          elif ((${#failure_lines[@]} < max_failure_line_count)); then
            failure_lines+=("    $description")
          fi
        done
      } < <(scripts/count_test_results.py "$stage_directory/$name.xml")
    fi
    if ((exit_code != 0 && stage_failed == 0)); then
      stage_failed=1
      failure_lines+=("FAILED ($name): exit_code=$exit_code without a failed test")
    fi
    passed_count=$((passed_count + stage_passed))
    failed_count=$((failed_count + stage_failed))
    stage_summaries+=("$(printf '%-26s %5d s  passed=%d failed=%d expected_failures=%d' "$name" \
      "$seconds" "$stage_passed" "$stage_failed" "$stage_expected")")
  done <"$stage_directory/names"
  printf '%s\n' "== summary (at $SECONDS s)" "${expected_failures[@]}" "${improvements[@]}" \
    "${stage_summaries[@]}" "${failure_lines[@]}"
  echo "${#expected_failures[@]} expected failures"
  echo "$passed_count passed, $failed_count failed"
  ((failed_count == 0))
}
