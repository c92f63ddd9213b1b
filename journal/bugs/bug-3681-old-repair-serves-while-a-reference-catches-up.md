# Bug 3681: a store that 0.4.0 has repaired serves while a reference catches up

Status: fixed. It was a remainder of bug 3200.

Found by a reviewer (a model) in the code, and shown by a developer (a model) in the Raft simulator, not on the real programs.

## Symptom

A leader whose disk stalls hands over to such a store while a reference lags briefly. The store also wins the election after a leader's crash if the
reference lacks one entry. Until it has handed over, it can answer without its dropped records, and write old values back.

## Cause

That store only counted as impaired, and an impaired leader serves.

## Fix

Its member leads, to pass its log on, but does not begin to serve while an unimpaired voter answers and can catch up from the log. A stalled leader also
prefers a damaged store to an old repair, because damage only makes reads wait.

Delaying the transfer alone would have left the election.

## Tests

`RaftDamage.ElectedOldRepairOnlyPassesItsLogToAReference` and the two tests `RaftDamageBesideStalledLeader.*PrecedesAnOldRepair` fail without the fix.
The other two tests of that suite show that the old repair still serves if the reference is down or stalled.

## Cost

Such a failover also waits for the reference to catch up and take over, or for the timeout of a voter that is down. It was not measured.
