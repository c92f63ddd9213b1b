# Bug 122: a replica copy restarts without end, and a stalled path check blocks other clients

Status: fixed.

Found by a reviewer (a model) who read the journal.

## Symptom

A copy never finished while the shard was written faster. Separately, a restricted request that
waited for an ancestor of a cut office blocked all other users of its object.

## Cause

The log outran each attempt. The request kept its claims while it waited for another shard.

## Fix

After a copy has restarted once, the leader appends nothing while the copy lags by three quarters of
the log and has made progress within a second. A path check that has had no answer for a second
gives up its claims until the answer arrives.

## Tests

`RaftMembership.CopyFinishesAlthoughTheShardIsWrittenFasterThanItIsCopied` and
`tests/trust/cut_ancestor_test.cpp` failed without the fixes and pass with them. Both are simulated;
neither fault was shown on real processes.

## Cost

During such a copy, the shard accepts writes only at its pace.

## Limit

A new leader still starts a copy again.
