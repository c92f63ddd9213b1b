#pragma once

#include "server/leases/lease_table.h"
#include "server/participant/former_ancestor_store.h"
#include "server/participant/inode_id_allocator.h"
#include "server/participant/marker_set.h"
#include "server/participant/open_file_store.h"
#include "server/participant/shard_block_store.h"
#include "server/participant/shard_object_store.h"
#include "server/snapshot/versioned_record_store.h"

namespace epochfs::server {

// The replicated state that the components of a participant share.
struct ShardTables {
  ShardTables(storage::RecordStore& records, ShardId shard_id,
              const LeaseTableOptions& lease_options)
      : inode_ids(records, shard_id),
        snapshots(records),
        versions(records, snapshots),
        objects(versions),
        blocks(versions),
        former_ancestors(records),
        open_files(records),
        leases(records, lease_options),
        hot_objects(records, RecordPrefix::kHotObject) {}

  InodeIdAllocator inode_ids;  // First, because it checks the format version.
  SnapshotState snapshots;
  VersionedRecordStore versions;
  ShardObjectStore objects;
  ShardBlockStore blocks;
  FormerAncestorStore former_ancestors;
  OpenFileStore open_files;
  LeaseTable leases;
  MarkerSet hot_objects;
};

}  // namespace epochfs::server
