# Bug 3336: `..` gives `ESTALE` after a move beneath an unlistable directory

Status: fixed.

Found by a run of `test.sh`, at b302bd6f. It is what remains of bug 3325.

## Symptom

`unlink("../output")` gives `ESTALE` three seconds after the move, and deletes nothing. That occurred in 8 of 12 concurrent runs. 0.4.0 deleted the wrong file instead.

## Cause

`find_current_name` tried to list the parent, and the shard denied that. The denied need stayed in the operation, so each lease that it lacked afterwards was
denied too, and the update ended without a path. It depended on which leases the mount held.

## Fix

The update tests the credential's rights before it lists a directory.

## Cost

None. It saves the round trips of the denial.

## Tests

`tests/reproducers/history/parent_stays_old_beneath_unlistable_directory.py` failed in 8 of 12 concurrent runs, and now in none. Its option `--old-parent` is gone.
