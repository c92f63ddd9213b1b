# Restored servers

## Problem

After all servers were restored from a copy, a running mount kept listing a deleted state and then
hung. The copy still knew its session, so renewals succeeded and its leases looked valid, while its
next batch waited for sequences that the servers had forgotten. Raft cannot see this: every replica
agrees. Only somebody who saw the later state knows that it existed.

## Options

| Option | Why not |
|---|---|
| Compare the session's committed sequence at each renewal | It misses a mount that only read, and changes that other shards lost. |
| A new cluster id after a restore, set by a command | The administrator may not run it, and a reverted volume snapshot has no administrator. |
| Compare Raft terms and indexes | A restored shard passes the same numbers again while a client is cut off. |
| The client keeps a position for every shard | No extra commit. But its coordinator must check each claim with each shard after every failover, and nobody holds the position of a part that was applied after the client's last reply. |
| A position for the home shard, which stores those of the others | Chosen. |

## Design

A position is a term, a random id of that term, and the commit index. A new leader writes one
record for its term, and closes the previous one with the last index that its log has for it. No
proposal pays for this, and each message of a leader grows by about 20 bytes. If a snapshot has
replaced that part of the log, the recorded end is too high by the empty entries of failed terms. That
can hide a loss of as many entries, but never reports a false one.

The check needs no trust in the leader's freshness, because a negative answer waits for a commit. A
client that fails stays failed. Letting it open a new session would need new identities for all
inodes in its kernel, since the restored shard hands out the same inode ids again.

A home shard stores another shard's position with each grant of a lease or lock, and holds the grant
back until that is committed. This adds one commit in the datacenter to a request that crosses
shards. Without the wait, a restore could fall between the grant and the next renewal. Reads of file
data store nothing, because a lease covers them. The first version let recalls overtake the waiting
grants. A client ignores an overtaken grant, so competing clients starved in 6 of 100 simulation
seeds. Notifications now queue behind the grants.

A shard that finds such a state lost fails all its clients, not only those that used it. Recording
which sessions did would cost a record for each pair of a session and a shard, for an event after
which the file system needs a check anyway. A counter does the invalidation. Changing the term's id
instead would look like a restore to the other shards, which would then fail their clients in turn.

Further faults appeared on the way:

| Fault | Fix |
|---|---|
| A restored shard has a lower term than the other shards have recorded, so they refused its requests for ever. | The refusal names the term, and the shard skips past it. |
| An idle home shard never reconnects, so its readers stayed stale. | A new leader pings each shard, which pings back. An idle cluster sends nothing more. |
| A mount between two sessions has no connection, and the next session may have another home. | It checks the last position of the old session once the new one has started. |
| A home shard that was added after the copy never answers. | While its lease is not renewed, such a mount checks the root shard's position from when it was assigned. |
| A restored shard reuses session ids, whose logs are fenced or filled on the edges. | Each term skips up to 2^30 session numbers. |

With k sessions lost and k opened afterwards, the chance of any reused id is about 2k / 2^30.

## Bounding the records

Each term adds a record, and its random id cannot be verified without it.

| Option | Why not |
|---|---|
| Accept a position whose record is erased | It misses a restore that precedes many terms. |
| Erase the terms before the oldest session | Mounts present the positions of ended sessions, and other shards hold positions too. |
| Erase by age | It does not bound repeated elections, and it trusts the wall clock. |
| Keep 65,536 terms, and treat an older position as lost | Chosen. |

A position that a shard stores for a peer can stay unused for any time, and its expiry would fail that
shard's clients. The reply to each term's ping therefore replaces it once it is half as old as the
limit. Replacing it in every term would fail clients after a restore that lost nothing they had used.

## Limits

- A mount failed without a restore if it presented a position that was 65,536 terms old. Since bug 89, a shard keeps the record of every term.
- Until it reaches the restored servers, a mount answers from its cache for the rest of its lease.
- A mount of release 0.1.0 presents no position.
- Edges keep the uncommitted epochs of sessions that the copy does not know, until they are emptied.
