#!/usr/bin/env bash
# Usage: run_on_kernel.sh VERSION scripts/test_in_guest.sh INDEX/COUNT|periodic [PYTEST_OPTION...]
# Runs a shard of the tests whose result depends on the kernel, or the test of its periodic write-back.
set -euo pipefail
cd "$(dirname "$0")/.."

: "${EPOCHFS_GUEST_KERNEL:?is unset; start this script with scripts/run_on_kernel.sh}"
# A FUSE mount may dirty 1% of the mean of these limits, and some scripts need 120 MiB.
# They are the defaults of a machine with 96 GiB.
echo $((19 << 30)) >/proc/sys/vm/dirty_bytes
echo $((19 << 29)) >/proc/sys/vm/dirty_background_bytes
if [[ $1 == periodic ]]; then
  selection=(-k periodic_relay)
else
  selection=(-k "not periodic_relay" --shard="$1")
  # The periodic write of the sync relay would save changes that a test expects to be unsaved.
  echo 0 >/proc/sys/vm/dirty_writeback_centisecs
fi
export PYTHONDONTWRITEBYTECODE=1
exec /usr/bin/python3 -m pytest -v -p no:cacheprovider tests/reproducers/test_reproducers.py \
  tests/cluster/test_{mappings,mount_shutdown,sync_relay}.py \
  'tests/cluster/test_mount_command.py::test_sync_saves[auto]' "${selection[@]}" "${@:2}"
