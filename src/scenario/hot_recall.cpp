#include <fcntl.h>

#include "mount/control_socket.h"
#include "scenario/live_traffic.h"
#include "scenario/temporary_mount.h"

namespace epochfs::scenario {
namespace {

// After these files the holder has an edge-backed lease on the directory.
constexpr uint64_t kWarmUpFileCount = 8;
constexpr uint32_t kDefaultWaiterCount = 200;
constexpr uint64_t kDefaultOperationCount = 100'000;
constexpr std::string_view kChangedContent = "changed";
constexpr std::string_view kDirectoryName = "hot";
// These keep the holder's mutations uncommitted until the recall.
constexpr const char* kHolderOptions = "close=async,fold_time=10min";

std::string get_file_name(uint64_t index) { return fmt::format("file{}", index); }

Result<void> create_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_CREAT | O_WRONLY | O_CLOEXEC, 0644));
  return file.is_valid() ? Result<void>()
                         : make_system_error(fmt::format("cannot create {:?}", path.string()));
}

Result<nlohmann::json> send_command(const std::filesystem::path& mount_point,
                                    const std::string& command) {
  ASSIGN_OR_RETURN(const system::MountEntry entry, system::find_epochfs_mount(mount_point));
  return mount::send_control_request(entry, command);
}

struct HolderStatus {
  uint64_t pending_operation_count = 0;
  uint64_t wan_sent_bytes = 0;
};

// Returns zeros if `mount_point` is empty.
Result<HolderStatus> get_holder_status(const std::filesystem::path& mount_point) {
  if (mount_point.empty()) {
    return HolderStatus{};
  }
  ASSIGN_OR_RETURN(const nlohmann::json status, send_command(mount_point, "status"));
  const nlohmann::json& backlog = status.at("backlog");
  return HolderStatus{backlog.at("accepted_sequence").get<uint64_t>() -
                          backlog.at("committed_sequence").get<uint64_t>(),
                      status.at("wan").at("sent_bytes").get<uint64_t>()};
}

class HotRecall {
 public:
  struct Figures {
    LatencyHistogram latencies;
    uint64_t pending_operation_count;
    uint64_t holder_wan_bytes;
  };

  HotRecall(const ScenarioContext& context, InodeId directory_id)
      : context_(context),
        waiters_(context.machines),
        directory_id_(directory_id),
        file_count_(context.options.operation_count.value_or(kDefaultOperationCount)),
        has_writers_(context.options.has_waiting_writers) {}

  // `mount_point` is that of the holder, or empty on the other load machines.
  Result<void> measure_recall(const std::filesystem::path& mount_point, ScenarioReport& report) {
    RETURN_IF_ERROR(context_.start_clients(waiters_, get_waiter_count(),
                                           std::bind_front(&HotRecall::access_epoch, this)));
    RETURN_IF_ERROR(waiters_.wait_for_phase_end());
    LiveTraffic live(context_);
    RETURN_IF_ERROR(live.start_traffic());
    // The recall must follow at once: a mount flushes and lowers an idle lease on another session's
    // directory.
    RETURN_IF_ERROR(mount_point.empty() ? Result<void>() : create_files(mount_point));
    ASSIGN_OR_RETURN(const HolderStatus initial_status, get_holder_status(mount_point));
    RETURN_IF_ERROR(context_.machines.wait_for_machines());

    live.start_measurement();
    RETURN_IF_ERROR(waiters_.run_next_phase());
    RETURN_IF_ERROR(live.finish_measurement(report));
    RETURN_IF_ERROR(waiters_.run_until_exit());
    ASSIGN_OR_RETURN(const HolderStatus final_status, get_holder_status(mount_point));
    figures_->pending_operation_count = initial_status.pending_operation_count;
    figures_->holder_wan_bytes = final_status.wan_sent_bytes - initial_status.wan_sent_bytes;
    RETURN_IF_ERROR(context_.machines.merge_arrays(figures_));
    report["epoch_operations"] = figures_->pending_operation_count;
    report["holder_wan_bytes"] = figures_->holder_wan_bytes;
    report["waiter_count"] = figures_->latencies.get_sample_count();
    report["waiter_median_ms"] = figures_->latencies.get_quantile_ms(0.5);
    report["waiter_max_ms"] = figures_->latencies.get_quantile_ms(1);
    return {};
  }

  Result<void> verify_files(LoadClient& client) const {
    for (uint32_t index = 0; index < get_waiter_count(); ++index) {
      ASSIGN_OR_RETURN(const InodeId inode_id, look_up_file(client, index));
      RETURN_IF_ERROR(client.verify_content(inode_id, has_writers_ ? kChangedContent : ""));
    }
    return {};
  }

 private:
  [[nodiscard]] uint32_t get_waiter_count() const {
    return context_.options.client_count.value_or(kDefaultWaiterCount);
  }

  Result<void> create_files(const std::filesystem::path& mount_point) const {
    const std::filesystem::path directory =
        mount_point / fmt::format("{}{}/0", context_.directory_prefix, kDirectoryName);
    for (uint64_t index = 0; index < kWarmUpFileCount; ++index) {
      RETURN_IF_ERROR(create_file(directory / fmt::format("warm-up-{}", index)));
    }
    RETURN_IF_ERROR(send_command(mount_point, "flush"));
    for (uint64_t index = 0; index < file_count_; ++index) {
      RETURN_IF_ERROR(create_file(directory / get_file_name(index)));
    }
    return {};
  }

  // A reader looks up one file of the epoch, and a writer changes it.
  Result<void> access_epoch(LoadClient& client, uint32_t index) {
    RETURN_IF_ERROR(client.access_root());
    waiters_.finish_phase();
    const Stopwatch wait;
    ASSIGN_OR_RETURN(const InodeId inode_id, look_up_file(client, index));
    RETURN_IF_ERROR(has_writers_ ? client.write_data(inode_id, kChangedContent) : Result<void>());
    figures_->latencies.add_sample(wait.get_seconds());
    RETURN_IF_ERROR(client.verify_entry_count(directory_id_, file_count_ + kWarmUpFileCount));
    waiters_.finish_phase();
    return {};
  }

  // The waiters use the last files, which a partly applied epoch would lack.
  Result<InodeId> look_up_file(LoadClient& client, uint32_t waiter_index) const {
    return client.look_up_entry(directory_id_,
                                get_file_name(file_count_ - 1 - (waiter_index % file_count_)));
  }

  const ScenarioContext& context_;
  const SharedArray<Figures> figures_;
  WorkerGroup waiters_;
  InodeId directory_id_;
  uint64_t file_count_;
  bool has_writers_;
};

}  // namespace

Result<void> run_hot_recall(const ScenarioContext& context, ScenarioReport& report) {
  ASSIGN_OR_RETURN(const std::vector<InodeId> directory_ids,
                   context.create_directories(kDirectoryName, 1));
  HotRecall recall(context, directory_ids.front());
  const auto measure_recall = [&](const std::filesystem::path& mount_point) {
    return recall.measure_recall(mount_point, report);
  };
  const bool has_holder = kFarthestClientIndex % context.machines.get_machine_count() ==
                          context.machines.get_machine_index();
  if (has_holder) {
    ASSIGN_OR_RETURN(const auto holder, TemporaryMount::start_mount(
                                            context.cluster, kFarthestClientIndex, kHolderOptions));
    RETURN_IF_ERROR(measure_recall(holder->get_path()));
  } else {
    RETURN_IF_ERROR(measure_recall({}));
  }
  return context.run_clients(
      1, [&](LoadClient& client, uint32_t) { return recall.verify_files(client); });
}

}  // namespace epochfs::scenario
