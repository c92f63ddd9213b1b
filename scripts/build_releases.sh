#!/usr/bin/env bash
# Builds the releases that permit a rolling upgrade from the git history, each as
# build-releases/VERSION/epochfs. Needs the packages of the groups "build" and "test".
set -euo pipefail
cd "$(dirname "$0")/.."

# Usage: build_release VERSION COMMIT
build_release() {
  local directory=build-releases/$1
  if ! git cat-file -e "$2"; then
    echo "commit=$2 is not in this checkout, so the tests of $1 are skipped"
  elif [[ ! -x $directory/epochfs ]]; then
    mkdir -p "$directory/source"
    git archive "$2" | tar -x -C "$directory/source"
    cmake -S "$directory/source" -B "$directory/source/build" -G Ninja --log-level=WARNING \
      -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_BUILD_TYPE=None \
      -DCMAKE_CXX_FLAGS="-O1 -DNDEBUG" -DEPOCHFS_BUILD_TESTS=OFF
    cmake --build "$directory/source/build" --parallel "$(scripts/count_jobs.sh)" --target epochfs
    mv "$directory/source/build/epochfs" "$directory/"
    rm -r "$directory/source"
  fi
}

build_release 0.3.0 8f69444d
build_release 0.4.0 edc627d0
