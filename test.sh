#!/usr/bin/env bash
# Installs the dependencies, builds, and runs the linters and all tests.
set -euo pipefail
cd "$(dirname "$0")"

failed_steps=()
reports=()
threaded_tests=(fuse monitor mount net storage)
threaded_labels="^($(IFS='|' && echo "${threaded_tests[*]}"))$"

announce_step() {
  echo "--- [${SECONDS}s] $1"
}

# Usage: run_check NAME COMMAND...
# A failure is reported at the end, so that one run shows all failures.
run_check() {
  announce_step "$1"
  "${@:2}" || failed_steps+=("$1")
}

# Usage: configure_build DIRECTORY CMAKE_OPTION...
configure_build() {
  cmake -S . -B "$1" -G Ninja --log-level=WARNING -DEPOCHFS_BUILD_TESTS=ON "${@:2}"
}

# Usage: configure_and_build DIRECTORY CMAKE_OPTION...
configure_and_build() {
  configure_build "$@" && cmake --build "$1" --parallel "$job_count"
}

build_sanitized() {
  configure_and_build build-sanitized -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 \
    -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS="-O1 -g1 -fno-omit-frame-pointer -DNDEBUG" \
    -DEPOCHFS_SANITIZERS=address,undefined
}

# Without optimization no function is inlined, so a name that is defined twice shows its effect.
# Only the programs that start threads are built; the simulator has one thread.
build_debug() {
  configure_build build-debug -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 \
    -DCMAKE_BUILD_TYPE=Debug -DEPOCHFS_SANITIZERS=thread -DCMAKE_CXX_FLAGS=-Wthread-safety &&
    cmake --build build-debug --parallel "$job_count" --target epochfs "${threaded_tests[@]/%/_test}"
}

build_tests_and_releases() {
  cmake --build build --parallel "$job_count" && scripts/build_releases.sh
}

build_and_analyze_sanitized() {
  build_sanitized && build_debug || return
  local exit_status=0
  /usr/bin/python3 scripts/run_clang_tidy.py build-sanitized "$job_count" || exit_status=$?
  run_ctest build-sanitized ctest-simulated --label-exclude "$threaded_labels" || exit_status=$?
  return "$exit_status"
}

# Usage: start_background_job COMMAND
# Runs it on the CPU time that the tests leave idle. With job control the job has its own process
# group, so an early exit can end all of it.
start_background_job() {
  set -m
  { chrt --idle --pid 0 "$BASHPID" && "$1"; } </dev/null &>build/background.log &
  background_pid=$!
  set +m
  trap 'kill -- "-$background_pid" 2>/dev/null || true' EXIT
}

finish_background_job() {
  local exit_status=0
  wait "$background_pid" || exit_status=$?
  trap - EXIT
  cat build/background.log
  return "$exit_status"
}

# Usage: run_ctest DIRECTORY REPORT_NAME CTEST_OPTION...
run_ctest() {
  reports+=("$1/$2.xml")
  ctest --test-dir "$1" --parallel "$job_count" --timeout 900 --no-tests=error \
    --output-on-failure --output-junit "$2.xml" "${@:3}"
}

# Usage: run_pytest REPORT_NAME PYTEST_OPTION...
run_pytest() {
  reports+=("build/$1.xml")
  /usr/bin/python3 -m pytest --junit-xml="build/$1.xml" "${@:2}"
}

announce_step "Installing packages"
scripts/install_packages.sh build package sample test
scripts/install_promtool.sh
job_count=$(scripts/count_jobs.sh)
# A test cluster has about ten processes, which mostly wait.
cluster_count=$((job_count < 8 ? 2 : job_count / 4))

run_check "Format and script linters" scripts/lint.sh
announce_step "Release build"
configure_build build -DCMAKE_BUILD_TYPE=Release
cmake --build build --parallel "$job_count" --target epochfs
start_background_job build_tests_and_releases
run_check "Cluster tests that call sync(2)" run_pytest pytest-sync -m calls_sync
announce_step "Builds of the tests and of earlier releases"
finish_background_job

start_background_job build_and_analyze_sanitized
run_check "Unit and simulation tests" run_ctest build ctest
run_check "Cluster tests" \
  run_pytest pytest -m "not calls_sync" -n "$((3 * cluster_count / 2))" --dist loadfile
run_check "Reproducers" run_pytest pytest-reproducers tests/reproducers -n "$((3 * cluster_count))" \
  --override-ini junit_logging=out-err
run_check "Sanitized builds, clang-tidy, and simulations under ASan and UBSan" finish_background_job
reports+=(build-sanitized/ctest-simulated.xml)
run_check "Tests with threads under ASan and UBSan" \
  run_ctest build-sanitized ctest --label-regex "$threaded_labels"
export TSAN_OPTIONS="suppressions='$PWD/tests/thread_sanitizer.supp'"
run_check "Unit tests of the Debug build under TSan" \
  run_ctest build-debug ctest --exclude-regex '_NOT_BUILT|_fuzzer'
EPOCHFS_BINARY=build-debug/epochfs run_check "Cluster tests of the Debug build under TSan" \
  run_pytest pytest-debug -m "thread_sanitizer and not calls_sync" -n "$cluster_count"

for step in "${failed_steps[@]}"; do
  echo "FAILED: $step"
done
/usr/bin/python3 scripts/summarize_tests.py "$SECONDS" "${reports[@]}"
((${#failed_steps[@]} == 0))
