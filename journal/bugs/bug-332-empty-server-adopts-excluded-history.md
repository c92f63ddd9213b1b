# Bug 332: an empty server adopts the history of an excluded one

Status: fixed.

Found by an independent tester (a model) who tested the fix of [bug 205](bug-205-returning-server-undoes-restore.md).

## Symptom

A server with a replaced disk stayed `down` while an excluded server was running.

## Cause

It stored the first map that it received, which could be that of the excluded server.

## Fix

A server whose map has diverged from that in the probe of the root shard's leader passes its history to no
peer that could still join either. See [bug 347](bug-347-abandoned-servers-stop-restored-cluster.md).

That needs a leader of the root shard. So an empty server takes its first map from Raft peers only once they form a
majority of that shard's servers with it.

## Tests

`tests/reproducers/operator/empty_server_adopts_excluded_history.py` and
`MapHistory.EmptyServerDoesNotAdoptTheHistoryOfAMinority` pass. The latter fails without the check of the majority.

## Cost

An empty server gets no map while most servers of shard 0 are down.
