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
109,999 passed at b744f86, with locks that may outlast a session. With all later draws and checks,
104,000 new seeds between 7,000,000 and 7,323,999 passed at 0b8103b, built with clang at `-O1`.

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
sizes, topology and timing, under the same invariants. `simulate 9 COUNT --step 90` runs only the first
of the nine, `simulate 19 COUNT --step 90` the second, and so on.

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

Each draw ran on e783d9c, the last commit before the fixes.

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

### Each fix disabled by itself

An uncommitted build of 2d0db8a disabled one fix at a time through an environment variable. Each ran
the seeds 0 to 399, which all pass with no fix disabled.

| Fault | Disabled fix | Caught by | Failing seeds | First seed |
|---|---|---|---|---|
| Old disk | A restarted replica accepts a majority's replies after 15 s | A leader replaces a committed entry | 14 | 16 |
| Lost server | No voter is recorded as absent | A restart without the lost server | 9 | 35 |
| Lost server | A restart waits for absent voters | The same | 10 | 35 |
| Lowered lease | A leader takes the lease from its cluster map | An expiry during the client's lease | 17 | 3 |
| Restored servers | A client's history position is not checked | An old mount lists a lost file | 3 | 59 |
| Scattered writes | No block patches | Log bytes per write | 5 | 9 |
| Long tasks | No slices | A task's cost | 9 | 19 |
| Oversized proposal | A large batch is not staged | The size of a Raft batch | 4 | 89 |
| Oversized proposal | A group commit is not split at 4 MiB | | 0, also of 4,000 | |
| Lease loading | Leases stay in the records of format version 1 | The extrapolated work of a failover | 5 | 29 |
| Blocked threads | Each event retries all operations | Attempts per operation | 5 | 39 |
| Cut shorter than the lease | A session expires after one lease | An expiry before the session timeout | 274 | 0 |
| Cut shorter than the lease | No probes over new connections | A lost mutation | 0, and 1 of 4,000 | 2,855 |
| Cut during a recovery | No revocation follows a recovered part | A write from another site is blocked | 1 | 229 |
| `ENOSPC` at 51% | Objects are created only on the home shard | 80% of the capacity is writable | 3 | 159 |
| Deleted directories | Shards report no orphans | The space is not freed | 4 | 79 |

The simulator first missed three of the faults:

- Deleted directories had no draw. A scenario now keeps references until a shard reports the orphans.
- The scattered writes of these seeds went to sparse files, whose rewritten blocks compress. Each file
  now has at least 64 incompressible blocks.
- No batch approached the limit of 16 MiB. A scenario now commits 3 to 6 MiB under a limit of 2 MiB.
  Its first version detected nothing, because a client prefers batches of 2 MiB; it now writes one epoch.

No seed builds a proposal of 2 GiB. The bounds on a batch and on amplification stand in for it.

### What the new draws found in the fixed code

| Symptom | Cause |
|---|---|
| 512 blocked operations took 1.8 s of CPU time to simulate | The client's retries were fixed, but the shard evaluated every waiter on every event. A profile showed it, not a check. The scenario now bounds the evaluations. |
| A task of a new leader exceeded its bound, in 3 of 40 long batches | It read and parsed the outboxes of all sessions at once. |
| A slow store caused an election, in 2 of about 140 long batches | A stalled leader handed over to a follower that was as far behind. A successor must now have applied what was committed a second earlier. |
| `ENOSPC` at 75%, in 1 of about 240 runs | Four writers shared the servers, and a file was created on a shard that was almost full. |
| An operation waited 21 s without a fault, in 1 of 12,000 seeds | A client whose mutations all waited for leases counted as idle, and gave up the leases that they had acquired. The fix reduced the seed's relinquish requests from 1,811 to 508. |
| Requests were stuck for over 80 s after an outage, in 1 of 60,000 seeds | A client had queued 499 downgrades of its idle leases, and each started a release of the whole shard. |
| Isolations shorter than the lease ended a session | Repeated isolations, or a leader change; see `session-timeout.md`. |
| `EEXIST` for a name that never existed, in 2 of 16,000 seeds | A creation that lacked its preferred lease mode read an entry of a pending mutation, which was later dropped. |
| `EACCES` from a lookup, in 2 of about 80,000 seeds | A block request for a file that was removed meanwhile was denied, and that error failed the operation's next call that had to wait. |
| Removed directories stayed allocated, in 2 of about 840 runs of that scenario | A leader change lost the recall that a client had asked for. The client now asks again when the orphan is reported. |
| A shard never elected a leader although all servers ran, in 1 of 60,000 seeds | After a restart of all voters, each required the log position of a learner with uncommitted entries. A directed test then showed a second deadlock: that learner's vote was counted on, although it refuses every candidate. |

