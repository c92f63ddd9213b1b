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

Each seed draws its own topology, limits, and mix of actions and faults. About one seed in ten has no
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

The checks were changed to accept four answers:

- A directory whose creation was discarded answers as a removed one, with `ENOENT` instead of
  `ESTALE`. `client/operation.h` now says so.
- A restricted credential may get `EACCES` where `ESTALE` is permitted: for an orphan that it opened
  in an ended session.
- A shard may deny a restricted lease request, and a replica may time out the polling of fsck. Any
  other refusal on the wire is a violation, and so is any other `EACCES` that reaches a caller.
- After a discard, a name gives `EIO` also if only a call that never returned has changed it. Its
  mutation is part of the discarded epochs.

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

## The first planted bugs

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

The four missed bugs also escaped 3,000 further seeds. A later, independent set of 12 bugs showed the
same weakness: the simulator missed six. The sections below describe the response.

## The cost of work

An independent check of release 0.1.0 found faults that 81,000 seeds had passed: a batch or a lease
table that takes a leader longer than an election timeout, and operations that retry each other. Every
simulated task took no time, and no tree had more than a few hundred objects.

A task still runs at one instant, which keeps the sequential model exact. The work that it charges
keeps its thread busy afterwards, moves the thread's own clock, and delays each message that it sends
after that work. Background work delays only its completion.

| Measure of work | Outcome |
|---|---|
| Measured CPU time | Not built. A seed would not replay. |
| Records and bytes of the store, the log and the network | Used for time. It was too little for a bound: the store sees pages of many records, and compressed blocks. With these alone, 0.1.0 passed the scenario of sparse writes. |
| Heap allocations, through a replaced `operator new` | Added for the bounds, at 200 ns each and 250 ns per KiB. They cover all code without instrumentation. They take no simulated time, because static initialization changes them between two runs of a seed. |
| Slowing each scanned record so that 10,000 lease ranges stand for 20 million | Failed. The ranges fill few pages, so 0.1.0 passed. |
| The difference between failovers with and without the ranges, extrapolated | Used. 19,336 ranges raised the work from 1.7 to 6.1 ms in 0.1.0, which extrapolates to 4.5 s, and from 1.8 to 1.9 ms afterwards. A second election round added up to 5 ms in 2 of about 170 runs, so the cheapest of three failovers counts. |

The unit costs are estimates, not measurements. The bounds are meant to detect growth. A task may cost
50 ms, or 10 ms in the scenarios that shrink the slices, and a Raft batch may have 16 MiB.

Large sizes are not part of the random workload, because the reference model holds each file as a string
and copies itself at each loss. One seed in ten runs a stress scenario instead: a script with random
sizes, topology and timing, under the same invariants. `simulate 9 COUNT --step 70` runs only the first
of the seven, `simulate 19 COUNT --step 70` the second, and so on.

## Invariants and targeted faults

A broken rule of a protocol usually needs several further faults before a call sees a wrong answer.
`tests/simulation/invariants` therefore checks the rules themselves, on each message. Two kinds of
fault reach the states in which they matter:

- Each seed selects some message types. Each type is delayed, loses its connection or causes a host
  fault at its own limited rate, so a rare handshake fails as often as a heartbeat.
- Four faults have several steps: a stale majority, a failover while a client is isolated, a cut
  during a recovery, and a restart with other settings.

The table shows the 12 independent bugs, each switched on alone at commit de455a3, for the seeds 0 to
399 that the tests run.

| Bug | Caught by | Failing seeds | First seed |
|---|---|---|---|
| Unsaved epochs are not sent to the edges | Without faults, each sealed epoch goes to an edge or is committed | 10 | 43 |
| An edge does not fence a recovered session | The edge reports the fence after it has answered a recovery | 17 | 5 |
| A follower acknowledges before its sync | The acknowledged entry is among the log's unsynced records | 370 | 0 |
| A replica votes before it has caught up | A leader replaces a committed entry, or a vote ignores one | 21 | 1 |
| The log is trimmed without a flush of the store | An operation is stuck after the faults | 38 | 5 |
| A new leader gives sessions half a lease | An expiry precedes the session timeout | 60 | 1 |
| A renewal is confirmed without a quorum | No follower has answered since the request | 325 | 0 |
| A session expires a quarter too early | An expiry precedes the session timeout | 281 | 1 |
| A session ends before its outbox is empty | The end overtakes an unanswered part | 21 | 13 |
| A peer's request is answered before the commit | No follower has answered since the request | 253 | 0 |
| A deposed leader's connection is admitted | A hello follows a later one | 6 | 24 |
| A part is applied twice | fsck, or the final space accounting | 10 | 7 |

