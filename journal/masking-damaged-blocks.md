# Masking damaged table blocks instead of overwriting them

## Problem

[The repair of 0.4.0](damage-repair.md) overwrote a damaged block of a live table with an empty one, and then wrote only the records that differed from a
peer's. RocksDB assumes that a table never changes. Its cache kept the old block (bug 3001), the interval came from the text of errors (3002), and a
block that had only been misread was destroyed (3020).

## Options

| Option | Result |
|---|---|
| Write every record and tombstone of the interval | A block of a recent table can span the whole shard, whose copy does not fit on the disk. |
| Reopen the database after the overwrite | It invalidates the snapshots of the `fsck` that found the damage, and of the peers' repairs. The block is still destroyed. |
| Replace the whole store | It needs one intact replica. |
| Leave the block until a peer's copy has arrived | A seek before the first key of a table reads its first block, so intact keys stay unreadable. |
| Serve an empty block from RocksDB's file system layer | Chosen. The file does not change, so it also works for unreadable sectors and hard links. |

## Rules

1. The interval of a block comes from the table's index, read once with its checksum. It is durable before the mask applies.
2. Compactions stop, and the running ones end, before the mask applies. They resume when the keys of all masked blocks are repaired.
3. A repair waits for the reads that may fill the block cache, and erases the cache. `EraseUnRefEntries` would miss pinned entries.
4. The interval ends only if a second scan equals the peer's copy.
5. A mask becomes durable only after its repair and a flush. A start inspects the recorded files again, and repeats the repair of the blocks that are still damaged.

Rule 2 is needed although the cache alone explains bug 3001. Let a key have the values a, b and a in three tables, with the two newer blocks damaged. The repair sees
a and writes nothing. A running compaction that had already read b would then reveal it. For the same reason all masks become durable together, and
the remaining blocks start over if one mask is removed.

## Cost

- The thread that finds a damaged block reads the whole table, and waits for the store's running compactions. On a leader that can be the shard's thread.
- A store is not compacted while a block is unrepaired, so it grows if that block is lost on all replicas.
- Opening a table takes three more small reads.

## Test

`RandomDamage` damages a real store, repairs it and compares it with a model. It replaces `pread` in the test program to inject changing bytes and `EIO`.
With the code of 0.4.0, 19 of its 30 seeds lost records: 4 of the 10 with only lasting damage, and all 10 with only changing bytes.
The first version found nothing in the latter, because its fault outlasted the overwrite and so forced a replacement.
`RANDOM_DAMAGE_SEED_COUNT` selects more seeds.