A fault's duration must follow the session timeout. When that timeout grew beyond the lease, faults that
were measured in leases would have expired fewer sessions without failing any test. Each group of seeds
in the tests now has to reach a few probes.

The simulation tests took 37 s of CPU time before these changes and 67 s after, at `-O1` on a loaded
machine.

## Limits

- Edges always return, if only with an empty disk.
- Disks lose unsynced writes, but do not corrupt data.
- A restart without the lost servers is checked only for a `rebuild_delay` of up to 10 s.
- The largest sizes are 8,000 mutations in a batch, 3,000 patched blocks, 25,000 lease ranges and 600
  blocked operations. Processing that neither allocates nor uses a simulated component is free.
- A recovery parses at least one epoch in a task, so the scenarios shrink its epochs with the slices.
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

## Strictness that was lost and restored

A model that had not written them compared the fault tests with those of 0.1.0.

| Test | Weaker because | Now |
|---|---|---|
| Simulator | Every lost server was declared lost, which hid a needless wait. | A shard gets the declaration only if it names the server as awaited, the server may be a present voter, and the verified voters may be no majority. That held in 297 of 627 seeds with a lost server. After `rebuild_delay`, all servers restart without any declaration. |
| Simulator | Runs lasted 2 to 3 session timeouts instead of 2 to 4, and locks 2 instead of 3. | The earlier factors. |
| Long batch | An edge's reply was shrunk until the task limit held. | The default reply. A recovery folds one slice at a time. |
| Raft recovery | The case of an old member that was alone was removed. | Restored, with outages of an hour. |
| Raft random faults | 4 of 17 draws healed all faults, instead of 2 of 14. | Both mixes run. |
| Lease table | It was reloaded after 5% of the steps, and its boundary records were not counted. | Reloaded after each step, and counted. |

The first rule for a declaration used only delivered messages. It failed 5 of 76,000 seeds wrongly,
because a leader's proposed membership had reached no follower. It now reads the logs too.

Longer sweeps showed six checks to be wrong. No limit changed.

| False failure | Change |
|---|---|
| Replicas disagreed, because a removed one keeps its copy while a lost destination delays the move. | A leaving server is skipped if the latest membership omits it. |
| The audit's writer sent an epoch late. The timeout assumed the workload's `epoch_duration`. | The audit's clients use that duration. |
| Lease ranges seemed to raise a failover's work from 2.5 to 4.2 ms. The cheapest baseline had half as many messages. | All tasks within 2 s of the crash count, so every reconnection does. The tasks that read a store are also checked by themselves. |
| A failover took 2.1 s behind a release that advanced 4 segments per commit. | Half of those runs use the default of 256. The others keep 4, and their writer never downgrades idle leases. |
| A client's task was charged 212 MB when the recorded history grew. | The recording is not counted. |
| Lease ranges again seemed to raise a failover's work, from 2.9 to 3.9 ms, in 2 of 92,000 seeds. An election of 99 ms instead of 9 ms tripled each reader's connection attempts. | The readers are paused until the election ends, and three more failovers check the duration without that. The largest difference in 60 runs fell from 1,065 to 215 µs. With the leases in the records of format version 1, the check still fails 6 of 6 runs. |

## Failures after the status reads

