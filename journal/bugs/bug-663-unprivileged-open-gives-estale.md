# Bug 663: without root, `>> file` gives `ESTALE` after another mount's `chmod`

Status: fixed.

Found by an independent tester (a model).

## Symptom

After a completed `chmod 555` of a directory, the first `open` with `O_CREAT` in it failed with `ESTALE`. So did other changes
of its entries.

## Cause

A daemon without root refreshes the kernel's mode through a descriptor. It opened the path for that only if the waiting call
was unknown or held no lock. For the others the mode stayed unconfirmed, so a fence restarted the call, and then the permission
check restarted it again.

## Fix

A call that may hold a directory's lock is treated like an unknown one: the daemon opens the path, and waits for at most 1 s.

## Tests

`tests/reproducers/permissions/unprivileged_open_gives_estale_after_chmod.py` failed before, and passes. In about 800 random
cases each, the tester's comparison with ext4 found 44 differences before and none after.

## Cost

One path walk by the daemon after such a `chmod`. If that walk needs a lock of the waiting call, the call waits for 1 s, and
can then still get the `ESTALE` of [bug 72](bug-072-estale-after-second-race.md).
