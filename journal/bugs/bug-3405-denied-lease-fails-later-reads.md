# Bug 3405: a denied lease fails the later reads of its operation

Status: fixed.

Found by a developer (a model), as the cause of bug 3336.

## Symptom

On a restricted mount, an operation that continued after `EACCES` for one object got that error for each further object whose lease it lacked. The check of a path and the update of a moved directory continue so.

## Cause

The denied need stayed in the list of the attempt, and each later request named it again.

## Fix

An attempt drops its missing needs when it returns their denial.

A tester's lead of `EACCES` from `fgetxattr` and `readlinkat` after remote renames may have this cause. It did not occur in five kinds of move beneath an unlistable directory, with or
without a suspend.

## Cost

None.

## Tests

`Attempt.ADeniedLeaseFailsNoLaterRead`
