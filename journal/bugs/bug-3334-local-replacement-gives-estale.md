# Bug 3334: `open` gives ESTALE beside a rename or hard link on the same mount

Status: open.

Found by an independent tester (a model), in the fixes for 0.4.1.

## The tester's report

REGRESSION of 59164989; 0.4.0 passes. No fault, one mount. Breaks X1 and X5 (ESTALE only for races with another mount).
Script: tests/reproducers/permissions/local_replacement_gives_estale.py.

A user renames a 0600 file from another directory into place, and then makes it 0644. While that repeats, 414 of 7,312 opens by another user
give ESTALE. After ONE such publication, a loop of `ln` and `rm` of a second link gives 250 of 11,102. 0.4.0 and the control: 0.
An exploratory run also gave ESTALE in getxattr, listxattr, stat and opendir, and for a file or directory that moves into a 0700 directory and back.

Cause (read): has_departed stays true for as long as the former state {old parent, 0600} is recorded. Each local unlink or move calls add_file, whose
`directories_.erase(file_id)` drops all callers' checks, also that of the restarted walk's LOOKUP. The kernel restarts only once. For a directory,
add_directory clears the checks.
Proposed fix: keep the checks per former state, so that a caller whose LOOKUP followed the departure from that parent stays checked, and a later unlink
restarts it only if the state at THAT unlink granted less.

## Why its cause stays

It comes from the fix of bug 3027, which exposed data. That bug was worse. No fix was tried yet.

## Partial fix

A restarted call ignores the states that had ended before its restart. In one run, 8 and 12 opens still failed, instead of 414 and 250.
Probably a request that is held during the restart keeps those states in use. What remains is to keep the checks per former state.

## Tests

`tests/reproducers/permissions/local_replacement_gives_estale.py`, and a second tester's `tests/reproducers/programs/hard_links_of_loosened_file_give_estale.py`
