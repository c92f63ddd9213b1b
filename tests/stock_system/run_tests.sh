#!/bin/bash
# Runs at each boot of the guest of scripts/test_stock_system.sh, and reports on its second serial port.
set -euo pipefail
exec &>/dev/ttyS1
cd /opt
trap 'echo "guest_exit_status=$?"; systemctl poweroff' EXIT
export EPOCHFS_BINARY=/usr/bin/epochfs HOME=/root

run_pytest() {
  python3 -m pytest --verbose --color=no "$@"
}

echo "Linux $(uname -r), system state: $(systemctl is-system-running --wait)"
# The periodic write-back saves too, which would hide a sync that does not.
sysctl --quiet vm.dirty_writeback_centisecs=0
if [[ -e $EPOCHFS_BINARY ]]; then
  run_pytest tests/stock_system/test_second_boot.py
  systemctl stop mnt-shared.mount
  systemctl stop epochfs-edge epochfs-server
  run_pytest -m calls_sync tests/cluster/test_mount_command.py
  run_pytest -m "not calls_sync" \
    tests/cluster/test_{appends,cached_attributes,callers,coherence,locks,mappings,posix}.py \
    tests/cluster/test_{page_cache_races,permission_races,watches,write_back}.py
  exit
fi
dpkg --install epochfs.deb
mapfile -t arguments <arguments
if ((${#arguments[@]} != 0)); then
  run_pytest "${arguments[@]}"
  exit
fi
run_pytest --exitfirst tests/stock_system/test_first_boot.py
trap - EXIT
systemctl reboot
