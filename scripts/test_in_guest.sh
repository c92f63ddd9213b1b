#!/usr/bin/env bash
# Usage: run_on_kernel.sh VERSION scripts/test_in_guest.sh REPORT_PREFIX
# Runs the tests whose result depends on the kernel, and writes REPORT_PREFIX*.xml.
set -euo pipefail
cd "$(dirname "$0")/.."

: "${EPOCHFS_GUEST_KERNEL:?is unset; start this script with scripts/run_on_kernel.sh}"
export PYTHONDONTWRITEBYTECODE=1
pytest=(/usr/bin/python3 -m pytest -v -p no:cacheprovider tests/reproducers/test_reproducers.py)
exit_status=0
"${pytest[@]}" --junit-xml="$1-sync.xml" -m calls_sync tests/cluster/test_mount_command.py || exit_status=1
"${pytest[@]}" --junit-xml="$1.xml" -m "not calls_sync" -n 4 --dist loadgroup \
  tests/cluster/test_{mappings,mount_shutdown,sync_relay}.py || exit_status=1
exit "$exit_status"
