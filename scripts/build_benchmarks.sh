#!/usr/bin/env bash
# Installs and builds what bench/suite.py needs.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install_packages.sh build benchmark
cmake -S . -B build -G Ninja --log-level=WARNING -DCMAKE_BUILD_TYPE=Release -DEPOCHFS_BUILD_TESTS=ON
cmake --build build --parallel "$(scripts/count_jobs.sh)" \
  --target epochfs delay_link fuse_floor lease_holders mutation_benchmark
