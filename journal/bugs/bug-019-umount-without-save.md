# Bug 19: `umount` returned before the save with `sync=relay`

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

`umount` of a cut mount succeeded, and a rename was lost with the machine. The package's helper did not
run for a mount from `epochfs mount`.

## Cause

The kernel sends DESTROY, and waits for its reply, only for a `fuseblk` mount. With the relay, the type
was `fuse`.

## Fix

Every mount without `sync=ignore` is a `fuseblk` mount. Linux 6.1 sets `destroy` for that type too
(`fuse_init_fs_context`). The relay provides its device; see [bug 27](bug-027-syncfs-without-save.md).

## What remains

With `sync=ignore` the kernel sends nothing, and only the helper waits. Bug 3019 covers bind mounts and other namespaces.

## Tests

`tests/reproducers/leads/umount_returns_before_save.py` and
`tests/reproducers/operator/umount_skips_helper_after_plain_mount.py` pass (one run each).
`test_call_with_a_relay_waits_for_the_save` in `tests/cluster/test_mount_shutdown.py` fails on 0.2.0 and
passes now. All ran on Linux 7.3 with `sync=relay`.

## Cost

Before Linux 6.18, the mount table now shows `fuseblk.epochfs` and a loop device.
