# Bug 3336: `..` gives `ESTALE` after a move beneath an unlistable directory

Status: open.

Found by a run of `test.sh`, at b302bd6f. It is what remains of bug 3325.

## Symptom

`unlink("../output")` gives `ESTALE` three seconds after the move, and deletes nothing. That occurred in 8 of 12 concurrent runs. 0.4.0 deleted the wrong file instead.

## Cause

Not traced. The error is probably that of `follow_missed_move`, for a dentry that has not moved to its temporary name. No fix was tried yet.

## Tests

`tests/reproducers/history/parent_stays_old_beneath_unlistable_directory.py`. Its option `--old-parent`, which keeps bug 3325 a strict test, has had no independent review.
