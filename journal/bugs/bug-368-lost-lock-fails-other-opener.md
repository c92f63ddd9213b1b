# Bug 368: a process that held no lock gets `EIO` after the holder has closed its file

Status: fixed from Linux 6.9 on, and a limit before.

## Found by

An independent tester (a model).

## Symptom

Its writes to an unrelated file failed, because it had the locked file open too.

## Cause

FUSE does not relate a handle to a descriptor. So once the opener has closed the file or exited, each process
with any descriptor of it counts as a holder.

## Failed attempts

A process counted only if it and its ancestors had more open file descriptions of the file than they had
opened themselves. That let a real holder write, which is [bug
514](bug-514-lost-lock-holder-overwrites-file.md), and the script still failed in one of three runs. It was
undone.

## Fix

Before it refuses a call, the daemon asks the kernel. It duplicates each suspected descriptor with `pidfd_getfd`, and
calls `ioctl` on it. That request names the descriptor's handle. A write-back relies on the last result for each
opener, because an exiting process cannot be probed. A `close` waits until the duplicates are closed, so they prolong
no lock.

A descriptor of the same file on another mount of the machine also counted. The device numbers are now compared.

## What remains

If the daemon may not trace a process, that process counts as a holder as before. Assuming the opposite would let a
real holder write.

## Tests

`tests/reproducers/sharing/close_of_lost_lock_fails_other_process.py` passed in one run of each variant, and so did the
scripts of bugs 58, 510 and 514. `test_only_the_descriptor_of_a_lost_lock_makes_a_holder` and
`test_a_descriptor_on_another_mount_makes_no_holder` got `EIO` before the fix, and pass.
`test_a_hidden_opener_of_the_file_is_no_holder` is an expected failure.

## Cost

While a descriptor with a lost lock is open, each change by a suspected process takes two more requests.

## Resolution

A daemon that may not trace is [refused](../root-only-daemon.md). A thread with its own descriptor table still counted as a holder, because
`pidfd_getfd` reached only the table of the main thread. The probe now opens each table's thread with `PIDFD_THREAD`, which Linux 6.9 added.
Older kernels cannot duplicate such a descriptor. `test_another_descriptor_in_a_private_table_makes_no_holder` failed before, and passes.

## Limit before Linux 6.9

The daemon must learn which handle a descriptor in a private table has. In the source of Debian's Linux 6.1, no interface tells it:

- `pidfd_getfd` (kernel/pid.c) takes only a pidfd, and reads the table of that task. `pidfd_prepare` (kernel/fork.c) refuses a thread that does not lead its group.
- `fdinfo` (fs/proc/fd.c) has the offset, flags, mount and inode, which two opens can share. FUSE has no `show_fdinfo`. The locks that it lists are the kernel's own,
  and `fuse_file_flock` records none if the daemon implements locks.
- `kcmp` compares two descriptors. The one in the private table may be the last of its handle, so none is left to compare it with.
- Opening `/proc/PID/task/TID/fd/N` creates a new handle.

So such a process counts as a holder. The opposite assumption would let a real holder write, which is bug 514.

## Test of what remains

`test_another_descriptor_in_a_private_table_makes_no_holder` is an expected failure before Linux 6.9. It got `EIO` in one run under `scripts/run_on_kernel.sh 6.1`.
CI runs it only on the host's kernel, which has `PIDFD_THREAD`.
