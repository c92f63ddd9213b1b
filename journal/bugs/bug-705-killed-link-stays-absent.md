# Bug 705: a killed `link` takes effect, but stays absent on its own mount

Status: fixed.

Found by a reviewer (a model) who ran further seeds of the kernel model.

## Symptom

In seed 5996, a directory kept its old time after a killed `link`. On a real kernel, a `linkat` of a descriptor was killed
while it waited for its save. Other mounts then had the name, but its own gave `ENOENT` and the parent's old time.

## Cause

The reply to an applied LINK can wait for a save, or until the daemon can read its system call. A fatal signal answered it
with `EINTR`, so the kernel kept its caches. Only a mutation that waited for its commit invalidated them.

## Fix

That reply starts an invalidation of the name, and of the attributes of the parent and the file. As for such a mutation, it is
asynchronous, so a call just after the signal could still miss the link: [bug 3531](bug-3531-killed-link-absent-after-exit.md). A killed `fchmod` did not show the bug.

## Tests

`tests/reproducers/programs/killed_link_stays_absent_on_own_mount.py` and seed 5996 fail without the fix, and pass with it.

## Cost

One invalidation for each killed `link`.
