#!/usr/bin/env bash
# Installs the dependencies and makes the release build, build/epochfs.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install_packages.sh build
cmake -S . -B build -G Ninja --log-level=WARNING -DCMAKE_BUILD_TYPE=Release -DEPOCHFS_BUILD_TESTS=OFF
cmake --build build --parallel "$(scripts/count_jobs.sh)" --target epochfs
