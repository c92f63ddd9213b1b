#!/usr/bin/env bash
# Usage: sudo ./quickstart.sh [DIR]
# Builds epochfs, starts a local cluster in DIR with its servers 40 ms away, builds GoogleTest in one
# mount and runs the result from another.
set -euo pipefail

if ((EUID != 0)); then
  echo "quickstart.sh: a mount needs root; run this script with sudo" >&2
  exit 1
fi

repository=$(realpath "$(dirname "$0")")
cluster_directory=$(realpath --canonicalize-missing "${1:-$repository/build/quickstart}")
epochfs=$repository/build/epochfs

# Usage: time_step DESCRIPTION COMMAND...
# Shows the output of COMMAND only if it fails.
time_step() {
  local start_ms output
  start_ms=$(date +%s%3N)
  if ! output=$("${@:2}" 2>&1); then
    printf '%s\n%s failed\n' "$output" "$1" >&2
    exit 1
  fi
  printf '  %-48s %6d ms\n' "$1" $(($(date +%s%3N) - start_ms))
}

# Usage: build_project DIRECTORY
build_project() {
  cp -r /usr/src/googletest "$1/source" &&
    cmake -S "$1/source" -B "$1/output" -G Ninja -DBUILD_GMOCK=OFF -Dgtest_build_samples=ON &&
    cmake --build "$1/output" --parallel "$("$repository/scripts/count_jobs.sh")"
}

clean_up() {
  rm -rf "$local_directory"
  printf '\nStop the cluster with:\n  %q cluster down %q\n' "$epochfs" "$cluster_directory"
}

"$repository/scripts/install_packages.sh" build sample
"$repository/scripts/build.sh"

echo
echo "Starting 5 servers, 3 edges and 2 mounts, 40 ms from the servers:"
"$epochfs" cluster up "$cluster_directory"
local_directory=$(mktemp --directory)
trap clean_up EXIT
writer_directory=$(mktemp --directory "$cluster_directory/mnt/0/googletest.XXXX")
reader_directory=$cluster_directory/mnt/1/${writer_directory##*/}

echo
echo "Copying, configuring and building GoogleTest:"
time_step "build on the local disk" build_project "$local_directory"
time_step "build in mount 0" build_project "$writer_directory"
time_step "flush mount 0 to the servers" "$epochfs" flush "$writer_directory"
time_step "compare the sources from mount 1" diff -r /usr/src/googletest "$reader_directory/source"
time_step "run a built program from mount 1" "$reader_directory/output/googletest/sample1_unittest"