### The faults of 0.1.0

Each draw ran on e783d9c, the last commit before the fixes. The fixes were not reverted one by one on
later code.

| Fault | Draw and check | Failing seeds | First seed |
|---|---|---|---|
| An old disk loses committed data | Stale majority with an outage of up to 40 s; a leader replaces a committed entry | 7 of 400 | 1 |
| A lower `lease` gives stale reads | Restart with other settings; a session expires while its client's lease is valid | 12 of 400 | 22 |
| An isolation shorter than the lease discards work | Only such cuts; no session may expire. A check for lost mutations alone failed 1 of 400. | 17 of 400 | 23 |
| Scattered small writes, also in a recovery | A task's cost, and 1 KiB of log per write | 6 of 6 | 9 |
| A slow apply costs the leadership | A long batch with store writes 2,000 times slower; no election | 3 of 6 | 89 |
| A new leader loads all leases | The extrapolated work of a failover | 6 of 6 | 29 |
| Blocked operations retry each other | 20 attempts per operation | 6 of 6 | 39 |
| A cut during a recovery blocks files that were only read | A write from another site completes during the cut | 3 of 6 | 119 |
| Mounts serve the state that a restore has lost | An old mount agrees with a new one, or fails with `EIO` | 4 of 6 | 129 |
| `ENOSPC` far below the size in `df` | 80% of the reported capacity is writable | 6 of 30 | 139 |
| Unequal disks put all sessions on one shard | No shard gets more than half | 7 of 30 | 69 |

No seed builds a proposal of 2 GiB. The bounds on a batch and on amplification stand in for it.

### What the new draws found in the fixed code

| Symptom | Cause |
|---|---|
| 512 blocked operations took 1.8 s of CPU time to simulate | The client's retries were fixed, but the shard evaluated every waiter on every event. A profile showed it, not a check. The scenario now bounds the evaluations. |
| A task of a new leader exceeded its bound, in 3 of 40 long batches | It read and parsed the outboxes of all sessions at once. |
| A slow store caused an election, in 2 of about 140 long batches | A stalled leader handed over to a follower that was as far behind. A successor must now have applied what was committed a second earlier. |
| `ENOSPC` at 75%, in 1 of about 240 runs | Four writers shared the servers, and a file was created on a shard that was almost full. |
| An operation waited 21 s without a fault, in 1 of 12,000 seeds | An idle client repeats the downgrade of its leases on each check, here every 75 ms, while earlier ones are unfinished. The resulting recalls probably delay those of other sessions. Not fixed. |
| A session expired after two isolations of 2.9 and 2.7 s, with a lease of 3 s, in 1 of 14,000 seeds | The session was no longer renewed, because a recall had made no progress. A recall is extended by at most one lease for the time that its holder is unreachable. Nothing was lost in this run. Not fixed. |

A fault's duration must follow the session timeout. When that timeout grew beyond the lease, faults that
were measured in leases would have expired fewer sessions without failing any test. Each group of seeds
in the tests now has to reach a few probes.

The simulation tests took 37 s of CPU time before these changes and 67 s after, at `-O1` on a loaded
machine.

## Limits

- Edges always return, if only with an empty disk.
- Disks lose unsynced writes, but do not corrupt data.
- A server that is lost for good is declared lost once the faults end, so no seed shows that a restart
  succeeds without that command.
- The largest sizes are 8,000 mutations in a batch, 3,000 patched blocks, 25,000 lease ranges and 600
  blocked operations. Processing that neither allocates nor uses a simulated component is free.
- The scenario of a long batch shrinks an edge's reply along with the slices. A recovery parses and
  folds a whole reply in one task, which costs an estimated 46 ms for 740 KB.
- Sanitizer builds do not count allocations.
- Only `lease` and `rebuild_delay` change between restarts.
- Locks are taken on the root directory only, and a refused lock is not checked for a real conflict.
- The restricted credential owns every object, so permissions never deny a call.
- The transport and RocksDB are not simulated. `tests/kernel_model` simulates the kernel's caches.

## Review of the relaxed checks

A model that did not write the checker reviewed its first three relaxations and accepted them. `ENOENT` for a
discarded directory is what a removed one answers. An orphan ends with its session, which
`docs/guarantees.md` states. `EACCES` and fsck's `ETIMEDOUT` on the wire are specified replies, and what
the calls return is still checked.
