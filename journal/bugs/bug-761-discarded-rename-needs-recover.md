# Bug 761: the discard of a `rename` that had not returned needs `recover`

Status: partly fixed.

Found by the promise checker, once in an hour with `--edges 0 --seed 5101` at 2e7b8d70.

## Symptom

"P4 no error if nothing was lost" was violated. A cut began 12 ms into the `rename` of a directory, and the session
expired. That call failed with `EIO`. Its mutation was the only one discarded, yet all changes failed until `recover`.

## Cause

A `rename` or `chown` that waits for watchers (bug 70) was an ordinary mutation, which other calls could use. Only its
reply was held. A mutation that waits for its save, as with `sync=always`, also counted as returned, although no call can use it.

## Fix

The end of a session reports a loss only if an uncommitted mutation has returned without a wait or was saved. Otherwise the
waiting calls are repeated in the next session. That covers `sync=always`.

## Failed attempts

A change to the owner of a watched object, or to the name of a watched directory, was made to wait for its save, which blocks its
keys. That fixed the reported case, but caused [bug 880](bug-880-waiting-rename-keeps-stale-mapping.md) with default options.
Its silent old data is worse than this error, so the change was undone, together with its unit tests.

A pending mutation, as for a resize, was rejected: it would block the whole directory during a cut of an office with edges.

## Tests

`tests/reproducers/faults/discarded_waiting_call_needs_recover.py` failed in its three variants. It passes with `--sync-always`,
and the other two are expected failures. `tests/client/unsaved_mutation_test.cpp` also checks that no call observes a waiting
rename, and that the eviction of a saved one is a loss.

## Cost

None.
