# Consensus

## Problem

Raft assumes that a member remembers its votes and
 entries. Ours may return with an empty disk, or
with an old copy that looks healthy from inside. Committed data must survive a minority of such
members while any number of others restart or are unreachable.

Take members A, B and C, of which B and C have just started and A does not answer:

1. A is gone for good, and B and C are healthy.
2. A and B committed an entry without C, B was restored from an earlier copy, and A is slow to boot.

B and C can hold the same bytes in both cases, so no protocol tells them apart. Release 0.1.0 wanted
an unattended restart in case 1, and gave up on A after 15 s. That loses the entry in case 2. A
script on five real servers showed it: one old disk and two servers unreachable for 22 s lost a saved
file, and the two that still had it stopped and advised deleting their data. The random test had not
found it, because its seeds with old disks used an unlimited timeout. It tested a setting that nobody
ran.

The timeout is deleted. Case 1 is now decided before the outage, by the log, or during it, by an
administrator.

## What is guaranteed

A member is *damaged* from the loss or rollback of its disk until a leader reports it healthy. A
member that is declared lost is damaged too. With n voters a majority is m = n/2 + 1, rounded down,
and f = n - m is the largest minority.

| Faults, with any restarts, partitions, delays and message faults | Result |
|---|---|
| At most f members are damaged, in any mix of old, empty and declared lost | Nothing committed is lost, however long others are unreachable. |
| The same while members are recorded as absent | The same. An absent member does not count as damaged. |
| More than f are damaged, and some required member is silent | The group waits. |
| More than f are damaged, and all required members answer | The group continues from the best log, which may lack entries. Mounts that used those fail (restored-servers.md). |

While the voters change, f is that of the smaller set. In the last row, a returning member that
knows a lost entry to be committed stops, and says to keep its data. It does not notice if it had not
learned of the commit, or if the group has compacted past its log and sends a snapshot.

### Argument

1. Every commit and every election needs m *present* voters. These quorums are majorities, so Raft's
   own proof holds whatever each member believes about absence.
2. A started member hears all present voters (rule 1). Any quorum has m > f of them, so one that is
   not damaged reports each committed entry and each elected term. Or it hears verified members that
   intersect every quorum (rule 2), and those have forgotten nothing.
3. The entry that makes X absent is committed by m present voters, who then hold all earlier entries.
   A recovery skips X only if that entry is known to be committed.
4. X counts again only after its return is committed *without X*, by m voters that were present
   before. A recovery that believes X absent hears all of those, one of them is not damaged, and so it
   learns of the return and waits for X. This is the case of old disks that predate the return. By
   induction it covers any chain of absences, returns and moves.
5. A member that is declared lost is treated as one that answered with an empty disk, which step 2
   covers. If the present voters are then no majority, an absent voter may stand in. The quorum is
   still a real majority, and on the present voters it looks as if the lost one had agreed and then
   lost its disk.

### What waits

A restarted member waits if a present voter is silent and those that kept running are no majority.
That is exact for odd n: with N silent and U restarted voters, an entry can be missing from every
undamaged answer if N + min(U, f) >= m.

| Voters | Silent, not absent | Restarted | Result |
|---|---|---|---|
| any | 0 | any | No wait |
| 5 | 1 | 1 | No wait, so a rolling restart works with one server down |
| 5 | 1 | 2 or more | Waits |
| 5 | 2 | 1 or more | Waits |
| 3 | 1 | 1 or more | Waits |

Absence has its own price. If absent C returns just after A has failed, B and C are a majority but
wait: were they to commit, an old disk of B and the disk of A would both say that C is absent. A
short delay would make this common after every partition, and a long one leaves restarts exposed. A
leader records absence after half of `rebuild_delay`. The whole delay was the first choice, but each
shard counts by itself, so a server that `admin status` showed as lost could still block a restart.

Failover runs none of this: a running member is verified.

## Mechanism

Every start is treated as a possible rollback. `src/raft/recovery.h` has the two rules by which a
member obtains an upper bound on its forgotten term and log. A bootstrap is no special case: all
members answer with an empty log, so the bound is zero.

A member known to be damaged does not vote until it has caught up. The exception is that all required
members answered and the undamaged ones are no quorum, as in a group of two. A member that merely
restarted cannot wait like that: after a restart of all, only a leader can make members catch up. It
votes only for logs at or above the bound, which is how it would vote after catching up.

The last membership in a log looks uncommitted after a restart, and the store's copy is lost with its
unflushed writes. The hard state therefore records the committed membership too.

A declaration lives in memory for 10 s, applies only to a silent server, and is repeated by the
command until each leader has logged the absence. A stored one could outlast a return of the server
that some member missed.

Two promises can be in flight while the disk is lost, so that no peer knows of them yet:

- **A vote.** The candidate counts B's vote; B is wiped and recovers from members that have not
  voted yet; B votes again. An election therefore ends with a confirmation by the same voter
  processes. It costs one round trip and no sync.
- **An acknowledgement.** The same trick would add a round trip to every commit. Instead the
  recovering member must hear from the current leader, whose log covers all that it acknowledged.
  Nobody waits for an absent member, so a leader that is itself absent does pay that round trip, until
  its return is committed. Forbidding absent leaders was the first plan. It deadlocks when the absent
  member has the longest log, because the others then vote for nobody else.

Each member also counts its verified starts, and its peers store the count. A disk that was rolled
back across a restart is thereby proved old, and is then treated as an empty one.

## Options considered and not built

