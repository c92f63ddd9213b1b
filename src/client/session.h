#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "client/cache/block_cache.h"
#include "client/cache/block_fetcher.h"
#include "client/cache/object_cache.h"
#include "client/cache/office_publisher.h"
#include "client/epoch/access_grant_log.h"
#include "client/epoch/epoch_pipeline.h"
#include "client/epoch/epoch_supplier.h"
#include "client/epoch/pending_mutations.h"
#include "client/lease/inode_allocator.h"
#include "client/lease/lease_acquirer.h"
#include "client/lease/lease_relinquisher.h"
#include "client/lease/path_table.h"
#include "client/lease/recall_handler.h"
#include "client/lease/shared_object_sweeper.h"
#include "client/lease/sharing_tracker.h"
#include "client/lease/space_grants.h"
#include "client/lease/space_recall_handler.h"
#include "client/lease/unused_lease_sweeper.h"
#include "client/link/session_lease.h"
#include "client/link/session_opener.h"
#include "client/link/shard_requester.h"
#include "client/link/usage_cache.h"
#include "client/locks/deadlock_detector.h"
#include "client/locks/interrupted_lock_calls.h"
#include "client/locks/lock_table.h"
#include "client/memory_governor.h"
#include "client/prefetch/read_ahead.h"
#include "client/session_context.h"
#include "model/credential_rights.h"
#include "shared_cache/cache_client.h"

namespace epochfs::client {

// What a session needs from the client, which outlives it.
struct SessionEnvironment {
  Runtime& runtime;
  const ClientOptions& options;
  ClientCounters& counters;
  ServerClock& clock;
  const ReferenceTable& references;
  PathTable& paths;
  disk_cache::DiskCache* disk_cache = nullptr;
  UpperCache* upper_cache = nullptr;
  Task retry_operations;
  Task retry_all_operations;                      // Also those that nothing has woken.
  std::function<bool(InodeId)> is_object_needed;  // By a waiting operation.
  RecallHandler::DeferralPredicate should_defer_recall;
  std::function<void(const proto::SessionState&)> on_inactive;
  std::function<void(const std::string& reason)> on_epoch_rejected;
  Task on_credential_revoked;
  std::function<void(const proto::ClusterMap&)> on_newer_map;
  std::function<void(InodeId, Task)> run_after_pending_unlocks;  // See ClientCallbacks.
  std::function<bool(uint64_t)> is_process_waiting;              // The same.
};

enum class SessionLoss : uint8_t { kLock, kPages, kMutation };

// The components of one session, wired together. Only the disk cache outlives it.
struct Session {
  Session(const SessionEnvironment& environment, OpenedSession opened);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  // Returns nothing if the end of the session would lose no mutation, store or lock. The caller
  // must also protect the open files.
  [[nodiscard]] std::optional<SessionLoss> find_loss_at_end() const;
  // Fills in the fields that describe the session.
  void add_status(ClientStatus& status) const;
  // Reports that the current mutation may let a user reach `inode`.
  void record_access_grant(const Inode& inode) {
    if (inode.is_directory()) {
      access_grants.record_grant(inode.inode_id, pipeline.get_accepted_sequence(),
                                 pipeline.get_committed_sequence());
    }
  }
  void record_path(InodeId child_id, Key entry_key) const {
    if (rights.is_restricted()) {
      paths.record_entry(child_id, entry_key);
    }
  }

  proto::Credential credential;
  CredentialRights rights{credential};
  bool is_closing = false;  // The client gives up the uncommitted epochs.
  std::unique_ptr<ShardLink> link;
  SessionContext context;
  SessionLease lease;
  shared_cache::CacheClient office_cache;  // On the edges of the site.
  BlockCache blocks;
  ObjectCache cache;
  EpochPipeline pipeline;
  EpochSupplier supplier{context, pipeline.get_backlog()};
  AccessGrantLog access_grants;
  ShardRequester requester;
  PendingMutations pending_mutations;
  LeaseAcquirer acquirer;
  InodeAllocator allocator;
  LeaseRelinquisher relinquisher;
  ActivityTracker activity;
  RecallHandler recalls;
  SpaceGrants grants;
  SpaceRecallHandler space_recalls;
  BlockReader block_reader;
  OfficePublisher publisher;
  BlockFetcher fetcher;
  ReadAhead read_ahead;
  MemoryGovernor memory;
  UsageCache usage;
  LockTable locks;
  DeadlockDetector deadlocks;
  InterruptedLockCalls interrupted_lock_calls{context.runtime};
  SharingTracker sharing;
  SharedObjectSweeper sweeper;
  UnusedLeaseSweeper unused_leases;
  const ReferenceTable& references;
  PathTable& paths;
};

}  // namespace epochfs::client
