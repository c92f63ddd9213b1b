# Bug 3307: `admin status` calls a replaced server healthy, although its new machine has copied nothing

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A server's host name moved to a new machine while the old one ran. The shard was `healthy` although the new machine stayed empty, so the operator replaced a majority.

## Cause

The peers kept their connections to the old machine, which answered. Their replies to the new process went there too.

## Fix

- The receiver of a `ReplicaHello` answers with its process id. A message from another process of that server closes the connections, so the name is resolved again:
  every 2 s for a process with an empty disk, otherwise once a minute. The connection for packs follows, and their inventory starts again.
- While a process with an empty disk asks in vain, as when the name service lags, that member is not healthy.
- The leader logs a second process, and `admin status` names it.

A peer that has answered the new process sends nothing to the old one. The new process needs the answers of a quorum, so the change equals the loss of a disk.

## Tests

`tests/reproducers/operator/status_calls_empty_replacement_healthy.py`.
`RaftHealth.EmptyReplacementThatReceivesNothingMakesTheMemberUnhealthy`.

## Cost

An old machine of release 0.4.0 or earlier reports no process id. Its server then stays unhealthy, with that message, until the old machine stops.
