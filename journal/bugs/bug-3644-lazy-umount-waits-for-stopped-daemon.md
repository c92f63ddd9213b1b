# Bug 3644: `umount -l` waits for a stopped daemon beside another mount

Status: a limit. It is the remainder of [bug 3427](bug-3427-lazy-umount-hangs-beside-mount-namespace.md), and new in 0.4.1.

Found by a developer (a model).

## Symptom

`umount -l` of an unused mount point sleeps uninterruptibly until the daemon continues or dies. In 0.4.0 only the removal of the last mount did that.

## Cause

The removal closes the accounting file of the unmount hook. The kernel waits for that FLUSH without a timeout, whatever the flags of the unmount.

## Proof

The kernel sends the same FLUSH for a plain and a lazy unmount, and the flags of the hook's file are fixed at its open. A plain unmount must wait for the save, so that FLUSH must be sent.
Only a reply or an abort ends it. Closing the hook from another process sends the same FLUSH. The file must be on this mount, so no other daemon can serve it, and a reader of
`/dev/fuse` cannot select a request.

## Options

None was built. The watchdog could answer only by reading the daemon's other requests too. An abort of the connection would lose the unsaved changes, and without the hook a plain `umount` would not save (bug 3019).

## Tests

`tests/reproducers/mount/lazy_umount_waits_for_stopped_daemon.py` is an expected failure.
