# Bug 3626: a walk passes an ancestor that is being closed

Status: open. It is the remainder of [bug 3624](bug-3624-acl-error-lets-walk-pass-closed-ancestor.md).

Found by a developer (a model), with the script of that bug.

## Symptom

An owner repeatedly closes a directory, loosens a file beneath it, undoes that, and opens the directory again. Another user of that mount read the file in 2 of 24 runs.
In a run of `test.sh`, a user on another mount also read one secret attribute, among 95,000 calls. The cause below does not explain that.

## Cause

By reading: the kernel can ignore a reply that denies search, and check the former mode until the thread that has changed it runs. The daemon has recorded the caller as checked by then.

## Failed attempt

In commit a12bd63a, such a reply left the caller unchecked. With the check in OPEN, all of 120 runs passed. But calls without any race then gave `ESTALE` instead of `EACCES`,
in seeds 3 and 4 of `tests/cluster/test_differential.py`. That part was undone.

## Tests

`tests/reproducers/permissions/open_passes_closed_ancestor_after_acl_error.py` is marked as a race.
Its variant `--remote` and `getxattr_reads_value_set_while_closed.py` each passed 24 of 24 runs, but the latter then failed.
Both have readers on another mount, so both are races too. No strict test guards the fix of bug 3624.
