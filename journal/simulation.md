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
| A saved epoch is lost (P1) | 1 of about 19,000 | A prefetch raised a pin to a plain exclusive lease. That was revoked while the edges were down, and the cycle check then rejected the recovered epoch. A revocation now leaves a directory's access key pinned. |
| `EACCES` for a legal call | 73 of 10,000 | A restricted client's request named an object that was unlinked meanwhile, and the denial failed an operation that no longer needed it. One retry still failed 1 of 3,000. A denial now counts only for exactly the current needs. |
| `fallocate` never completes | 13 of 4,000 | The two partial blocks of a zeroed range were fetched one at a time and evicted each other. |
| fsck reports a link without a parent pointer | 1 of 60,000 | A committed part stayed in its outbox through all rounds of the check. Such links are now a warning. |

The checks were changed to accept three answers:

- A directory whose creation was discarded answers as a removed one, with `ENOENT` instead of
  `ESTALE`. `client/operation.h` now says so.
- A restricted credential may get `EACCES` where `ESTALE` is permitted: for an orphan that it opened
  in an ended session.
- A shard may deny a restricted lease request, and a replica may time out the polling of fsck. Any
  other refusal on the wire is a violation, and so is any other `EACCES` that reaches a caller.

One failure was the workload's own: it locked the root directory without holding it open.

## 100,000 seeds

Seeds 0 to 99,999 passed on the working tree at commit 2c702b2. They took 16 minutes with 12 jobs on
a machine shared with other builds, and checked 271 million recorded answers. Seeds 100,000 to
109,999 passed at b744f86, with locks that may outlast a session.

| Rare path | Seeds that reached it |
|---|---|
| `client.epochs_discarded` | 2,186 |
| `client.memory_pushout` | 7,403 |
| `client.no_space` | 2,241 |
| `coordinator.duplicate_batch` | 9,432 |
| `coordinator.epochs_recovered` | 43,277 |
| `coordinator.outbox_resumed` | 1,488 |
| `coordinator.recall_revoked` | 26,258 |
| `coordinator.recovered_epoch_rejected` | 515 |
| `edge.append_after_fence` | 94 |
| `edge.full` | 8,984 |
| `locks.holder_expired` | 3,348 |
| `node.stale_peer_fenced` | 34 |
| `participant.orphan_held_by_other_session` | 11,732 |
| `participant.revoke_keeps_pin` | 1,252 |
| `raft.old_disk_detected` | 906 |
| `raft.snapshot_installed` | 17,679 |
| `raft.snapshot_interrupted` | 3 |
| `simulation.server_lost_for_good` | 6,036 |
| `simulation.session_lost_mutations` | 18,161 |
| `space.grant_recalled` | 17,148 |

No seed reached eviction, credential revocation, a disk shortage, the limits of queues, or the
refusal of invalid requests.

## Planted bugs

Each was switched on alone for seeds 0 to 499, at commit c706a7c, before locks and `fallocate` were
simulated.

| Promise | Bug | Failing seeds | First caught by |
|---|---|---|---|
| P1 | An edge acknowledges before its sync | 17 | Saved sequence above the final watermark |
| P1 | One edge counts as a majority | 5 | The same |
| P1 | Edges save mutations under leases that are not edge-backed | 38 | The same |
| P1 | Recovery trusts any majority of edges | 6 | The same |
| P1 | Edge-backed leases are revoked while the edges are unreachable | 81 | The same |
| P1 | A Raft follower acknowledges before its sync | 0 | |
| P1 | Edges save after the client's lease has run out | 0 | |
| P2 | Half an epoch: a new leader drops the outbox | 1 | A lookup differs from the model |
| P2 | A release overtakes a validation on another shard | 0 | |
| P2 | A grant is used although a later recall overtook it | 205 | An honest batch is rejected |
| P3 | Data is sent without its mode change | 114 | A mode differs from the model |
| P3 | Mutations are accepted after a discard | 6 | Mutation before the acknowledgement |
| P3 | Pins are revoked while the edges are unreachable | 0 | |
| P4 | Release before the flush | 417 | An honest batch is rejected |
| P4 | Release before the kernel's invalidation | 93 | A cached lookup is stale |
| P4 | The client keeps its lease 20% too long | 6 | The same |
| P5 | Large writes skip the grant charge | 298 | An honest batch is rejected |
| Open files | A release does not keep the reference | 52 | `ESTALE` for an open file |

At first the second bug was missed in 1,000 seeds and the third was found once, because a fault seldom
came while only the edges held a save. The injector now strikes the client and its edges at the
instant of such a save.

The four missed bugs also escaped 3,000 further seeds. The Raft tests catch the first of them. The
likely reasons, which were not verified: the leader's own log masks the first, the edges' fence the
second, the third needs a narrow race, and the fourth predates the cycle check that depends on pins.

## Limits

- Servers are either restored from old disks, with a timeout for absent members that outlasts all
  faults, or lost for good with the default timeout. `consensus.md` explains why not both.
- Edges always return, if only with an empty disk.
- Disks lose unsynced writes, but do not corrupt data.
- Trees have at most a few hundred objects and files a few blocks, so the limits on the size of
  grants, batches and queues are not reached.
- Locks are taken on the root directory only, and a refused lock is not checked for a real conflict.
- The restricted credential owns every object, so permissions never deny a call.
- The FUSE adapter, the transport and RocksDB are not simulated.

## Review of the relaxed checks

A model that did not write the checker reviewed its three relaxations and accepted them. `ENOENT` for a
discarded directory is what a removed one answers. An orphan ends with its session, which
`docs/guarantees.md` states. `EACCES` and fsck's `ETIMEDOUT` on the wire are specified replies, and what
the calls return is still checked.
