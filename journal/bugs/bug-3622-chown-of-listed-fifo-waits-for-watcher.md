# Bug 3622: each `chown` of a special file waits for a mount that has once listed it

Status: fixed. No release had it.

Found by an independent tester (a model), in the fix of [bug 81](bug-081-fchmod-refuses-new-owner.md).

## Symptom

After another mount's `lstat`, each `chown` of a FIFO, socket or device took 6.4 round trips, also in later passes.

## Cause

Each special file that a kernel knows is watched. An update asked the kernel to forget only unused directories, so that watch never ended.

## Fix

The update also prunes an unused special file.

## Tests

`tests/reproducers/sharing/chown_of_listed_fifos_waits_for_watcher.py`

## Cost

The first `chown` still waits for that mount. Before Linux 6.18, which cannot prune, each one does, as for a directory (bug 391).
