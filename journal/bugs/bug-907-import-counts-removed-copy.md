# Bug 907: `import` counts a removed copy as copied

Status: fixed.

Found by an independent tester (a model).

## Symptom

A program has the unfinished copy of a new file open, and unlinks it. The import reports "1 copied" and exits with 0.
docs/commands.md says that it names and skips the file, and exits with 1.

## Cause

The open file still accepts writes. A new file has no temporary name, so no rename checks its inode id.

## Attempts

None, for lack of time.

## Fix

The mutation that finishes a copy checks that the copy still has its directory as a parent. A lookup of the name was rejected: it
would take the directory's lease back from the session that continues there.

## Tests

`tests/reproducers/operator/import_counts_removed_copy.py` showed it in 4 of 4 runs, and also on
an earlier build. The control passed in 2 of 2.
