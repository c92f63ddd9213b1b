#include "client/client.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/check.h"
#include "base/lifetime.h"
#include "client/check/check_runner.h"
#include "client/inspect/inspector.h"
#include "client/link/cluster_status_query.h"
#include "client/link/leader_requester.h"
#include "client/operation/space_plan.h"
#include "client/session_life_cycle.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

// Counts the references to objects, and passes each call to the current session.
class SessionClient final : public Client {
 public:
  SessionClient(Runtime& runtime, ClientOptions options, ClientCallbacks callbacks,
                std::unique_ptr<disk_cache::DiskCache> disk_cache)
      : runtime_(runtime),
        sessions_(runtime, std::move(options), std::move(callbacks), std::move(disk_cache),
                  references_),
        checks_(runtime),
        leaders_(runtime),
        inspector_(runtime, sessions_) {}

  OperationId run_operation(Attempt attempt) override {
    return sessions_.run_operation(std::move(attempt));
  }

  bool cancel_operation(OperationId operation_id) override {
    return sessions_.get_operations().cancel_operation(operation_id);
  }

  void add_reference(InodeId inode_id) override { ++references_[inode_id]; }

  void drop_references(InodeId inode_id, uint64_t count) override {
    const auto reference = references_.find(inode_id);
    CHECK(reference != references_.end() && reference->second >= count, "inode_id={}", inode_id);
    reference->second -= count;
    if (reference->second == 0) {
      references_.erase(reference);
      if (Session* session = sessions_.get_session()) {
        session->relinquisher.release_object(inode_id);
        session->locks.release_object(inode_id);
      }
    }
  }

  void release_pages(InodeId inode_id) override {
    Session* session = sessions_.get_session();
    Inode* inode = session != nullptr ? session->cache.find_inode(inode_id) : nullptr;
    if (inode != nullptr && inode->page_reservation) {
      session->grants.set_held_bytes(*inode, 0);
      session->cache.erase_page_reservation(*inode);
    }
  }

  bool is_write_back_blocked(InodeId inode_id) override {
    const Session* session = sessions_.get_session();
    return session != nullptr && !session->lease.is_renewal_overdue() &&
           session->pending_mutations.is_blocked(make_attribute_range(inode_id));
  }

  bool may_have_holes(InodeId inode_id) override {
    Session* session = sessions_.get_session();
    Inode* inode = session != nullptr ? session->cache.find_inode(inode_id) : nullptr;
    return inode == nullptr || !inode->page_reservation ||
           !is_fully_stored(session->blocks, *inode);
  }

  proto::OverdraftState get_overdraft_state(InodeId inode_id) override {
    const Session* session = sessions_.get_session();
    return session != nullptr ? session->grants.get_overdraft_state(get_shard_id(inode_id))
                              : proto::OVERDRAFT_EXHAUSTED;
  }

  void report_lost_pages(InodeId inode_id, const std::optional<Error>& error) override {
    sessions_.report_lost_pages(inode_id, error);
  }

  void read_committed_status(InodeId inode_id, const StatusCallback& on_status) override {
    if (Session* session = sessions_.get_session()) {
      session->acquirer.get_snapshots().read_committed_status(inode_id, on_status);
    }
  }

  void read_committed_block(InodeId inode_id, const proto::Status& status,
                            const std::function<void(const std::string*)>& on_data) override {
    if (Session* session = sessions_.get_session()) {
      session->block_reader.read_uncached_block({inode_id, status.size_bytes() / kBlockBytes},
                                                status.change_time_ns(), /*after_sequence=*/0,
                                                on_data);
    }
  }

  std::shared_ptr<const Sequence> withhold_mutations(Duration timeout) override {
    Session* session = sessions_.get_session();
    return session != nullptr ? session->pipeline.withhold_mutations(timeout) : nullptr;
  }

  bool read_earlier_block(const Key& block_key, Sequence sequence,
                          const std::function<void(const std::string*)>& on_data) override {
    Session* session = sessions_.get_session();
    if (session == nullptr || session->pipeline.get_accepted_sequence() < sequence ||
        session->pipeline.get_backlog().get_sent_sequence() > sequence) {
      return false;
    }
    session->block_reader.read_uncached_block(block_key, /*committed_change_time_ns=*/0, sequence,
                                              on_data);
    return true;
  }

  bool may_truncation_wait(InodeId inode_id) override {
    constexpr uint64_t kMaxCheckedBlockCount = 256;
    Session* session = sessions_.get_session();
    const Inode* inode = session != nullptr ? session->cache.find_inode(inode_id) : nullptr;
    if (inode == nullptr) {
      return true;
    }
    const uint64_t block_count = get_block_count(inode->status.size_bytes());
    // An extension needs the space for a longer last page; see adjust_page_reservation.
    const bool may_lack_space = inode->page_reservation != nullptr &&
                                inode->status.size_bytes() % kBlockBytes != 0 &&
                                !session->grants.get_unused_grant(get_shard_id(inode_id))
                                     .covers(get_block_cost(kBlockBytes));
    return may_lack_space ||
           session->cache.get_mode({inode_id, kStatusPosition}) <
               (session->pipeline.has_edges() ? proto::LEASE_MODE_EDGE_BACKED
                                              : proto::LEASE_MODE_EXCLUSIVE) ||
           session->context.options.saves_each_mutation || has_watchers(inode_id) ||
           session->pipeline.has_unbacked_mutations() || session->lease.is_renewal_overdue() ||
           inode->status.reserved_bytes() != 0 || block_count > kMaxCheckedBlockCount ||
           !session->blocks.has_blocks(*inode, {0, block_count});
  }

