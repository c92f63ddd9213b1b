# Bug 835: a repeated import keeps a hard link that the source has split

Status: fixed.

Found by an independent tester (a model).

## Symptom

One of two hard links in the source is replaced with a copy that has the same times, and both files have a link outside
the source, as after `cp -al`. A repeated import succeeds and leaves the names linked. A write to one changes the other.

## Cause

`is_finished_copy` detects a split only by `link_count <= st_nlink`, and `st_nlink` counts outside links. Nothing keeps
two source files from reusing one copy.

## Fix

Only the first source file may reuse a copy that has several names. Each other one is copied again.

## Tests

`tests/reproducers/operator/repeated_import_keeps_removed_hard_link.py` showed it in 3 of 3 runs.
The control passed in 3 of 3. The script passes with the fix.

## Cost

A repeated import keeps one inode id in memory for each reused copy with several names.
