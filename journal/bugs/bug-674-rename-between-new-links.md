# Bug 674: a rename between two new links of one file leaves the wrong dentry

Status: fixed.

Found by an independent tester (a model).

## Symptom

While a `rename` waited for its leases, other mounts made both of its names links of one file. An `open` of the target with
`O_TRUNC` then emptied the previous source, whose saved data was lost.

## Cause

Such a rename changes nothing, and the client returned before the check of
[bug 5](bug-005-rename-moves-outdated-dentry.md). The kernel still moved its outdated dentry, with its timeout.

## Fix

That case runs the same checks as any other rename, also for an exchange, so the call restarts.

## Tests

`tests/reproducers/history/rename_between_new_links_truncates_other_file.py` failed before, and passes.

## Cost

Such a rename acquires the leases of the file. It reaches the daemon only after a race.
