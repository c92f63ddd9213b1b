# Files larger than one server

## Problem

All blocks of a file are on its shard, so a write gets `ENOSPC` once one of that shard's servers is full,
whatever `df` shows. **No solution is built.** The options below were compared by reading the code.

## Options

| Option | Assessment |
|---|---|
| Immutable chunks on any shard, with references | Needs garbage collection across shards, and a rewrite for each small write. |
| Beyond a fixed offset, each aligned extent is a hidden object on another shard | Commits, leases and grants work per object already. But the client keys its blocks, data versions, holes and page reservations by the file, so every data call would translate them. Each extent needs a lease of its own, although the kernel caches the pages under the file's. A large file of 0.1.0 needs a second layout. |
| The file's status maps runs of blocks to shards | Preferred. The file stays one object with one lease and one data version. An empty map is today's layout. |

Both of the last two need the same new parts on the servers: a permission check, and the destruction of
an orphan, that cross shards. An orphan is destroyed by its shard after its last holder has gone, so no
client's epoch can free the other shards' space.

## Design of the block map

1. `Status` lists a bounded number of pairs of a first block and a shard. A writer appends a pair at the end
   of the file when the pool no longer lists the current shard for new objects. Only a truncation removes
   one. The field needs `has_format_version`.
2. The coordinator copies a change's writes, punches and truncation into a part for each mapped shard,
   which validates only its charge. The file's shard validates the lease, the rights, the offsets and
   the new map, and names the shards of the old map, which a truncation must reach too.
3. A release of the file, and the writer's own reads, wait until all of those shards have applied their parts.
   Today they wait only for the shard that they address. Without this a reader sees half an epoch.
4. Reads go to the file's shard, which checks the lease and the path, fetches the blocks from the mapped
   shard, and checks both again. A 0.1.0 mount therefore reads such a file correctly. It would charge
   its writes to the wrong shard, so it is refused an exclusive lease.
5. Destruction replaces the record with a list of the mapped shards. The orphan collector calls each
   until it has discarded the blocks. A space round must wait for those calls as for a local erasure.
6. `reserved_bytes` and the space held for mapped pages become amounts per shard.
7. `fsck` compares each shard's list of foreign blocks with the maps, as it does for links.

The simulator reaches this with unequal, small servers. It needs planted bugs for steps 3 to 5.
