#!/usr/bin/env bash
# Builds the previous release from the git history as build-releases/VERSION/epochfs, for the tests
# of upgrades. Needs the packages of the groups "build" and "test".
set -euo pipefail
cd "$(dirname "$0")/.."

version=0.3.0
commit=8f69444d
directory=build-releases/$version

if ! git cat-file -e "$commit"; then
  echo "commit=$commit is not in this checkout, so the tests of $version are skipped"
elif [[ ! -x $directory/epochfs ]]; then
  mkdir -p "$directory/source"
  git archive "$commit" | tar -x -C "$directory/source"
  cmake -S "$directory/source" -B "$directory/source/build" -G Ninja --log-level=WARNING \
    -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_BUILD_TYPE=None \
    -DCMAKE_CXX_FLAGS="-O1 -DNDEBUG" -DEPOCHFS_BUILD_TESTS=OFF
  cmake --build "$directory/source/build" --parallel "$(scripts/count_jobs.sh)" --target epochfs
  mv "$directory/source/build/epochfs" "$directory/"
  rm -r "$directory/source"
fi
