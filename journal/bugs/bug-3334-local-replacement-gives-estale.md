# Bug 3334: `open` gives ESTALE beside a rename or hard link on the same mount

Status: fixed.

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

## Fix

A file's former states are no longer merged by parent, and the state at a local move or unlink replaces the earlier ones in that parent. A restarted call records each object that
its lookups find, and ignores the states of that object that had ended by then. A first attempt ignored only the states that had ended before the restart; 8 and 12 opens still failed.

A request that changes nothing and has not waited is not restarted for a local move or unlink, if the object grants no more and has the same extended attributes.
It has the result that it would have had before that change. Without this rule, 1.5% of `getxattr` calls failed beside a repeated replacement.

Changes of an ancestor, and mutations, can still lose two races: [bug 3406](bug-3406-two-local-races-give-estale.md).

## Cost

A record for each distinct mode, owner and set of attributes that a file has had in a parent, instead of one per parent. A restarted thread records up to 4,096 lookups.

## Tests

`tests/reproducers/permissions/local_replacement_gives_estale.py`, a second tester's `tests/reproducers/programs/hard_links_of_loosened_file_give_estale.py`,
and `tests/reproducers/permissions/local_moves_give_estale.py` for the other calls.
