# Bug 399: another mount's exchange of two directories detaches a mount

Status: fixed.

Found by an independent tester (a model).

## Symptom

A tmpfs beneath one of the directories was unmounted on an idle mount.

## Cause

The lookup of one new path, from the fix of bug 70, revalidated the other directory's dentry, which the kernel then
dropped.

## Fix

The daemon first moves that dentry to a temporary name in the same parent.

## Tests

`tests/reproducers/programs/remote_exchange_detaches_mounts.py` passes.

## Cost

`getcwd` can show that name until the exchange returns.
