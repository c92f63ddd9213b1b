#pragma once

#include <absl/container/btree_set.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "client/check_report.h"
#include "client/client_status.h"
#include "client/inspection.h"
#include "client/operation.h"
#include "client/overlay/page_reservation.h"
#include "disk_cache/disk_cache_options.h"
#include "model/key.h"
#include "proto/shard.pb.h"
#include "runtime/runtime.h"

namespace epochfs::client {

struct ClientOptions {
  std::vector<std::string> server_addresses;  // One reachable server is enough.
  std::string client_name;
  std::string site_name;                 // Selects the edges. Empty for none.
  std::optional<ShardId> home_shard_id;  // By default the servers choose.
  SessionId previous_session_id = 0;     // Of a predecessor that did not shut down, or 0.

  // Budget for cached metadata, cached data and the backlog together.
  uint64_t memory_limit_bytes = 768 * kMiB;
  uint64_t min_delta_job_count = 0;  // Each 128 MiB of that budget allow one encoder of deltas.
  // The client derives the limits on the index and the write queue from `memory_limit_bytes`.
  disk_cache::DiskCacheOptions disk_cache;
  // A private directory for the epochs that exceed that budget. If empty, they stay in memory.
  std::string spill_directory_path;

  // If false, prefetching stays within the directory of a miss. For programs that divide a tree
  // among several clients, each of which would otherwise fetch the parts of the others.
  bool prefetches_trees = true;

  // Each mutation except a write-back returns only once it is saved.
  bool saves_each_mutation = false;
  // If false, UpperCache::is_file_open misses open files, so each referenced object may be one.
  bool knows_open_files = true;

  // How long epochs wait to be folded if nothing needs them in the datacenter.
  Duration fold_duration = std::chrono::seconds(5);
  // An epoch is sealed at this size, if no save, recall or timeout seals it earlier.
  uint64_t epoch_bytes = kMiB;
  // Or at this length, which batches prefer too. A shard applies such a batch in one task, and
  // must store a much longer one in its log first.
  uint64_t epoch_mutation_count = 4096;
  Duration epoch_duration = std::chrono::milliseconds(500);
  // Exclusive leases are downgraded after this long without a mutation, and those on objects that
  // the session created after ten times as long.
  Duration exclusive_idle_timeout = std::chrono::seconds(30);
  // After this long without a call or an open file, and at least a quarter of the lease period, the
  // session becomes idle (link/idle_state.h). Absent for never.
  std::optional<Duration> session_idle_timeout;
};

struct SuspendOptions {
  // The client then resumes by itself. The clock counts a sleep, so this ends only a suspend that
  // has failed without a call of resume_session.
  Duration max_duration = std::chrono::seconds(30);
  // Set it if the network stops before the processes do. Their calls could not open a new session.
  // An idle session still ends.
  bool keeps_session = false;
};

// A cache above the client, such as the kernel's. No method may call the client before it returns.
class UpperCache {
 public:
  virtual ~UpperCache() = default;

  // Drops everything derived from the keys in `ranges`: attributes (access and status keys), file
  // data (status key), listings (any entry key) and present or absent names (their entry keys).
  // The client has stopped serving them, and releases the lease after `on_done`, which must run as
  // a later task. When a session ends, the range is kAllKeys.
  virtual void invalidate_ranges(std::vector<KeyRange> ranges, Task on_done) = 0;

  // Writes back, drops and releases the reserved pages of the files in `ranges`, then runs
  // `on_done` as a later task. Precedes each recall that leaves less than an exclusive lease, and
  // the client keeps using its leases meanwhile. Returns false, without running `on_done`, if the
  // recall need not wait.
  virtual bool write_back_ranges(const std::vector<KeyRange>& ranges, Task on_done) = 0;

  // Writes back and drops the pages that `ranges` of a file have now, then runs `on_done` as a
  // later task. The file stays reserved. It must not wait for an operation that waits for space,
  // other than a write-back or a truncation. A cache that reserves pages must override it.
  virtual void release_page_space(InodeId /*inode_id*/, const std::vector<ByteRange>& /*ranges*/,
                                  const std::function<void(const KeptPages&)>& /*on_done*/) {}

  // Runs `on_done` as a later task, once this cache shows the mutations of `ranges` that have been
  // answered. Other clients may see them afterwards. Returns false instead if it already does.
  virtual bool wait_for_mutations(const std::vector<KeyRange>& /*ranges*/,
                                  const Task& /*on_done*/) {
    return false;
  }

  // Whether a program has the file open, so that further changes are likely.
  [[nodiscard]] virtual bool is_file_open(InodeId /*inode_id*/) { return false; }

  // Should drop the references to an object without a name, unless a program uses it. Called every
  // few seconds while the servers keep such an object for this client.
  virtual void release_orphan(InodeId /*inode_id*/) {}

