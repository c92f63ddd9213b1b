# Bug 3821: after a failed `chown`, a `close` loses a read into a mapping

Status: fixed.

Found by an independent tester (a model). It is a regression of the fix of [bug 3470](bug-3470-execve-leaves-killed-write-in-mapping.md); version 0.4.0 does not have it.

## Symptom

A process fails to `chown` a mapped file, or requests the size of its capabilities, and exits. Each later `close` of a writable descriptor drops the file's pages.
A concurrent direct read into the mapping then loses its data without an error.

## Cause

Those calls send the GETXATTR that announces a write, and no WRITE follows. Once their thread had exited, each FLUSH took that for a killed write.

## Fix

The daemon records the process of an announcement. A FLUSH drops the pages only if it comes from another thread of that process, which is exiting or has no further thread, as after `execve`.

## Tests

`tests/reproducers/programs/close_after_failed_chown_discards_read_into_mapping.py`, also with `--getxattr`

## Cost

One read of `/proc` for a cached write whose thread differs from that of the file's previous one.

By the code, a process still causes the drop if one of its own threads has made such a call and has exited. The read into the mapping must then be another process's.