At 16fbd0f, 2 of 12,500 seeds failed. Both were first attributed to the seven features that had just
landed, but only one came from them. Sweeps of 92,000, 128,000 and 198,000 further seeds, each after the
preceding fixes, found two more faults. Each row has a directed test that fails without its fix.

| Symptom | Seed | Cause |
|---|---|---|
| A restricted client's `stat` never returned | 2401148 at 16fbd0f | A denial fails a call only if the request named exactly its needs. The request of a status read always gained a need for the access key. |
| A task cost 72 ms | 2602422 at 16fbd0f | A leader read 16,842 entries for a new learner, because all fit into its window. It now reads one fragment per follower and task. The replay for a renewed snapshot read up to 4 MiB, and was changed likewise without a failing seed. |
| Three clients' operations never returned | 21021552 at bff4fe6 | The oldest lost an earlier lease before each denial, so its next attempt stopped short of the denied needs and forgot the denial. An operation now keeps its denied and unanswered requests. A first version kept only the latest denial, which would miss one that arrives after another shard's grant has started the next attempt. |
| A valid request to drain a server was refused | 51322455 at fdae2c4 | A deposed leader did not know that server. Successful replies waited for a quorum, but refusals did not. Those that depend on the shard's state now do. |

With all fixes, 132,000 new seeds between 61,000,000 and 61,323,999 passed at ae2b0fb, built with clang at
`-O1`. The last two faults each failed fewer than 1 in 100,000 seeds, so others as rare may remain.

## A new cluster that loses a server

Seeds 10002 and 30431 lose a server permanently within 0.3 s of the start of a new cluster. No session opens, and the clients report
`format_version=3 waits for server_ids=...`. That wait is intended: the server could return with an older release. The simulator
lacked the operator's reaction.

| Option | Result |
|---|---|
| Drain the lost server | Seed 10002 has 3 servers for 3 replicas, so that request is invalid. |
| Lose no server before the format version is raised | Changes the schedules of other seeds, and drops the case. |
| Start the lost server with an empty disk | Chosen. Both seeds pass. |

The simulator does so only after the liveness timeout, where the run failed before, so no passing seed changes. It also requires that
error message, a new cluster and that no session has ever opened. Any other wait for a lost server still fails the run.

## Open failures

These failures were open in 0.2.0. A seed replays only at its own commit, so directed tests show their state.

| Check, seed and commit | Symptom | State | Directed test |
|---|---|---|---|
| Promise checker, one hour at 48 MiB, 6dd348a | `ftruncate` fails with `EIO` after an office cut, and nothing was discarded | [Bug 56](bugs/bug-056-truncation-fails-after-cut.md), fixed | `ATruncationOfCleanPagesSucceedsInTheNextSession` |
| `simulate_mounts` 95978369 at cfb5d4e | `stat` finds a replaced file after two concurrent lookups | [Bug 71](bugs/bug-071-lookups-keep-replaced-name.md), fixed | `NeitherOfTwoLookupsOfAChangedOpenFileGetsATimeout` |
| `simulate_mounts` 4703499 at 7465caa, 1090226321 at 137d903 | `ESTALE` from an `open` that gets two placeholders, probably because the daemon cannot inspect it | [Bug 72](bugs/bug-072-estale-after-second-race.md), partly fixed | None for two placeholders. `test_a_hidden_mkdir_of_a_moved_directory_gets_no_estale` is the expected failure for a hidden caller. |
| `simulate_mounts` 4801616 at 7465caa | A store to the page of a failed `write` is lost | [Bug 25](bugs/bug-025-store-beside-write.md), partly fixed | `ALoadDoesNotShowAKilledCachedWrite`, an expected failure, shows such a page |
| `simulate` 90625770 at 137d903, which still had the [hot names](hot-names.md) | An operation takes 20 s without a fault | Not diagnosed; see [bug 120](bugs/bug-120-lost-wake-up.md) | None. The simulator fails any run with such an operation. |

At cfb5d4e, 1 of 148,600 seeds of the kernel model and 0 of 16,200 of the cluster failed.
