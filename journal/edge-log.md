# The edge's log

## Problem

An edge keeps the uncommitted epochs of some 200 sessions, and its sync is part of every `close`.
Most epochs die within seconds, when the watermark passes them. Those of a cut-off or dead client
stay for an unlimited time.

## Options

None of the alternatives was built; the choice follows from the number of syncs.

| Option | Consequence |
|---|---|
| One file per session | Trimming is trivial, but concurrent closes of different clients share no sync. |
| RocksDB with its write-ahead log | Shares syncs, but may flush and compact data that is about to die. |
| One append log for all sessions | One write and one sync per round. Only its front can be trimmed. |

The edge uses one append log, with the index in memory. Once the log exceeds twice the live bytes
plus 64 MiB, the oldest live records are copied to its end, 1 MiB between syncs. Every record
carries its session's whole state, which only advances, so replay does not depend on their order.

- A record is trimmed only after the record that supersedes it is synced.
- A watermark alone causes no sync. If it is lost, committed epochs reappear until the client or the
  coordinator repeats it.
- Fences of ended sessions would grow without limit, so they may be forgotten beyond 100,000 logs.
  The fence of a session that was not discarded is always kept.

## Checks

Two bugs were planted in copies of the code. Acknowledging before the sync failed four tests, and
trimming before the sync failed `AcknowledgedEpochsSurvivePowerLossesDuringCompaction`.

## Open

Only a watermark or a discard frees epochs. An edge that misses the discard of a dead session keeps
its epochs and has that much less capacity. It cannot drop them by age, because a cut-off office
must lose nothing however long the cut lasts; it would have to ask the servers.
