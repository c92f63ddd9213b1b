# Membership

## Problem

Servers, shards and edges were fixed by the cluster file. A cluster has to grow from 5 to 20 servers
and replace machines while it runs. Three existing mechanisms relied on the fixed set: the recovery
of empty and old disks (consensus.md), the space pool's limit per server, and the recovery of a
session from "its site's edges".

## Raft

The voters change one at a time, by log entries that take effect when they are appended. Joint
consensus was not built: a move is always "add, then remove", so it would save one entry.

**The targets are in the log too.** The first design passed them to the leader from the map, and kept
only the voters in the log. That is unsafe: the controller cancels a move, the learner erases its
replica, and a leader with an older map promotes it. The group then has an empty voter that no fault
caused. Now a leader first commits the new targets, and acts only on those. A replica is erased only
after the map has recorded a committed membership without it, and never by a map that is older than
its own log.

**Recovery follows memberships.** An old disk has an old membership, and its former peers can all
answer without knowing a single recent entry. Status replies therefore carry memberships, and the
rules apply to the newest committed one and to each pending one. Rule 2 now also needs a leader that
has committed in its term. Otherwise, with four voters, a pending fifth that no reply reports can
form a majority with the recovering member and one peer. A learner recovers like any empty disk,
which also covers a server that was a voter before.

Found by the random test:

| Symptom | Cause |
|---|---|
| A restarted majority never came up (seed 792) | A server that was removed and added again restarted its incarnation at 1, and a peer "proved" its disk old. Incarnations now start above the membership's version. |
| A sole voter never became verified (4 seeds) | It learned from the map that its last peer was removed, and only replies triggered an evaluation. |
| Seed 11760 | The test: it took a wiped server without a replica for converged. |

Planted bugs, against the scripted tests and 2,000 random seeds:

| Bug | Scripted | Random |
|---|---|---|
| Learners count towards a commit | caught | caught |
| Replicas are erased before the move is complete | caught | caught |
| An older map erases a voter | caught | missed |
| A change before the first commit of the term | caught | missed |
| Recovery ignores reported committed memberships | caught by a test rewritten for it | missed |
| Recovery ignores reported pending memberships | missed | missed |
| A change while another is pending | missed | missed |

The last is masked: a change needs a majority that has applied the previous one. The one before it
now has a script, which catches it: an empty member must wait for the voter of a pending membership.

## The map

The root shard's leader creates every version. Spreading it only from there would deadlock a restart
in which a wiped server is needed for the root shard's recovery. So the first message of each Raft
connection carries the map, and a server without a replica still answers. This costs nothing when
nothing changes.

The cluster file still supplies the settings, the founding servers' addresses, and the sites that no
command has changed. Making the map decide those too would break changing a lease or moving a stopped
cluster to other addresses. The price is a trap: appending an address to the file changes the
founding placement, and such servers would found groups of their own under ids that the cluster uses
later. The map therefore carries the founding counts, and a server with other counts stays down.

## Shard count

| Option | Verdict |
|---|---|
| Fix 20 or 40 shards at the start | Not built. Five servers would each run 20 or 40 RocksDB instances, with a quarter or an eighth of the cache for each, and every small cluster would pay. |
| Split shards | Not built. The shard is part of each inode id. |
| Add empty shards, in proportion to the servers | Chosen. |

A coordinator rejects a batch that names a shard it does not know, which would discard epochs. A new
shard therefore opens only after every shard has stored its id in its own log. It is listed apart
until it has a leader, because the cleanup of a session and a revocation wait for all listed shards.
Old replicas are rebalanced before shards are added. In the other order the counts come out even
without any move, and all old data stays on the first five servers.

A founding needs a reply from every voter, so a new shard stayed `forming` when one of them died.

| Option | Verdict |
|---|---|
| Found with a majority | Unsafe. A wiped member with an old map and one that never started would found a second group. |
| Found again on other servers | Not built. The first group may have a leader, so logs and messages would need a generation number. |
| The map makes one lost founder a learner | Chosen. It is a change of one voter, so the quorums intersect, and it needs no change to Raft. |

The map can do this once per shard: a second change could produce disjoint quorums. Two founders that
are both down therefore still need one of them back, even empty. One of 3,000 simulation seeds reaches
this path, so the scripted tests are its main evidence.

Leaders are balanced along augmenting paths. With 20 shards on 20 servers, direct handovers can leave
one server with two leaders and another with none.

## Moving sessions to new shards

The session id names its shard, and so do its leases, grants and edge logs. The only cheap move is
to close an idle session and open another. That drops its referenced leases, so a process with an open
file that another mount then deletes would get `ESTALE`. The first version therefore moved nothing, on
the wrong assumption that the kernel does not report read-only opens. It does, so a mount now moves
only while it has no open file, no lock and no recent change. An `open` by root that races with the
move has no lease until its first read.

Each session decides by itself, with the probability that evens out the shards, and the root shard
chooses its new home. Holding two sessions at once would let a mount with open files move too, and
allocating only the new inodes elsewhere would leave every batch in the old shard's log. Neither was
built.

## Edges

Treating a replacement as "the same edge with an empty disk" needs no protocol, and loses saved epochs
at the second replacement. Instead a session's record lists the edges of its attachment, and the
client changes them through the existing drain and detach.

The simulation found a loss of saved data in the first version (seed 1303, within 2,500 seeds). A
client without edges marks all epochs as edge-backed. Once its site gained edges, those saved epochs
that were made under ordinary leases, and recovery rejected them. New edges now save nothing until
such epochs are committed. Another seed had `fsck` fail because the only replica with its snapshot
moved away, so the check of a shard is now repeated.

## Measurements

One 8-core AMD EPYC virtual machine with all processes and one disk, `epochfs bench fleet`, default
settings. Every run was verified.

Replacing one of five running servers, which holds 1.5 GiB in five shards, beside 10 clients at 50,000
mutations/s for 30 s, with a round trip of 2 ms. Three alternating runs each:

| | Live p99, ms | Live maximum, ms | Duration, s |
|---|---|---|---|
| No replacement | 67, 74, 67 | 142, 136, 147 | |
| Limit of 64 MiB/s | 160, 88, 68 | 748, 421, 267 | 55, 44, 35 |
| No limit | 105, 83, 77 | 313, 405, 211 | 47, 37, 42 |

The limit gains nothing here: one chunk per round trip through two busy replicas is slower than it
already. It stays as a bound for faster machines. It ends when the log reaches half of its limit,
because a learner that outlasts the log starts again. These runs predate snapshot-renewal.md.

Growing from 5 to 20 servers beside 15 clients at 20,000 mutations/s, with little data and round
trips of 30 to 60 ms, took 13 s (one run). Each server ended with five replicas and one leader. The
live maximum was 733 ms, and that of a lease request 1,355 ms.

The Raft test passed 16,000 seeds with 445,000 membership entries. The whole simulation passed 30,000
seeds, of which 12,047 changed the membership: 31,424 moves, 2,737 added shards and 26,943 changes of a
session's edges.