  void stop_watch(InodeId inode_id) override {
    if (Session* session = sessions_.get_session()) {
      session->acquirer.get_watches().stop_watch(inode_id);
    }
  }

  [[nodiscard]] bool has_watchers(InodeId inode_id) const override {
    const Session* session = sessions_.get_session();
    return session != nullptr && session->acquirer.get_watches().has_watchers(inode_id);
  }

  Result<void> unlock_range(const FileLock& lock) override {
    RETURN_IF_ERROR(sessions_.get_lock_reclaimer().unlock_range(lock));
    Session* session = sessions_.get_session();
    return session != nullptr ? session->locks.unlock_range(lock) : Result<void>();
  }

  void unlock_file_handle(InodeId inode_id, uint64_t file_handle) override {
    sessions_.get_lock_reclaimer().unlock_file_handle(inode_id, file_handle);
    if (Session* session = sessions_.get_session()) {
      session->locks.unlock_file_handle(inode_id, file_handle);
    }
  }

  [[nodiscard]] const absl::btree_set<uint64_t>& get_lost_lock_handles() const override {
    return sessions_.get_lock_reclaimer().get_lost_handles();
  }

  [[nodiscard]] Result<void> check_handle_locks(uint64_t file_handle) const override {
    if (!has_lost_lock(file_handle)) {
      return {};
    }
    return make_error(sessions_.get_lock_reclaimer().is_suspended(file_handle)
                          ? kLockSuspended
                          : std::errc::io_error,
                      "a lock of file_handle={} has ended with its session", file_handle);
  }

  [[nodiscard]] std::optional<FileLock> find_local_conflict(const FileLock& lock) const override {
    const Session* session = sessions_.get_session();
    return session != nullptr ? session->locks.find_local_conflict(lock) : std::nullopt;
  }

  [[nodiscard]] bool is_lock_target(const LockTarget& target) const override {
    const Session* session = sessions_.get_session();
    return session != nullptr && session->locks.has_target(target);
  }

  [[nodiscard]] Duration begin_cache_timeout() override {
    Session* session = sessions_.get_session();
    return session != nullptr ? session->lease.begin_cache_timeout() : Duration::zero();
  }

  void suspend_session(const SuspendOptions& options,
                       std::function<void(Result<void>)> on_done) override {
    sessions_.get_suspender().start_suspend(options, std::move(on_done));
  }

  void resume_session() override { sessions_.get_suspender().end_suspend(); }

  [[nodiscard]] bool is_updating_open_files() const override {
    return sessions_.is_updating_open_files();
  }

  [[nodiscard]] Duration get_remaining_lease_duration() const override {
    const Session* session = sessions_.get_session();
    return session != nullptr ? session->lease.get_remaining_duration() : Duration::zero();
  }

  [[nodiscard]] uint64_t get_discard_count() const override {
    return sessions_.get_discard_count();
  }

  [[nodiscard]] bool may_discard_affect_descriptor(InodeId inode_id,
                                                   bool is_writable) const override {
    return sessions_.may_discard_affect_descriptor(inode_id, is_writable);
  }

  std::optional<DiscardedEpochs> acknowledge_discarded_epochs() override {
    return sessions_.acknowledge_discarded_epochs();
  }

  [[nodiscard]] ClientStatus get_status() const override { return sessions_.get_status(); }

  void get_cluster_status(
      std::function<void(Result<proto::ClusterStatusReply>)> on_reply) override {
    const Session* session = sessions_.get_session();
    query_cluster_status(runtime_, session != nullptr ? session->link.get() : nullptr, std::nullopt,
                         lifetime_.guard_callback(std::move(on_reply)));
  }

  void inspect_activity(const std::vector<std::string>& path_names,
                        std::function<void(Inspection)> on_done) override {
    inspector_.start_inspection(path_names, std::move(on_done));
  }

  void check_file_system(std::function<void(Result<CheckReport>)> on_done) override {
    checks_.start_check(sessions_.get_cluster_map(), std::move(on_done));
  }

  void send_request(ShardId shard_id, const proto::Message& request,
                    std::function<void(Result<proto::Message>)> on_reply) override {
    leaders_.send_request(sessions_.get_cluster_map(), shard_id, request,
                          lifetime_.guard_callback(std::move(on_reply)));
  }

  void shut_down(std::function<void(Result<void>)> on_done) override {
    sessions_.shut_down(std::move(on_done));
  }

 private:
  Runtime& runtime_;
  ReferenceTable references_;
  SessionLifeCycle sessions_;
  CheckRunner checks_;
  LeaderRequester leaders_;
  Inspector inspector_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<Client>> make_client(Runtime& runtime, ClientOptions options,
                                            ClientCallbacks callbacks) {
  if (options.server_addresses.empty()) {
    return make_error(std::errc::invalid_argument, "server_addresses is empty");
  }
  std::unique_ptr<disk_cache::DiskCache> disk_cache;
  if (options.disk_cache.is_enabled()) {
    options.disk_cache.max_record_count =
        options.memory_limit_bytes / 10 / disk_cache::kIndexBytesPerRecord;
    // The commit of a large file queues all its blocks that are in memory.
    options.disk_cache.write_queue_bytes = std::max(options.memory_limit_bytes / 8, kMiB);
    if (auto opened = disk_cache::DiskCache::open_cache(runtime, options.disk_cache)) {
      disk_cache = std::move(*opened);
      if (options.disk_cache.min_free_bytes != 0) {
        disk_cache->start_space_checks();
      }
    } else {
      spdlog::warn("continuing without a disk cache: {}", opened.error().message);
    }
  }
  return std::make_unique<SessionClient>(runtime, std::move(options), std::move(callbacks),
                                         std::move(disk_cache));
}

}  // namespace epochfs::client
