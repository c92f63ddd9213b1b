#!/usr/bin/env bash
# Makes the Debian package, build/epochfs_VERSION_ARCH.deb.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install_packages.sh build package
scripts/build.sh
cmake --build build --target package
