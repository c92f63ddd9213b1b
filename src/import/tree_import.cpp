#include "import/tree_import.h"
#include "import/destination_lock.h"

#include <fcntl.h>

#include <algorithm>
#include <future>

#include "admin/admin_connection.h"
#include "base/descriptor_limit.h"
#include "import/import_worker.h"
#include "model/cluster_map.h"
#include "model/restore_plan.h"
#include "net/network_node.h"
#include "net/revocation_survey.h"

namespace epochfs::tree_import {
namespace {

namespace fs = std::filesystem;

constexpr Duration kConnectTimeout = std::chrono::seconds(30);
constexpr Duration kProgressInterval = std::chrono::seconds(1);
constexpr uint32_t kMinDefaultSessionCount = 8;
constexpr uint64_t kSessionMemoryBytes = 128 * kMiB;
// A worker keeps each directory of a share open.
constexpr uint64_t kMaxShareEntryCount = 1024;

struct ImportSession {
  std::unique_ptr<admin::BlockingClient> client;
  std::unique_ptr<EntryImporter> importer;
};

uint32_t get_session_count(const ImportOptions& options) {
  const uint32_t shard_count = count_open_shards(options.cluster_map);
  return options.session_count != 0
             ? options.session_count
             : (kMinDefaultSessionCount + shard_count - 1) / shard_count * shard_count;
}

Result<SourceObject> open_source_root(const fs::path& path) {
  Result<SourceObject> root = open_source_object(AT_FDCWD, {path / ".", S_IFDIR});
  if (!root) {
    return make_error(root.error().code, "SOURCE {:?}: {}", path.string(), root.error().message);
  }
  return root;
}

// Returns the id of the directory `path`, or of a directory that it creates for `access`.
Result<InodeId> prepare_destination(TargetWriter writer, DestinationLock& lock,
                                    const fs::path& path, const proto::Access& access) {
  const fs::path relative_path = (fs::path("/") / path / "").lexically_normal().relative_path();
  ASSIGN_OR_RETURN(TargetObject directory, writer.get_object(kRootInodeId));
  fs::path walked_path;
  for (const fs::path& name : relative_path.parent_path()) {
    RETURN_IF_ERROR(
        lock.lock_directory(directory.inode_id, proto::LOCK_MODE_SHARED, "/" / walked_path));
    walked_path /= name;
    ASSIGN_OR_RETURN(std::optional<TargetObject> child,
                     writer.find_entry(directory.inode_id, name.string()));
    if (!child && walked_path == relative_path.parent_path()) {
      return writer.create_object(directory.inode_id, name.string(), access,
                                  (directory.access.mode() & S_ISGID) != 0);
    }
    if (!child || child->access.type() != proto::FILE_TYPE_DIRECTORY) {
      return make_error(std::errc::not_a_directory,
                        "DESTINATION {:?}: the file system has no directory {:?}. The path starts "
                        "at its root, without a mount point",
                        path.string(), "/" + walked_path.string());
    }
    directory = std::move(*child);
  }
  return directory.inode_id;
}

class TreeImport {
 public:
  TreeImport(const ImportOptions& options, net::NetworkNode& network)
      : options_(options),
        network_(network),
        sessions_(get_session_count(options)),
        state_(sessions_.size(),
               std::clamp<uint64_t>(raise_descriptor_limit() / (2 * sessions_.size()), 1,
                                    kMaxShareEntryCount),
               options.on_failure) {}

  Result<void> copy_tree(SourceObject source) {
    RETURN_IF_ERROR(open_session(0));
    DestinationLock lock(*sessions_[0].client, [this] { return state_.get_queue().is_stopped(); });
    EntryGroup root;
    RETURN_IF_ERROR(run_phase([&](size_t index) -> Result<void> {
      if (index == 0) {
        ASSIGN_OR_RETURN(root, import_root(sessions_[index], lock, std::move(source)));
      }
      return {};
    }));
    RETURN_IF_ERROR(run_phase([&](size_t index) { return run_worker(index, root); }));
    std::erase_if(sessions_, [](const ImportSession& session) { return !session.importer; });
    RETURN_IF_ERROR(
        run_phase([this](size_t index) { return sessions_[index].importer->create_links(); }));
    return run_phase([&](size_t index) -> Result<void> {
      if (index != 0) {
        return {};
      }
      RETURN_IF_ERROR(sessions_[index].importer->apply_deferred_accesses());
      return lock.check_locks();
    });
  }

  // Flushes, and frees the leases. Fails if a session has lost epochs.
  Result<void> close_sessions() {
    return run_phase([this](size_t index) {
      return sessions_[index].importer ? sessions_[index].client->shut_down() : Result<void>();
    });
  }

  [[nodiscard]] ImportProgress get_progress() const { return state_.get_progress(); }