| Option | Why not |
|---|---|
| Rejoin as a learner under a new id | It needs to know that the disk is old, and a quorum to change the membership. After a restart of all there is neither. |
| Recovery of Viewstamped Replication alone (rule 2) | It never finishes once a majority has restarted. |
| Always wait for all members (rule 1) | One dead server blocks every later restart of the whole group. |
| Give up on silent members after a timeout | Built in 0.1.0. It loses data, as described above. |
| Remove a silent voter instead of recording it as absent | Two of three remaining voters would commit, and two old disks would then lose entries. |
| A stopping member tells its peers how far its log reaches | It would let a group of three restart one member cleanly while another is down, but not after a crash. |
| A new term after each restart | It does not restore forgotten entries, and each follower restart would interrupt the leader. |
| Vectors of incarnations on every message | They cover both promises in flight, but need ordered incarnations, which an old disk does not have before it has recovered. |
| Votes that expire | Safety would depend on clock rates, and each restart would wait for the expiry. |

Telling the two cases at the top apart without help needs state that a restored disk does not roll
back:

| Source | Why not |
|---|---|
| A mark of a clean shutdown, or the disk's identity | A copy or a snapshot of the volume has the same. |
| Servers outside the group, edges or clients | They would have to be told of each commit before its acknowledgement, which makes them voters. Told later, they narrow the case and do not remove it. |
| A hardware counter | It needs an increment for each acknowledgement, and most machines have none that fast. |

## Other decisions

- Batches are split into entries of 1 MiB, so no message holds up a heartbeat for long, and the
  window works for any batch size. A new term discards an unfinished batch.
- An empty batch takes a heartbeat round and no log entry.
- The election timeout grows with each term that a timeout ended, until a leader has been heard for
  3 s. Resetting it at a leader's first message let leaders that start slowly depose each other for ever.
- Timeouts count ticks of 100 ms, so a paused process does not blame its peers.
- Installing a snapshot leaves the log in place until the store is flushed. A member that crashes
  midway is not damaged and still votes, so a snapshot does not use up the tolerated minority.
- Snapshots go one 1 MiB chunk per round trip. This is simple;
  membership.md has its throughput, and how these rules apply while the members change.

## Measurements

Simulated time from the event to the next commit, in ms; 1,000 seeds each, 0.4 ms round trip, syncs
of 0.1–2 ms.

| Event | 3 members: median, p99, maximum | 5 members |
|---|---|---|
| New group | 8, 10, 11 | 8, 10, 11 |
| Restart of all | 8, 10, 11 | 8, 10, 11 |
| Leader crash | 1,015, 1,328, 2,568 | 948, 1,219, 1,306 |

The random fault test passed 12,000 seeds of 60 faults each, with 1 to 5 members, half of the seeds
with moves. All seeds restore old disks. Three quarters record absence after 2 s, and their faults
include backups during an absence, restores during an outage, and declarations.

Planted bugs in the handling of absence, against the scripted tests and 400 random seeds:

| Bug | Scripted | Random |
|---|---|---|
| A recovery skips silent voters once a majority has answered, as in 0.1.0 | caught | caught at seed 1 |
| An absent voter counts before its return is committed | caught | caught at seed 99 |
| A recovery ignores a pending return | caught | caught at seed 166 |
| The hard state lacks the committed membership | caught | missed |
| An absent leader commits without confirmation | caught by a test added for it | missed |

Earlier planted bugs, against the scripted tests and 3,000 random seeds:

| Bug | Scripted | Random |
|---|---|---|
| Follower acknowledges before its sync | caught | caught |
| Leader counts itself before its sync | caught | caught |
| Compaction without a flush | caught | caught |
| Recovery accepts any majority of replies | caught | caught |
| Recovery ignores the reported logs | caught | caught |
| Commit of an earlier term's entry (Figure 8) | caught | missed |
| Read barrier without a round | caught | missed |
| Election without confirmation | caught | missed |
| Recovery ignores the reported terms | caught by a test added for it | missed |
| Rule 2 without the leader | caught by a test added for it | missed |
| No marker in a partly installed store | missed | missed |

The expectation that random faults would find the narrow races was wrong: they need scripts. The
last bug appears to be masked: replaying a whole log over part of a snapshot ends in the same
contents.

## Work that grew with the shard

An audit of snapshots, compaction, restarts and erasure, for tasks, messages and memory:

| Part | Finding | Now |
|---|---|---|
| Sending | A chunk is 1 to 4 MiB, but its scan ran on the replica's thread and steps over any number of deleted keys. | The scan runs in the background, one chunk ahead. |
| Sending | Two seconds of silence restarted a copy that can take hours. | It resumes within a minute, if the log still reaches back. A new leader still restarts it. |
| Receiving | Erasing the old store seeks over deleted keys. | It runs in the background with the other writes, one chunk at a time. |
| Erasing a replica | Its files were deleted under the host's mutex, which delayed maps and metrics, and at start-up. | A rename; the garbage collector's thread deletes them. |
| Compaction | Bounded: the log is at most 512 MiB, and each background job removes one segment. | Unchanged |
| Restart | Bounded by the log. It is read one 16 MiB segment at a time, and applied in slices. | Unchanged |

On three local servers with two shards of 1 GiB each, an emptied server caught up in 12.3 s without
an election on the shard that was watched. The two senders' peak memory did not rise, and the
receiver's was 175 MiB. A restart of all three took 1.3 s. These are single runs of an `-O1` build on a
machine with a load average near 1,000.
