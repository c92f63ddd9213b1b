# Bug 761: the discard of a `rename` that had not returned needs `recover`

Status: fixed.

Found by the promise checker, once in an hour with `--edges 0 --seed 5101` at 2e7b8d70.

## Symptom

"P4 no error if nothing was lost" was violated. A cut began 12 ms into the `rename` of a directory, and the session
expired. That call failed with `EIO`. Its mutation was the only one discarded, yet all changes failed until `recover`.

## Cause

A `rename` or `chown` that waits for watchers (bug 70) was an ordinary mutation, which other calls could use. Only its
reply was held. A mutation that waits for its save, as with `sync=always`, also counted as returned, although no call can use it.

## Fix

The end of a session reports a loss only if an uncommitted mutation has returned without a wait or was saved. Otherwise the
waiting calls are repeated in the next session. A change to the owner of a watched object, or to the name of a watched directory,
waits for its save and blocks its keys until then, so it is repeated too.

## Failed attempts

That wait first caused [bug 880](bug-880-waiting-rename-keeps-stale-mapping.md), so release 0.3.0 lacks it. It returned with the fix of that bug.

A pending mutation, as for a resize, was rejected: it would block the whole directory during a cut of an office with edges.

## Tests

`tests/reproducers/faults/discarded_waiting_call_needs_recover.py` failed in its three variants, and passes.
`unsaved_mutation_test.cpp` and `watched_rename_test.cpp` in `tests/client` also check that no call observes a waiting
rename, and that the eviction of a saved one is a loss.
