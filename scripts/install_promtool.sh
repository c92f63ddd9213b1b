#!/usr/bin/env bash
# Provides build/promtool, which tests the alert rules, unless promtool is installed. Debian 12
# has it only in the package prometheus, whose installation would start a server, so that is unpacked.
set -euo pipefail
cd "$(dirname "$0")/.."

if command -v promtool >/dev/null || [[ -x build/promtool ]]; then
  exit 0
fi
directory=$(mktemp --directory)
trap 'rm -r "$directory"' EXIT
(cd "$directory" && apt-get --quiet download prometheus && dpkg-deb --extract ./*.deb .)
install -D "$directory/usr/bin/promtool" build/promtool
