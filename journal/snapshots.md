# Snapshots

**This design was written before its code.** Release 0.4.0 could create snapshots, but not read them, so their creation is [off](bugs/bug-3047-snapshot-command-is-enabled.md). [C] marks statements read in the code at format version 4.
Everything else is only reasoned. Files are under `src/server/`.

## Problem

Undelete, clones and backups need a consistent state of all shards, without pausing commits or recalling
leases.

## Cut protocol

1. The root shard increments the *snapshot number* to N.
2. `PeerRequest` and `PeerReply` carry the sender's number, read in `PeerCaller::call_shard` and when the
   responder runs. The receiver stores a higher number first, in `LeaderTerm::handle_peer_message` and
   `PeerCaller::receive_reply`. That is its *cut*.
3. `BatchCommitter::commit_parts` gives each batch the home shard's number as its *stamp*. **Snapshot N
   holds exactly the batches with stamps below N.** Their parts are *late* if applied after the cut.
4. The root polls every shard in `ClusterMap.shards`, which answers once its outboxes have no stamp below N.
5. A second round [reserves space](#space-p5). N is then complete, or failed and deleted. Only then may N+1 start.

A new root leader repeats both rounds. An unavailable shard delays only completion. A shard added later is empty in N.

- **Whole epochs.** Every batch, including a recovered one, commits in one task in `commit_parts` [C], so it has one stamp.
- **A prefix per mount.** A session commits in order [C], and numbers never decrease. A mount's next session
  can have another home shard [C], which at first seemed to need a number in client messages. But a writer pins its
  ancestors (`LeaseCheck`) [C], so that session first gets a grant from the root shard, whose number is the highest.
- **Causality.** A mount observes another's change only through a reply of the applying shard, relayed by its
  own coordinator. Replies wait for earlier writes to commit [C]. So its later stamps are at least that change's.
  Causality outside the file system is not covered.
- **Order per object.** After applying stamp N, a shard's grants carry N. So a late part follows a newer one
  only on a hot object, which needs no exclusive status lease [C].

## Defects of the first draft

The draft used the same cut, but copied each `o f b i d j p h` record at its first change, and applied late
parts twice: to the snapshot and to the live records.

| Draft | Counterexample |
|---|---|
| Copy `b` and `i` | `OrphanCollector::run_step` erases 2,048 blocks unread [C]. Copies make that a 128 MiB Raft entry. `get_value` of a damaged block restarts the server [C], so deleting a damaged file would too. |
| Stamp inside the part | `start_staging` serializes parts before the commit, and their `x` value is empty [C]. N can complete in between. |
| Apply twice | `PartApplier::apply_slice` consumes the part, has one cursor and changes leases [C]. Also, N-1 reads through N's undo records, so it would show the late part. |
| No `n` records | `check_object_record` rejects an orphan without its marker [C]. |
| Delete a snapshot on shortage | Named snapshots must stay, and overwrites need no grant (`SpacePlan::compute_growth`) [C]. Accepted epochs would exceed the capacity. |

## Records

`S`, `O`, `B` and `C` are free in `record_prefix.h` [C]. Use format version 5: `decode_block_header` ignores
trailing fields [C], so version 4 would misread references.

| Key | Value |
|---|---|
| `S` | Snapshot number, next value id, retained and reserved bytes |
| `S`, number | State and deletion cursor; on the root also name, time and jobs |
| `O`, number, original key | Undo record: the old value, or an absence marker |
| `B`, value id | Immutable block content or patch |
| `C`, reference | Reference count, if above 1 |
| `x`, today's fields, stamp | Unchanged. A missing stamp is 0. `Outbox::send_part` adds it to the request. |

Snapshot N reads the first undo record from N upward, otherwise the live record. Only root may read it (P3).
Repair, scrub and replica moves handle physical keys [C] and need no change.

### Copy-on-write hook

Wrap the `RecordStore` of `ShardTables::objects`, `ShardTables::blocks` (`participant/shard_tables.h`) and
`OrphanCollector::orphans_`. They hold `o`, `f`, `d` and `n`, which only `part_applier.cpp` and `orphan_collector.cpp`
change [C].

**Before a write with stamp s, save the old value under the newest undeleted snapshot up to s, unless that or any later
snapshot has the key.** A late part is thus applied once, and appears in both N and the live state.

- `Slice::apply_object` saves the inode record first, because a slice can end within its punches, before `write_inode` [C].
- A new inode's absence marker covers all its keys. Erase a marker once the next version is absent too.
- If N already holds a hot object's inode record, a late part copies that to N's predecessor, unless present. It then merges
  its delta into N's record, like `rebase_hot_object_change`.
- `run_step` uses each object's last stamp: the newest snapshot that holds its inode record, or 0. With
  the current number it would save a garbage block under N, hiding a late write to that block.
  Orphans can therefore vanish from snapshots; no path reaches them.
- Deleting a snapshot moves each undo record to its predecessor, or erases it if that has the key or does not exist.

### Block record

`f` keeps its length, patch count and patch bytes, followed by a protobuf message with one *reference* for the content and
one per patch. A reference is a `B` id, a legacy `b` or `i` key, or (pack id, slot, checksum). Without the message,
today's keys are implied, so nothing migrates.

`ShardBlockStore::write_range` always allocates a new id. Saving or cloning a header increments its counts, and
`erase_blocks` and `erase_patches` decrement them. Neither reads data. Counts are local, so a cloned file stays on its
source's shard. Pack content is only patched, including by the truncating patch of version 4, because `apply_slice` is synchronous [C].
`describe_damage` derives the inode from the `b` key [C], and must search headers instead.

## Space (P5)

`SpaceAccounts::get_free_space` and `RecordChecker::check_space` keep **live + retained + reserved + granted ≤ allowance**,
apart from today's overdraft. An undo record retains its original's logical bytes. Markers, like patches, use the disk's reserve.

- A shard cannot refuse a cut. While N is incomplete, free space pays for its undo records. If that runs out,
  the shard fails N, never the part. Borrowing from the pool before the increment makes that rare.
- In the second round, each shard sets reserved to its live bytes, or fails N. Each later save moves bytes from reserved to retained.
  A record is saved once per snapshot, so overwrites and deletions always fit, and only growth gets `ENOSPC`.
- Before refusing, `ShardLedger::escalate_waiters` has the root delete the oldest scheduled snapshot that no job reads.
- Placement counts allowances [C], so it includes both amounts.

**This refuses snapshots above half of the capacity.** A smaller reservation needs mounts that charge overwrites, except in
`fallocate` ranges, which must stay writable. That is not designed. Alternatively, scheduled snapshots and those of clones could
skip the reservation, and stay liable to fail like an incomplete one.

## Rejected options

| Option | Reason |
|---|---|
| Pause commits and drain outboxes | One unavailable shard stalls all. |
| RocksDB checkpoints | They miss late parts, and are outside replication, repair and accounting. |
| Versions in live keys | Every scan pays, and all data migrates. |
| Reserve before the cut | The old and new reservations overlap, so the limit falls to a third. |

## Steps

Each lands alone. The commands stay off until step 7.

| Step | Simulator check | Planted bug that it must catch |
|---|---|---|
| 1. Block references | `fsck` recounts them; stored clusters open | Missing decrement |
| 2. Hook, reader, deletion | Random stamped writes equal copied maps | Ignoring a partly deleted snapshot |
| 3. Numbers, stamps, polling | Stamps never decrease per mount or along reads, across leader changes, moved sessions and added shards | Stamping at staging |
| 4. Hook in the participant | Each snapshot passes `fsck` and equals the reference model of its batches, except hot times, with `slice_record_count` 1 | No hot merge |
| 5. Collector stamps | The same with orphans, truncations and `StoreDamager` | Using the current number |
| 6. Accounting | Overwrite and delete everything on a full cluster; delete the snapshots; `wait_until_space_is_free` | No reservation |
| 7. Commands, schedule | `create` flushes its mount first; restricted credentials fail | Expiring a snapshot in use |

Clones follow. They must recall their source's writers before the cut (P4).
