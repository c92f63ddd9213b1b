# Bug 3362: the simulator expects the space that a silent writer has freed

Status: fixed. The checker demanded more than the manual promises.

Found by an independent tester (a model), in 40,000 new seeds of `simulate`.

## Symptom

At edc627d0, a write of seed 9231050 gets `ENOSPC` although the reference model is less than 80% full.

## Cause

Another mount truncated a file that filled half of the capacity, saved that on its edges, and crashed together with them. The servers received the truncation over 40 s later, and were really too full until then.
The model freed the space at once. But a shard [skips a writer](../../docs/internals/space.md) that does not answer for 5 s, or whose session has expired.

## Fix

The checker counts freed space as used only if another session had not committed the mutation when the refused call started, and either left it uncommitted for 5 s of that call, or expired before both its commit and the refusal.
A first version counted the 5 s from the previous event of the history, and any later expiry. The review rejected both.
A refusal that does not wait for a reachable writer's deletions is still a violation. With this change on edc627d0, the seed passes.

## Rejected: waiting for the silent writer

The servers receive the same input whether or not an unreachable mount has deleted the files that it has leased. They could wait whenever those files are large. A mount that fills the file system
and is then cut off would make every other write wait for the end of the cut, instead of giving the promised `ENOSPC`. This was not built.

## Tests

`RefusalAfterTruncation.*` in `tests/simulation` covers both sides of each condition.

## Cost

None. Only a test changed.