 private:
  Result<void> open_session(size_t index) {
    ImportSession& session = sessions_[index];
    // No later mutation cancels an earlier one, so there is nothing to fold. A prefetched
    // tree would mostly belong to other sessions.
    ASSIGN_OR_RETURN(
        session.client,
        admin::BlockingClient::create(
            network_.create_runtime(index),
            {.server_addresses = admin::list_unremoved_server_addresses(options_.cluster_map),
             .client_name = fmt::format("import-{}", index),
             .home_shard_id = static_cast<ShardId>(index % count_open_shards(options_.cluster_map)),
             .memory_limit_bytes = kSessionMemoryBytes,
             .prefetches_trees = false,
             .fold_duration = Duration::zero()}));
    RETURN_IF_ERROR(session.client->wait_for_session(kConnectTimeout));
    session.importer = std::make_unique<EntryImporter>(*session.client, state_, index);
    return {};
  }

  // A worker other than the first opens its session when it receives entries.
  Result<void> run_worker(size_t index, const EntryGroup& root) {
    std::optional<EntryGroup> share;
    if (index != 0) {
      share = state_.get_queue().take_group();
      if (!share) {
        return {};
      }
      RETURN_IF_ERROR(open_session(index));
    }
    ImportWorker worker(*sessions_[index].importer, state_, root.target->inode_id);
    RETURN_IF_ERROR(share ? worker.import_share(*std::exchange(share, std::nullopt))
                          : worker.import_subtree(root));
    while (const std::optional<EntryGroup> next_share = state_.get_queue().take_group()) {
      RETURN_IF_ERROR(worker.import_share(*next_share));
    }
    return sessions_[index].client->flush_mutations();
  }

  Result<EntryGroup> import_root(const ImportSession& session, DestinationLock& lock,
                                 SourceObject source) {
    ASSIGN_OR_RETURN(const InodeId inode_id,
                     prepare_destination(TargetWriter(*session.client), lock,
                                         options_.destination_path, source.access));
    RETURN_IF_ERROR(
        lock.lock_directory(inode_id, proto::LOCK_MODE_EXCLUSIVE, options_.destination_path));
    TargetDirectory destination{.inode_id = inode_id, .source_path = options_.source_path};
    return session.importer->import_directory(destination, "", std::move(source));
  }

  // Runs `function` for each session index, concurrently. Returns the first error.
  Result<void> run_phase(const std::function<Result<void>(size_t)>& function) {
    std::vector<std::future<void>> completions;
    completions.reserve(sessions_.size());
    for (size_t index = 0; index < sessions_.size(); ++index) {
      completions.push_back(std::async(std::launch::async, [this, &function, index] {
        try {
          if (const Result<void> result = function(index); !result) {
            stop_import(result.error());
          }
        } catch (const std::exception& exception) {
          // The other workers would wait for this one for ever.
          stop_import({std::errc::io_error, exception.what()});
        }
      }));
    }
    for (std::future<void>& completion : completions) {
      while (completion.wait_until(next_progress_time_) == std::future_status::timeout) {
        next_progress_time_ = std::chrono::steady_clock::now() + kProgressInterval;
        if (!options_.on_progress(state_.get_progress())) {
          stop_import({std::errc::interrupted, "the import was interrupted"});
        }
      }
      completion.get();
    }
    return first_error_ ? tl::unexpected(*first_error_) : Result<void>();
  }

  void stop_import(const Error& error) {
    const std::scoped_lock lock(error_mutex_);
    first_error_ = first_error_.value_or(error);
    state_.get_queue().stop();
  }

  const ImportOptions& options_;
  net::NetworkNode& network_;
  std::vector<ImportSession> sessions_;
  ImportState state_;
  std::chrono::steady_clock::time_point next_progress_time_ =
      std::chrono::steady_clock::now() + kProgressInterval;
  std::mutex error_mutex_;
  std::optional<Error> first_error_;
};

}  // namespace

Result<ImportProgress> import_tree(const ImportOptions& options) {
  ASSIGN_OR_RETURN(SourceObject source, open_source_root(options.source_path));
  ASSIGN_OR_RETURN(
      const std::unique_ptr<net::NetworkNode> network,
      net::create_client_node({.credential_path = options.credential_path,
                               .is_backup_test = is_backup_test(options.cluster_map)},
                              admin::list_unremoved_server_addresses(options.cluster_map)));
  if (!network->get_credential().may_act_as_root()) {
    return make_error(std::errc::operation_not_permitted,
                      "credential {:?} was not issued with --root, so it cannot keep the owners",
                      options.credential_path.string());
  }
  TreeImport tree_import(options, *network);
  // The next import continues from what was copied before an error.
  const Result<void> copy_result = tree_import.copy_tree(std::move(source));
  const Result<void> close_result = tree_import.close_sessions();
  RETURN_IF_ERROR(copy_result ? close_result : copy_result);
  return tree_import.get_progress();
}

}  // namespace epochfs::tree_import
