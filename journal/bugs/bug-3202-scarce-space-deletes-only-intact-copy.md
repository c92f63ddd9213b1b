# Bug 3202: a server that is short of space deletes the only intact copy

Status: fixed.

Found by a reviewer (a model), in the manual and the journal of 0.4.0.

## Symptom

A store that does not open moves to `damaged/`. With scarce space the server deleted it at the first chunk of the new copy, although a block was damaged on all other replicas.

## Cause

The fix of bug 129 took any write of a leader as proof that the shard has its data.

## Fix

`StoreMaintenance::check_retired_files` requires a store without damage that has applied an entry of the current term. A replica that has no usable
store asks its leader for a scrub, and may delete the files once that has left no damage, so that the copy still fits.

## Cost

If the copy does not fit, the server's disk stays full until the end of that scrub, which runs at 64 MiB/s by default. It stays full until an operator
acts if the leader's damage remains, or if the leader runs 0.4.0.

## Tests

`tests/reproducers/core/scarce_space_deletes_only_intact_copy.py`, also with `--control`, and `RaftDamage.RetiredFiles*`. They replace the test of `has_applied_batch`, which is gone.
