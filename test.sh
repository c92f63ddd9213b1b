#!/usr/bin/env bash
# Usage: test.sh [STAGE...]
# Installs the dependencies, builds, and runs the linters and all tests. With arguments it runs only
# those stages, in the given order. CONTRIBUTING.md describes the stages.
set -euo pipefail
cd "$(dirname "$0")"

threaded_tests=(fuse monitor mount net storage)
threaded_labels="^($(IFS='|' && echo "${threaded_tests[*]}"))$"
clang_options=(-DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19
  -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold)
report_directory=$PWD/build/reports
background_pids=()
export TSAN_OPTIONS="suppressions='$PWD/tests/thread_sanitizer.supp'"

# Usage: configure_build DIRECTORY CMAKE_OPTION...
configure_build() {
  cmake -S . -B "$1" -G Ninja --log-level=WARNING -DEPOCHFS_BUILD_TESTS=ON "${@:2}"
}

# Usage: build_targets DIRECTORY [TARGET...]
build_targets() {
  CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1 ninja -C "$1" -j "$job_count" --quiet "${@:2}"
}

# Usage: run_ctest DIRECTORY CTEST_OPTION...
run_ctest() {
  ctest --test-dir "$1" --parallel "$job_count" --timeout 900 --no-tests=error \
    --output-on-failure --output-junit "$report_directory/$stage.xml" "${@:2}"
}

# Usage: run_pytest MARKER_EXPRESSION PYTEST_OPTION...
run_pytest() {
  /usr/bin/python3 -m pytest --junit-xml="$report_directory/$stage.xml" -m "$1" "${@:2}"
}

run_stage_lint() {
  scripts/lint.sh
}

# Only this build uses ccache. clang's precompiled headers are not valid in another checkout.
run_stage_build() {
  configure_build build -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER_LAUNCHER=ccache &&
    build_targets build
}

run_stage_build_previous() {
  scripts/build_releases.sh
}

run_stage_build_asan() {
  configure_build build-sanitized "${clang_options[@]}" -DCMAKE_BUILD_TYPE=None \
    -DCMAKE_CXX_FLAGS="-O1 -g1 -fno-omit-frame-pointer -DNDEBUG" \
    -DEPOCHFS_SANITIZERS=address,undefined &&
    build_targets build-sanitized
}

# Without optimization no function is inlined, so a name that is defined twice shows its effect.
# Only the programs that start threads are built; the simulator has one thread.
run_stage_build_tsan() {
  configure_build build-debug "${clang_options[@]}" -DCMAKE_BUILD_TYPE=Debug \
    -DEPOCHFS_SANITIZERS=thread -DCMAKE_CXX_FLAGS=-Wthread-safety -DCMAKE_CXX_FLAGS_DEBUG=-g1 &&
    build_targets build-debug epochfs "${threaded_tests[@]/%/_test}"
}

run_stage_tidy() {
  /usr/bin/python3 scripts/run_clang_tidy.py build-sanitized "$job_count"
}

run_stage_unit() {
  run_ctest build --label-exclude "$threaded_labels"
}

run_stage_unit_asan() {
  run_ctest build-sanitized --label-exclude "$threaded_labels"
}

run_stage_sync() {
  run_pytest calls_sync
}

run_stage_threads() {
  run_ctest build --label-regex "$threaded_labels"
}

run_stage_threads_asan() {
  run_ctest build-sanitized --label-regex "$threaded_labels"
}

run_stage_threads_tsan() {
  run_ctest build-debug --label-regex "$threaded_labels"
}

# A test cluster has about ten processes, which mostly wait.
run_stage_cluster() {
  run_pytest "not calls_sync" -n "$((job_count / 2 + 2))" --dist loadgroup
}

run_stage_cluster_tsan() {
  EPOCHFS_BINARY=build-debug/epochfs \
    run_pytest "thread_sanitizer and not calls_sync" -n "$((job_count < 8 ? 2 : job_count / 4))"
}

# Most reproducers use no disk, so more of them run at once.
run_stage_reproducers() {
  run_pytest "not calls_sync" tests/reproducers -n "$((job_count + 4))" --dist loadgroup \
    --override-ini junit_logging=out-err
}

