# Bug 3531: a lookup just after a killed `link` misses it

Status: fixed.

Found by an audit of this journal (by a model), and shown by a developer (a model).

## Symptom

In 11 of 25 rounds, the parent of the killed process got `ENOENT` for the applied link.

## Cause

The fix of [bug 705](bug-705-killed-link-stays-absent.md) invalidated the name after the reply. It cannot do so earlier, because the caller holds the lock of the parent.

## Fix

The killed call gets the entry instead of `EINTR`, so the kernel updates its caches before the process exits. The invalidation remains for a file whose attributes
the mount no longer has, or whose size the kernel must refresh first.

## Tests

`tests/reproducers/programs/killed_link_is_absent_after_exit.py`.

## Cost

None.
