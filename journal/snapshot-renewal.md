# Snapshot renewal

## Problem

A follower needs every log entry after its snapshot, and the log keeps at most 512 MiB. A shard of
100 GiB takes half an hour to copy, so a write rate of 0.3 MiB/s made the copy start again for ever.

## Options

| Option | Verdict |
|---|---|
| A longer log | Not built. It moves the limit, and needs reserve on every disk. |
| Slow the writers until the copy ends | Not built. That shard would accept 0.3 MiB/s for half an hour. |
| Track the changed keys in memory | Not built. The set grows with the duration of the copy. |
| Renew the snapshot, and replay the log for the copied keys | Chosen. It uses only the log that exists, and a short copy never renews. |

The receiver takes the position from the last chunk instead of the first. The leader compacts up to
the position of the copy, rounded down to the end of a batch: a leader can apply only whole batches,
and must reach a follower's base before it may send a snapshot. Chunks grow from 1 to 4 MiB once the
log is half full, because only one is in flight. The gain of that was not measured.

A shard that is written faster than it is copied still fills its log, and the copy then starts again.

## Wrong guesses

- Renewing before a scan step let the replay postpone the last, empty chunk indefinitely. Each snapshot
  now yields a chunk first.
- The limit counted uncommitted entries. A leader with a long queue then discarded the entries that
  the copy needed, although that freed almost nothing.

## Evidence

In the scripted test the shard logs more than twice its limit during one transfer. Default limits
rarely cause a renewal in the random tests (3 of 3,000 simulation seeds), so they also ran with the
threshold at 1/256 of the limit: 1,500 simulation seeds with 50 renewals, and 450 seeds of each Raft
test with 2,424. None failed. Nothing was measured on real disks.
