# Simulation

## Problem

The promises must hold under faults whose interesting timings are microseconds wide, and a failure
must be reproducible. A checker for concurrent histories usually searches for a linearization, which
is slow and says little when it fails.

## Design

All processes run on one seeded scheduler, so true time is known. Under leases, a call that does not
block takes effect at one instant. One sequential model therefore predicts every answer exactly, and
nothing is searched.

The exception is a session that expires with unsaved mutations. Whether a mutation is lost is known
only afterwards, so the history is checked at the end of the run, against each session's final
watermark. A lost mutation goes into a private copy of the model that only its session reads.

| Option | Outcome |
|---|---|
| Check while running, and roll back on expiry | Not built. Others can see the rollback before the checker learns the watermark. |
| Random reads of the kernel cache stub | Not built. Serving each answer at the last instant that it may be kept tests its whole lifetime with one event. |
| Keepalives as events | Not built. A timeout is scheduled only while keepalives could not arrive, so an idle connection costs nothing. |
| Faults at random times and on random messages only | Too weak for the edges; see the planted bugs. |

Each seed draws its own topology, limits, and mix of actions and faults. One seed in ten has no
faults and must see no expiry and no wait over 20 s. After the faults end, every operation must
complete, a new client reads and deletes the whole tree, fsck must be clean, the shards must account
for the root directory only, 80% of a limited capacity must be writable, and the replicas must agree.

`simulate FIRST COUNT` runs seeds in parallel. `simulate -v SEED` replays one, and `-vv` adds the
messages. A seed replays only on the code that it ran on.

## Bugs found

| Symptom | Seeds | Cause |
|---|---|---|
| Servers abort after a restart | 16 of 200 | Block lengths and session outcomes had the same record prefix. |
| An honest batch is rejected, and its mutations are lost | 1 of 2,000 | One recall erased a changed directory from the client's cache. A second recall, of a removed name, then found no change to wait for and released at once. |
| Livelock without faults | 9 of 2,000 | An operation that gave up an early lease forgot the later ones that it needed. Remembering its longest attempt was a wrong first fix (6 of 10,000): the path can become shorter. It keeps the union of all attempts. |
| Waits of 28 s without faults | 2 of 10,000 | An old operation joined a younger one's lease request and so lost its priority. |
| fsck never completes | all | The replica was given the store without the wrapper that takes the snapshots. |
| fsck reports that replicas differ | 6 of 20,000 | A resent request put two markers with one id into the log, and a restarted replica took its snapshot at the second. |

The model was changed once to accept an answer: a directory whose creation was discarded answers as a
removed one, with `ENOENT` instead of `ESTALE`. `client/operation.h` now says so.

## Planted bugs

Each was switched on alone for seeds 0 to 499.

| Promise | Bug | Failing seeds |
|---|---|---|
| P1 | An edge acknowledges before its sync | 17 |
| P1 | One edge counts as a majority | 5 |
| P1 | Edges save mutations under leases that are not edge-backed | 38 |
| P1 | Recovery trusts any majority of edges | 6 |
| P1 | Edge-backed leases are revoked while the edges are unreachable | 81 |
| P1 | A Raft follower acknowledges before its sync | 0 |
| P1 | Edges save after the client's lease has run out | 0 |
| P2 | Half an epoch: a new leader drops the outbox | 1 |
| P2 | A release overtakes a validation on another shard | 0 |
| P2 | A grant is used although a later recall overtook it | 205 |
| P3 | Data is sent without its mode change | 114 |
| P3 | Mutations are accepted after a discard | 6 |
| P3 | Pins are revoked while the edges are unreachable | 0 |
| P4 | Release before the flush | 417 |
| P4 | Release before the kernel's invalidation | 93 |
| P4 | The client keeps its lease 20% too long | 6 |
| P5 | Large writes skip the grant charge | 298 |
| Open files | A release does not keep the reference | 52 |

At first the second bug was missed in 1,000 seeds and the third was found once, because a fault seldom
came while only the edges held a save. The injector now strikes the client and its edges at the
instant of such a save.

## Limits

- Servers are either restored from old disks, with a timeout for absent members that outlasts all
  faults, or lost for good with the default timeout. `consensus.md` explains why not both.
- Edges always return, if only with an empty disk.
- Disks lose unsynced writes, but do not corrupt data.
- Trees have at most a few hundred objects and files a few blocks, so the limits on the size of
  grants, batches and queues are not reached.
- The FUSE adapter, the transport and RocksDB are not simulated.
