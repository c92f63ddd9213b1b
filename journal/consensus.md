# Consensus

## Problem

Raft assumes that a member remembers its votes and entries. Ours may return with an empty disk, or
with an old copy that looks healthy from inside. Committed data must survive a minority of such
members while any number of others restart, and a restart of the whole group must come up
unattended, also when a minority is gone for good.

**These two requirements conflict.** Take members A, B and C, of which B and C have just started and
A does not answer:

1. A is gone for good, and B and C are healthy. They must elect a leader.
2. A and B committed an entry without C, B was restored from an earlier copy, and A is slow to boot.
   B and C must wait.

B and C can hold the same bytes in both cases. No protocol tells them apart, so one requirement has
to depend on time.

## What is guaranteed

A member is *damaged* from the loss or rollback of its disk until it has caught up. (Strictly, for
about one more second: the replies of one recovery round may be that far apart.) A member is
*absent* when it stays silent for `absent_member_timeout`, 15 s by default, while a restarted member
waits for it and hears a majority.

| Faults, with any restarts, partitions and message faults | Result |
|---|---|
| A minority has empty disks | Nothing committed is lost, however long others are absent. |
| A minority has empty disks, or old ones whose rollback a reachable member can prove | The same. |
| Damaged and absent members together are a minority | Nothing committed is lost, and the group comes up. |
| An old disk that nobody present can prove old, and damaged and absent members together are a majority | **Entries that only those members held are lost.** |
| Empty and permanently gone members together are a majority | The group waits indefinitely. |
| A majority is damaged, and every member answers | The group continues from the best log. |

In the fourth row, a returning member that knows a lost entry to be committed stops, logs an error
and keeps its data. It does not notice if it had not learned of the commit, or if the group has
compacted past its log and sends a snapshot. A very long timeout removes the fourth row, and with it
the unattended restart without a minority.

The cost: a restarted member waits for the timeout if another member is down and the members that
kept running are no majority. Examples are one down and one restarted of three, and two down and one
restarted of five. Nothing waits when all members answer.

## Mechanism

Every start is treated as a possible rollback. `src/raft/recovery.h` has the three rules by which a
member obtains an upper bound on its forgotten term and log. Founding is no special case: all members
answer with an empty log, so the bound is zero.

A member known to be damaged does not vote until it has caught up. The exception is that all members
answered and the undamaged ones are no majority, as in a group of two. A member that merely
restarted cannot wait like that: after a restart of all, only a leader can make members catch up. It
votes only for logs at or above the bound, which is how it would vote after catching up.

Two promises can be in flight while the disk is lost, so that no peer knows of them yet:

- **A vote.** The candidate counts B's vote; B is wiped and recovers from members that have not
  voted yet; B votes again. An election therefore ends with a confirmation by the same voter
  processes. It costs one round trip and no sync.
- **An acknowledgement.** The same trick would add a round trip to every commit. Instead the
  recovering member must hear from the current leader, whose log covers all that it acknowledged.

Each member also counts its verified starts, and its peers store the count. A disk that was rolled
back across a restart is thereby proved old, and is then treated as an empty one.

## Options considered and not built

| Option | Why not |
|---|---|
| Rejoin as a learner under a new id | It needs to know that the disk is old, and a quorum to change the membership. After a restart of all there is neither. |
| Recovery of Viewstamped Replication alone (rule 2) | It never finishes once a majority has restarted. |
| Always wait for all members (rule 1) | One dead server blocks every later restart of the whole group. |
| A new term after each restart | It does not restore forgotten entries, and each follower restart would interrupt the leader. |
| Vectors of incarnations on every message | They cover both promises in flight, but need ordered incarnations, which an old disk does not have before it has recovered. |
| Votes that expire | Safety would depend on clock rates, and each restart would wait for the expiry. |

Removing the fourth row was considered again. Any rule has to tell the two cases at the top apart, so
it needs state that a restored disk does not roll back:

| Source | Why not |
|---|---|
| A mark of a clean shutdown, or the disk's identity | A copy or a snapshot of the volume has the same. |
| Servers outside the group, edges or clients | They would have to be told of each commit before its acknowledgement, which makes them voters. Told later, they narrow the case and do not remove it. |
| A hardware counter | It needs an increment for each acknowledgement, and most machines have none that fast. |

## Other decisions

- Batches are split into entries of 1 MiB, so no message holds up a heartbeat for long, and the
  window works for any batch size. A new term discards an unfinished batch.
- An empty batch takes a heartbeat round and no log entry.
- Timeouts count ticks of 100 ms, so a paused process does not blame its peers.
- Installing a snapshot leaves the log in place until the store is flushed. A member that crashes
  midway is not damaged and still votes, so a snapshot does not use up the tolerated minority.
- Snapshots go one 1 MiB chunk per round trip and are read on the replica's thread. This is simple;
  membership.md has its throughput, and how these rules apply while the members change.

## Measurements

Simulated time from the event to the next commit, in ms; 1,000 seeds each, 0.4 ms round trip, syncs
of 0.1–2 ms.

| Event | 3 members: median, p99, maximum | 5 members |
|---|---|---|
| New group | 8, 10, 11 | 8, 10, 11 |
| Restart of all | 8, 10, 11 | 8, 10, 11 |
| Leader crash | 1,015, 1,328, 2,568 | 948, 1,219, 1,306 |
| Restart of all but one | 15,595, 15,922, 17,100 | 15,539, 15,846, 15,887 |

The random fault test passed 50,000 seeds of 60 faults each, with 1 to 5 members. They reached
173,595 installed and 6,872 interrupted snapshots, 23,978 disks proved old, and 81,437 timeouts of
absent members. Seeds that restore old disks use an unlimited timeout, so the third row of the
guarantees has only scripted tests for old disks.

Planted bugs, against the scripted tests and 3,000 random seeds:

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
| Rule 3 counts empty peers | missed | missed |
| No marker in a partly installed store | missed | missed |

The expectation that random faults would find the narrow races was wrong: they need scripts. The
last two bugs appear to be masked by other rules. An empty member does not vote anyway, and
replaying a whole log over part of a snapshot ends in the same contents.
