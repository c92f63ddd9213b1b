# Packs: large blocks outside Raft

## Problem

Every byte passed through five Raft logs into five RocksDB stores: 5.0 bytes stored and 11 to 18 written per byte.

## Design

The leader of a file's shard writes the whole blocks of a validated part as immutable files on three of its servers. Once all are synced, it
records them as pinned, and the coordinator commits references. The code is in `src/server/packs`.

| Question | Rejected | Chosen, and why |
|---|---|---|
| Who owns a pack? | Any shard, with bitmaps exchanged to free slots | The file's shard. Settling and freeing need no protocol between shards. A file can reach only 5/3 of a server, not the cluster. |
| How large? | Append-only, 256 MiB | Written once, 64 slots. No open pack, seal or torn tail exists. Free slots become holes. |
| Where is the reference? | In the block header | Beside the content. The counts of snapshots and clones cover it, and the migrator changes no header. |
| Truncation to an inline size | An out-of-line state for tiny files | The first block is never packed. |
| Extra copies of a live pack | Delete them, with a fence | Keep them. Then no late request can destroy a needed copy. |

## Planted bugs

`tests/packs` has directed tests and 12 seeds with power losses, old and empty disks, damage, drains and snapshots.

| Bug | Seeds that fail | Directed test that fails |
|---|---|---|
| None | 0 | None |
| A pack is settled before its part is applied | 12 | `StayPinnedWhileTheirPartIsDelayed` |
| A server answers 50 ms before its sync | 11 | `HaveNoRecordBeforeAllCopiesAreSynced` |
| A snapshot's use of a content is not counted | 10 | `SnapshotKeepsTheSlotsOfADeletedFile` |

## What failed

- The status omitted the damaged copies of a follower that had not reported its store. Two of 480 seeds saw `healthy`, and then lost the last good copy.
- Decoding every read in the background exceeded the limit of `AHitAndAMissTakeOneRoundTrip`. Reads of up to two blocks now decode in place.
- Six cluster tests expect large blocks in blob files or in the log, and need versions for packs.

Bytes written, CPU time and rates are not measured. An earlier attempt, whose code is lost, stored 3.0 and wrote 4.5 bytes per byte.
