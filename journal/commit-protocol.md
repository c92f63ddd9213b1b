# Commit protocol

## Problem

A batch can touch several shards and must become visible whole, in session order, exactly once. Any
leader can crash at any step. Most batches touch only the home shard and should cost one Raft entry.

## Choice: validate, commit at home, roll forward

1. The other shards validate their parts and write nothing.
2. One task on the home shard validates and applies the home part, advances the watermark and
   stores the other parts in an outbox. Its writes commit atomically.
3. The outbox is applied to the other shards. A new leader resumes it.

Classic two-phase commit was not built. It needs a prepare record and an in-doubt state on each
shard, to protect a part that the session's exclusive leases and its grant already protect.

That protection holds only while no release, revocation or end of session takes effect between a
part's validation and its application. A correct client never sends such a release, but a shard must
not depend on that.

- The home part is validated last, in the task that applies it, so it has no such interval. A large
  one is validated in slices, and then follows the rule for other shards.
- A release to another shard is held while a batch with a part there is under validation.
- Recovery revokes leases only while it waits for edges, never while it validates.
- A session ends on a shard only after that shard's parts have left the outbox.

## Ordered, fenced channels between shards

The first interface let calls between shards overtake one another. Working through the cases showed
two costs. Every relayed request would wait for the reply to the previous `apply`. And a request
from a deposed coordinator, or from an abandoned connection, could arrive at any later time: a
release between a new leader's validation and its commit, for example.

Now each pair of shards has one connection. It starts with a hello that names the sender's term and
a connection number. The receiver stores the term, closes the previous connection and refuses older
ones. After a reconnection the unanswered requests are repeated in order. As a result:

- A validation, release or read is sent directly behind the `apply` that it depends on.
- A call needs no read barrier at the sender, only the commit of earlier writes.
- Large requests go only to a server that has answered the hello as leader.

The cost is head-of-line blocking: a recall waits behind a large part. This was not measured.

## Recovery folds epochs

An office can hold tens of thousands of small epochs of one session, and others wait for its leases.
Simulated time to recover 30,000 file creations (three servers, 40 ms to the edges, log syncs of
0.1 to 2 ms, one seed, polled at 0.1 s). Simulated time contains no CPU time.

| Variant | Home shard only | Two shards |
|---|---|---|
| One epoch per batch, each awaiting its Raft commit | 39.9 s | 93.6 s |
| Folded runs of up to 4,096 epochs or 8 MiB | 0.24 s | 0.25 s |

The first version committed up to 1,024 single epochs per task. That avoids the wait in the first
column, but not the validation round trip in the second. It was replaced before it was measured.

A rejected run is halved until its first epoch alone is rejected. Folding keeps only an object's
first expected version, so a run also ends before an epoch whose expected version does not match the
run. Other defects of an intermediate state can still fold away. The shards validate the result in
full, and the client could have sent the same batch itself.

## Wrong guesses

- **Rejecting the successors of a rejected batch.** The client replaces a rejected batch by its
  single epochs, on several connections. A small successor that overtakes the first epoch would be
  rejected again and again. Successors now wait until the gap is filled or the session ends.
- **Fragmenting large Raft messages in the transport.** A batch of one-byte writes rewrites a block
  for each, so its entry can exceed a frame. The replica splits entries itself, and the fragments
  were removed.
- **Resetting the reconnection delay after the hello.** A request that broke its connection was then
  repeated with no delay. The delay now resets on the first answered request.

## Planted bugs

Each was planted alone and run against `coordinator_test`.

| Bug | Caught by |
|---|---|
| A release ignores a running validation | `PrematureReleaseWaitsForTheValidatedPart` |
| A request ignores `after_sequence` | `ReleaseWaitsForItsSequence` |
| A new leader ignores the outbox | `EveryBatchAppliesOnceWhileLeadersCrash`, `NewLeaderRollsAnAcknowledgedBatchForward` |
| Link imbalances are not summed | `EntryWithoutItsParentPointerIsRejected` |
| Any majority of edges counts as a quorum | `WaitsForAllEdgesIfOneHasLostItsDisk` |
| Folding hides a version mismatch | `StopsAtTheFirstVersionMismatch` |
| A reply needs no quorum | `LeaderWithoutQuorumConfirmsNoRenewalAndClosesTheConnection` |
| The peer's term is not stored | `FenceAgainstAnEarlierPeerTermSurvivesALeaderChange` |

At first `NewLeaderRollsAnAcknowledgedBatchForward` missed its bug: it stopped dropping messages at
the instant of the crash, when the old leader's `apply` could still be delivered. It now waits for
the new leader.

## Open

- A session validates one cross-shard batch at a time.

## A stall of all servers

When every replica of a home shard was paused, or blocked on a full disk, for longer than the lease, the
leader kept its term and its expiry timers fired at once afterwards. Sessions without edges lost their
unsaved epochs, although no client had been unreachable. The lease period now passes in four timer
steps, so a stall uses up one step.
