#!/usr/bin/env bash
# Installs the dependencies, builds, and runs the linters and all tests.
set -euo pipefail
cd "$(dirname "$0")"

failed_steps=()
reports=()

announce_step() {
  echo "--- [${SECONDS}s] $1"
}

# Usage: run_check NAME COMMAND...
# A failure is reported at the end, so that one run shows all failures.
run_check() {
  announce_step "$1"
  "${@:2}" || failed_steps+=("$1")
}

# Usage: configure_and_build DIRECTORY CMAKE_OPTION...
configure_and_build() {
  announce_step "Building $1"
  cmake -S . -B "$1" -G Ninja --log-level=WARNING -DEPOCHFS_BUILD_TESTS=ON "${@:2}"
  cmake --build "$1" --parallel "$job_count"
}

run_clang_tidy() {
  # Largest files first, so that the last ones finish together.
  find src tests bench -name '*.cpp' -printf '%s %p\n' | sort -rn | cut -d' ' -f2- |
    xargs --max-procs="$job_count" --max-args=1 \
      clang-tidy-19 -p build-sanitized --quiet --extra-arg=-fno-caret-diagnostics
}

run_ctest() {
  reports+=("$1/ctest.xml")
  ctest --test-dir "$1" --parallel "$job_count" --timeout 900 --no-tests=error \
    --output-on-failure --output-junit ctest.xml
}

run_pytest() {
  reports+=(build/pytest.xml)
  /usr/bin/python3 -m pytest --junit-xml=build/pytest.xml
}

announce_step "Installing packages"
scripts/install_packages.sh build package sample test
job_count=$(scripts/count_jobs.sh)

run_check "Format and script linters" scripts/lint.sh
configure_and_build build -DCMAKE_BUILD_TYPE=Release
run_check "Unit and simulation tests" run_ctest build
run_check "Cluster tests" run_pytest
configure_and_build build-sanitized -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 \
  -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS="-O1 -g1 -fno-omit-frame-pointer -DNDEBUG" \
  -DEPOCHFS_SANITIZERS=address,undefined
run_check "Unit and simulation tests under ASan and UBSan" run_ctest build-sanitized
run_check "clang-tidy" run_clang_tidy

for step in "${failed_steps[@]}"; do
  echo "FAILED: $step"
done
/usr/bin/python3 scripts/summarize_tests.py "$SECONDS" "${reports[@]}"
((${#failed_steps[@]} == 0))