  // Returns the objects that this cache may still use after it has dropped `range`. The client
  // watches them until Client::stop_watch.
  [[nodiscard]] virtual std::vector<InodeId> list_watched_inodes(const KeyRange& /*range*/) {
    return {};
  }
  // Runs `on_done` as a later task, once this cache has another client's change of a watched
  // object. Returns false instead if it needs no update.
  virtual bool apply_update(const proto::WatchUpdate& /*update*/, const Task& /*on_done*/) {
    return false;
  }
};

// The file system client. It opens a session at once, and a new one whenever a session ends. All
// methods follow the threading rule of its Runtime. An attempt may call only the const methods,
// add_reference, begin_cache_timeout, stop_watch and check_file_system.
class Client {
 public:
  using OperationId = uint64_t;
  using Attempt = std::function<void(Operation&)>;
  using StatusCallback = std::function<void(const proto::Status*)>;

  virtual ~Client() = default;

  // Runs `attempt` now. While a call in it fails with kWouldBlock, fetches what that call lacks and
  // runs the attempt again. Returns 0 if the first attempt completed, and otherwise an identifier.
  virtual OperationId run_operation(Attempt attempt) = 0;
  // Destroys the attempt of a waiting operation. Returns false if it has already completed.
  virtual bool cancel_operation(OperationId operation_id) = 0;

  // An object with references stays usable after its last entry is removed, by any client.
  virtual void add_reference(InodeId inode_id) = 0;
  virtual void drop_references(InodeId inode_id, uint64_t count) = 0;

  // Ends the reservation of a file's pages, if it has any; see Operation::reserve_pages.
  virtual void release_pages(InodeId inode_id) = 0;
  // Whether a write-back of the file would now wait for a pending mutation of that file.
  [[nodiscard]] virtual bool is_write_back_blocked(InodeId inode_id) = 0;
  // False only if the file has reserved pages, and no write below its size needs space.
  [[nodiscard]] virtual bool may_have_holes(InodeId inode_id) = 0;
  // Returns the last known state of the file's shard.
  virtual proto::OverdraftState get_overdraft_state(InodeId inode_id) = 0;
  // Reports that changed pages of the file were not written back. Mutations and saves then fail as
  // after discarded epochs, but open descriptors stay usable. `error` is that of the write-back, or
  // absent if the end of the session has ended the reservation of the pages.
  virtual void report_lost_pages(InodeId inode_id, const std::optional<Error>& error) = 0;

  // Reads the committed status of a file without a lease or a recall. Runs `on_status` as a later
  // task, unless the session ends. It gets null if the file is leased then, or is out of the
  // credential's reach.
  virtual void read_committed_status(InodeId inode_id, const StatusCallback& on_status) = 0;
  // The same for the last block of the file, as of a `status` from read_committed_status. `on_data`
  // gets null if the file has changed since, or if the credential may not read it.
  virtual void read_committed_block(InodeId inode_id, const proto::Status& status,
                                    const std::function<void(const std::string*)>& on_data) = 0;
  // Returns the last accepted sequence, or null without a session. While that result exists, no
  // later mutation is sent to the servers, for at most `timeout`.
  virtual std::shared_ptr<const Sequence> withhold_mutations(Duration timeout) = 0;
  // Reads a block of a leased file from the servers, once they have committed `sequence`. Returns
  // false if a later mutation has been sent; one that is sent meanwhile can change the result.
  // `on_data` gets null after an error, and does not run if the session ends.
  virtual bool read_earlier_block(const Key& block_key, Sequence sequence,
                                  const std::function<void(const std::string*)>& on_data) = 0;
  // Whether a truncation of a file with reserved pages may have to wait for its data or its save.
  [[nodiscard]] virtual bool may_truncation_wait(InodeId inode_id) = 0;
  // See UpperCache::list_watched_inodes.
  virtual void stop_watch(InodeId inode_id) = 0;
  // Whether another client may watch an object that the current attempt has changed.
  [[nodiscard]] virtual bool has_watchers(InodeId inode_id) const = 0;

  // Removes the owner's advisory locks within `lock.range`. Never waits. Fails with ENOLCK if that
  // would split a lock of a file that has too many.
  virtual Result<void> unlock_range(const FileLock& lock) = 0;
  // Removes the locks that were set through the handle, and forgets the handle.
  virtual void unlock_file_handle(InodeId inode_id, uint64_t file_handle) = 0;
  // Returns the handles through which a lock was set that was held when its session ended, unless a
  // later session has reclaimed it. Until that is decided, the lock is suspended.
  [[nodiscard]] virtual const absl::btree_set<uint64_t>& get_lost_lock_handles() const = 0;
  [[nodiscard]] bool has_lost_lock(uint64_t file_handle) const {
    return get_lost_lock_handles().contains(file_handle);
  }
  // Fails with kLockSuspended or EIO if the handle is one of those.
  [[nodiscard]] virtual Result<void> check_handle_locks(uint64_t file_handle) const = 0;
  // Returns a lock of another owner on this client that conflicts with `lock`.
  [[nodiscard]] virtual std::optional<FileLock> find_local_conflict(const FileLock& lock) const = 0;
  // Whether this client has recently used locks on `target`.
  [[nodiscard]] virtual bool is_lock_target(const LockTarget& target) const = 0;

