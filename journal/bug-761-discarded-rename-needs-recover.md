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

A change to the owner of a watched object, or to the name of a watched directory, first waits for its save, which blocks
its keys. The end of a session reports a loss only if an uncommitted mutation has returned without a wait or was saved.
Otherwise the waiting calls are repeated in the next session.

A pending mutation, as for a resize, was rejected: it would block the whole directory during a cut of an office with edges.

## Tests

`tests/reproducers/faults/discarded_waiting_call_needs_recover.py` failed in its three variants, and passes.
`tests/client/unsaved_mutation_test.cpp` also checks that no call observes such a rename. It expects the error if an earlier
or later mutation has returned, or if an eviction discards a saved rename. The promise checker's run was not repeated.

## Cost

Such a call takes one more save: a round trip to the edges, or without edges to the datacenter. Calls that use the object or
change something beneath it wait meanwhile. Not timed. Objects without watchers are unaffected.
