# Bug 536: a rename is restarted for its own source

Status: fixed.

Found by the kernel model.

## Symptom

A directory rename failed with `ESTALE`. The fix of bug 70 exposed it.

## Cause

The daemon's own walk had found the directory under the target's name. That counted as an outdated target dentry,
although the kernel sends no rename of an inode onto itself.

## Fix

The check of the target skips the inode of a current source.

## Tests

Seed 1003530818 of the kernel model failed before the fix, and passes with it.

## Cost

None.