# Usage: start_guest VERSION SHARD [PYTEST_OPTION...]
start_guest() {
  local report_path=$report_directory/$stage-$1-${#guest_ids[@]}
  GUEST_TIMEOUT_SECONDS=1200 scripts/run_on_kernel.sh "$1" scripts/test_in_guest.sh "${@:2}" \
    --junit-xml="$report_path.xml" &>"$report_path.log" &
  guest_ids+=("$!")
}

wait_for_guests() {
  local guest_id exit_status=0
  for guest_id in "${guest_ids[@]}"; do
    wait "$guest_id" || exit_status=1
  done
  cat "$report_directory/$stage"-*.log
  return "$exit_status"
}

# The periodic test keeps its CPU busy for 60 s, so its guest has fewer instructions per second.
run_stage_kernels() {
  local version index shard_count=10 guest_ids=()
  for version in 6.1 6.12; do
    GUEST_ICOUNT_SHIFT=2 start_guest "$version" periodic
    for ((index = 0; index < shard_count; ++index)); do
      start_guest "$version" "$index/$shard_count"
    done
  done
  wait_for_guests
}

# Runs the tests of the worst bugs, each on one kernel that had the bug.
run_stage_kernels_smoke() {
  local guest_ids=()
  start_guest 6.1 0/1 -k 'test_concurrent_syncs_return or bug3009-syncfs_succeeds_after_abandoned'
  start_guest 6.12 0/1 -k 'bug3008 or bug3009-syncfs_succeeds_after_daemon_death'
  start_guest 6.12 0/1 -k umount_loses_queued_write_back--small
  wait_for_guests
}

# Usage: run_stages STAGE...
# Continues after a failure, so that one run shows all failures.
run_stages() {
  local stage start_seconds result log_path
  for stage in "$@"; do
    start_seconds=$SECONDS result=ok log_path=$report_directory/$stage.log
    echo "--- [${SECONDS}s] $stage: started"
    if ! "run_stage_$stage" </dev/null &>"$log_path"; then
      result=FAILED
      grep --text --invert-match --extended-regexp '^ +Start +[0-9]+: | Passed +[0-9.]+ sec$' "$log_path" || true
    fi
    echo "--- [${SECONDS}s] $stage: $result after $((SECONDS - start_seconds))s" |
      tee --append "$report_directory/stages.txt"
  done
}

# Usage: start_background_stages STAGE...
# Runs them on the CPU time that the foreground leaves idle. With job control they have their own
# process group, so an early exit can end all of it.
start_background_stages() {
  set -m
  { chrt --idle --pid 0 "$BASHPID" && run_stages "$@"; } &
  background_pids+=("$!")
  set +m
  trap 'kill -- "${background_pids[@]/#/-}" 2>/dev/null || true' EXIT
}

wait_for_background_stages() {
  wait "${background_pids[@]}"
  background_pids=()
  trap - EXIT
}

run_all_stages() {
  start_background_stages build unit build_tsan build_previous
  run_stages lint build_asan tidy
  wait_for_background_stages
  if grep --quiet 'build.*FAILED' "$report_directory/stages.txt"; then
    return
  fi
  # No compiler runs from here on, because the tests of real programs have time limits. The tests
  # that call sync(2) run one at a time, and leave most cores to those that use simulated time.
  start_background_stages unit_asan
  start_background_stages kernels_smoke
  run_stages sync
  wait_for_background_stages
  run_stages threads threads_asan threads_tsan cluster cluster_tsan reproducers
}

for stage in "$@"; do
  if ! declare -F "run_stage_$stage" >/dev/null; then
    echo "unknown stage=$stage; the stages are: $(compgen -A function run_stage_ | cut -c11- | xargs)" >&2
    exit 2
  fi
done

scripts/install_packages.sh build package sample test
scripts/install_promtool.sh
job_count=$(scripts/count_jobs.sh)
rm -rf "$report_directory"
mkdir -p "$report_directory"
if (($# > 0)); then
  run_stages "$@"
else
  run_all_stages
fi

echo "--- Summary. The logs are in $report_directory."
cat "$report_directory/stages.txt"
/usr/bin/python3 scripts/summarize_tests.py "$SECONDS" "$report_directory"
! grep --quiet FAILED "$report_directory/stages.txt"
