# Bug 665: `/proc/PID/exe` keeps the old name of a file that another mount has renamed

Status: a limit.

Found by an independent tester (a model).

## Symptom

After `mv tool tool.old` on another mount, the link gave `tool`, and after a lookup `tool (deleted)`. So does `/proc/PID/fd`.

## Cause

The kernel builds those links from its dentries, without a request. No notification moves a dentry, and a lookup moves only
that of a directory: `d_splice_alias` takes another name of a file for a hard link.

## Attempts

None was built. Only a `rename` on this mount moves the dentry of a file. The daemon would have to call it, and answer its own
lookups with the former state while other callers use the same dentries. Such dentries lost data in
[bug 5](bug-005-rename-moves-outdated-dentry.md).

## Tests

`tests/reproducers/programs/moved_program_has_old_executable_path.py` is an expected failure.

## Limit

In Linux 6.12, `d_splice_alias` (`fs/dcache.c`) moves an existing dentry only for a directory, and `fuse_notify` (`fs/fuse/dev.c`)
has no notification that moves one.