  // Whether a new session still updates the open files in the UpperCache. An answer to a program
  // could then show a later epoch than those files do. This ends within 2 s.
  [[nodiscard]] virtual bool is_updating_open_files() const = 0;
  // How long the leases stay usable without a further renewal.
  [[nodiscard]] virtual Duration get_remaining_lease_duration() const = 0;
  // Call it for each answer that an UpperCache keeps. Returns the limit on that time, which is at
  // most the remaining lease duration.
  [[nodiscard]] virtual Duration begin_cache_timeout() = 0;
  // Increases whenever epochs are discarded. Descriptors opened before that must fail with EIO.
  // Thread-safe.
  [[nodiscard]] virtual uint64_t get_discard_count() const = 0;
  // Whether such a descriptor must fail even after the acknowledgement: the unacknowledged discard
  // has changed its file, or a write could rely on the lost permissions or position of a directory.
  [[nodiscard]] virtual bool may_discard_affect_descriptor(InodeId inode_id,
                                                           bool is_writable) const = 0;
  // Returns the discarded epochs, if any, and accepts mutations again.
  virtual std::optional<DiscardedEpochs> acknowledge_discarded_epochs() = 0;

  [[nodiscard]] virtual ClientStatus get_status() const = 0;
  // Fails if the coordinator does not answer within a few seconds.
  virtual void get_cluster_status(
      std::function<void(Result<proto::ClusterStatusReply>)> on_reply) = 0;
  // Reports what is unsaved and what waits, and who holds the object that `path_names` lead to from
  // the root. Takes no lease, so it answers while calls on that path wait.
  virtual void inspect_activity(const std::vector<std::string>& path_names,
                                std::function<void(Inspection)> on_done) = 0;

  // Checks the committed state of all shards. Needs a session and a credential that may act as
  // root.
  virtual void check_file_system(std::function<void(Result<CheckReport>)> on_done) = 0;

  // Prepares for a sleep of the machine, without changing any later answer. It writes back and
  // flushes, and makes the servers retain the open files. It then ends the session, unless calls
  // keep using it. The next call that needs a session opens one. Fails with EBUSY if the end would
  // lose a lock or a store to a mapping, and with ETIMEDOUT if the servers do not answer.
  virtual void suspend_session(const SuspendOptions& options,
                               std::function<void(Result<void>)> on_done) = 0;
  // Ends that retention once a session has leased the files. Also fails an unfinished
  // suspend_session.
  virtual void resume_session() = 0;
  // Sends an idempotent request that belongs to no session to the leader of a shard, and repeats it
  // until it is answered. A Failure arrives as an error. Fails before the first session.
  virtual void send_request(ShardId shard_id, const proto::Message& request,
                            std::function<void(Result<proto::Message>)> on_reply) = 0;

  // Flushes, then ends the session, which frees its leases. Fails if epochs were discarded.
  virtual void shut_down(std::function<void(Result<void>)> on_done) = 0;
};

struct ClientCallbacks {
  UpperCache* upper_cache = nullptr;  // Optional. Must outlive the client.
  std::function<void(SessionId)> on_session_opened;
  // The servers refused to open a session, for example for an unknown site. The client retries.
  std::function<void(const Error&)> on_session_refused;
  // Discarded epochs had changed the permissions or links of these objects. Nothing through which a
  // program has reached one of them, or anything beneath it, may give access afterwards. Runs after
  // the invalidation of the UpperCache, and before the next session opens.
  std::function<void(const absl::btree_set<InodeId>&)> on_access_discarded;
  // Runs at the same time, with the other existing objects that discarded epochs had changed.
  std::function<void(const absl::btree_set<InodeId>&)> on_changes_discarded;
  // While this holds, the session stays on its home shard and is not idle. By default each
  // reference counts.
  std::function<bool()> has_open_files;
  // Runs the task later, once each unlock of the file that has completed for its program has
  // reached the client. close(2) does not wait for that. By default no unlock is under way.
  std::function<void(InodeId, Task)> run_after_pending_unlocks;
  // Whether an owner that waits for an fcntl lock is known to be a process, and not an open file
  // description. Only those can be part of a deadlock. By default each is.
  std::function<bool(uint64_t owner_id)> is_process_waiting;
};

// `runtime` must outlive the result. Fails if the disk cache cannot be created.
[[nodiscard]] Result<std::unique_ptr<Client>> make_client(Runtime& runtime, ClientOptions options,
                                                          ClientCallbacks callbacks);

}  // namespace epochfs::client
