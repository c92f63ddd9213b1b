#!/usr/bin/env bash
# Usage: test_stock_system.sh PACKAGE [PYTEST_ARGUMENT...]
# Boots Debian 12 with its Linux 6.12 and systemd under QEMU, without a network, and installs PACKAGE
# from scripts/package.sh. The guest runs tests/stock_system/run_tests.sh.
# Set QEMU_ACCELERATOR=kvm and QEMU_CPU_COUNT on a host with hardware virtualization.
set -euo pipefail
package=$(realpath -e -- "${1:?Usage: test_stock_system.sh PACKAGE [PYTEST_ARGUMENT...]}")
cd "$(dirname "$0")/.."
scripts/install_packages.sh virtual-machine

guest_packages="$(dpkg-deb --field "$package" Depends | sed 's/ ([^)]*)//g'),
  linux-image-6.12-amd64, systemd-sysv, dbus, udev, acl, attr, g++, iproute2, make, plocate, procps,
  python3-pytest, python3-pytest-timeout, python3-pytest-xdist, strace"
root_directory=build-stock-system/root-$(md5sum <<<"$guest_packages" | cut -c -8)
if [[ ! -d $root_directory ]]; then
  mkdir -p build-stock-system
  rm -rf --one-file-system "$root_directory.partial"
  mmdebstrap --variant=apt --include="${guest_packages//[[:space:]]/}" bookworm \
    "$root_directory.partial"
  printf '#!/bin/sh\nmount /dev/vdb /opt && systemd-run /opt/tests/stock_system/run_tests.sh\n' |
    install /dev/stdin "$root_directory.partial/etc/rc.local"
  mv "$root_directory.partial" "$root_directory"
fi

run_directory=$(mktemp -d build-stock-system/run-XXXXXX)
trap 'rm -r "$run_directory"' EXIT
mkdir "$run_directory/input"
cp -r docs packaging pyproject.toml tests "$run_directory/input"
cp "$package" "$run_directory/input/epochfs.deb"
for argument in "${@:2}"; do
  echo "$argument"
done >"$run_directory/input/arguments"
mkfs.ext4 -q -d "$root_directory" "$run_directory/root.img" 24G >/dev/null
mkfs.ext4 -q -d "$run_directory/input" "$run_directory/input.img" 1G >/dev/null

# With several emulation threads, QEMU 7.2 crashes a kernel that patches its own code.
timeout 2h qemu-system-x86_64 -accel "${QEMU_ACCELERATOR:-tcg,thread=single}" -cpu Nehalem,+aes,+pclmulqdq \
  -smp "${QEMU_CPU_COUNT:-2}" -m 8G -nic none \
  -display none -serial file:build-stock-system/console.log -serial stdio \
  -kernel "$root_directory/vmlinuz" -initrd "$root_directory/initrd.img" \
  -append "root=/dev/vda rw console=ttyS0" \
  -drive "file=$run_directory/root.img,format=raw,if=virtio,cache=unsafe" \
  -drive "file=$run_directory/input.img,format=raw,if=virtio,cache=unsafe" </dev/null |
  tee "$run_directory/output"
grep -q '^guest_exit_status=0' "$run_directory/output"
