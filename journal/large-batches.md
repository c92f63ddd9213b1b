# Large batches

## Problem

Every limit on a batch counted bytes on the wire, and each shard applied its part in one task and one
Raft batch. The work depends on the shard's state: a few bytes can merge a block, or rewrite an inode
record with 128 KiB of extended attributes. At 2 GiB, Protocol Buffers serialized the Raft batch as an
empty string, and the followers applied nothing while the leader acknowledged it.

## Options

| Option | Assessment |
|---|---|
| Reject costly batches, and let the client resend single epochs | Kept only until all servers are upgraded. One epoch can still rewrite 256 MiB. |
| Cut a part into pieces at the coordinator | Not built. It cannot see the other shard's state, so it must assume 650 KB for each object. |
| Apply until the written bytes reach a limit, and store a cursor | Chosen. It needs no estimate, and the messages between shards are unchanged. |

A cursor needs the part to be durable, which the outbox already provides for other shards. The home
shard's part therefore goes there too, but only if its first slice does not finish it. An ordinary batch
still commits with one entry and is logged once. A batch above one slice's size is logged twice.

Staging cuts the serialized part into chunks instead of cutting it by objects. One object can hold all
of a batch's entries or data, and the chunks need no meaning of their own.

## What a partially applied part affects

| Concern | Solution |
|---|---|
| Other sessions | The writer's exclusive leases. One queue for each session keeps releases, revocations and its end behind the last slice. |
| Space | Consuming the whole charge at the first slice would let the shard grant that space again. Counting freed space at once has the same fault when writes consume a reservation. Growth is counted at once and everything else at the end. |
| `fsck` | While a cursor exists, links within a shard are reported like links between shards, which the outboxes explain. |

## Other unbounded work that the audit found

- Two bytes on the wire parse into an object of over 100 bytes. Records are now counted before parsing.
- Validation was sliced only on the home shard and only between objects. It ignored the size of the
  records that it read.
- The reply of a validation could exceed the message limit, and would have been repeated for ever.
- Folding inserted each punched run into a sorted array, which is quadratic in descending order.
- **Wrong guess:** loading the outbox at the start of a term seemed bounded by the limit on a batch. It
  is the sum over all sessions, as the simulator's limit on a task showed. A new leader now lists only
  keys, and holds back a session's requests until it has read that session's parts.

## Results

Three servers on one machine, built with `-O1`, at a load average of 49, one run each. A second mount
created and flushed a file in a loop, with a new process for each flush.

| Backlog | Visible after | Peak memory of the leader | Slowest other flush | Elections |
|---|---|---|---|---|
| 36,000 bytes that merge 36,000 blocks | 10.9 s | 366 MiB, reached before | 0.15 s | 0 |
| 200,000 creates | 2.2 s | 239 MiB | 0.22 s | 0 |

Both kinds of backlog were also complete, and `fsck` clean, with the leader killed 0.3 s into the flush.

## Two limits that a review added

**Queued batches** were limited for each session, to 256 MiB. A shard-wide limit cannot close the
connection at once, as that one did: clients send batches out of order, so the predecessor behind the
refused batch would be lost in every repetition. The batch is dropped instead, and the connection is
closed once it is the next to commit.

**Punched runs** that were not erased yet were all absorbed by a later punch, truncation or deletion.
A slice now joins them pairwise first, which needs no cursor because the blocks between them are about
to be discarded anyway. A deletion cannot do that, since the file may still become another session's
orphan between two slices. It writes one run that covers the others.

## What remains in one task

- Passes over a whole batch that read no record: splitting it, copying a part for another shard,
  checking an object's form and summing the links. The limits on a batch bound them.
- The lookups for the entries of a hot directory, under the same limits.

CPU time in ms for creations in one directory, built with `-O1`, one run. Default clients send at most
the first size, and the last is the limit of a server.

| Objects | Count records | Split | Copy a remote part | Free it | Check the form | Sum links |
|---|---|---|---|---|---|---|
| 32,768 | 1 | 1 | 19 | 8 | 2 | 1 |
| 131,072 | 5 | 7 | 71 | 27 | 10 | 4 |
| 524,000 | 18 | 24 | 247 | 109 | 45 | 46 |
