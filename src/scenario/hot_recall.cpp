#include "scenario/live_traffic.h"

namespace epochfs::scenario {
namespace {

constexpr uint32_t kDefaultWaiterCount = 200;
constexpr uint64_t kDefaultOperationCount = 100'000;
constexpr std::string_view kChangedContent = "changed";

std::string get_file_name(uint64_t index) { return fmt::format("file{}", index); }

class HotRecall {
 public:
  struct Figures {
    LatencyHistogram latencies;
    uint64_t pending_operation_count;
    uint64_t holder_wan_bytes;
  };

  HotRecall(const ScenarioContext& context, InodeId directory_id)
      : holder(context.machines),
        waiters(context.machines),
        directory_id_(directory_id),
        file_count_(context.options.operation_count.value_or(kDefaultOperationCount)),
        has_writers_(context.options.has_waiting_writers) {}

  // Phases: the epoch is filled; its size is recorded; the waiters have been served.
  Result<void> hold_epoch(LoadClient& client, uint32_t /*index*/) {
    // An edge-backed lease on the directory lets the epoch stay open.
    RETURN_IF_ERROR(client.create_file(directory_id_, "first", {}));
    RETURN_IF_ERROR(client.flush_mutations());
    for (uint64_t index = 0; index < file_count_; ++index) {
      RETURN_IF_ERROR(client.create_file(directory_id_, get_file_name(index), {}));
    }
    holder.finish_phase();
    const client::ClientStatus status = client.get_status();
    figures->pending_operation_count = status.accepted_sequence - status.committed_sequence;
    holder.finish_phase();
    figures->holder_wan_bytes = client.get_status().wan_sent_bytes - status.wan_sent_bytes;
    return {};
  }

  // A reader looks up one file of the epoch, and a writer changes it.
  Result<void> access_epoch(LoadClient& client, uint32_t index) {
    RETURN_IF_ERROR(client.access_root());
    waiters.finish_phase();
    const Stopwatch wait;
    ASSIGN_OR_RETURN(const InodeId inode_id, look_up_file(client, index));
    RETURN_IF_ERROR(has_writers_ ? client.write_data(inode_id, kChangedContent) : Result<void>());
    figures->latencies.add_sample(wait.get_seconds());
    RETURN_IF_ERROR(client.verify_entry_count(directory_id_, file_count_ + 1));
    waiters.finish_phase();
    return {};
  }

  Result<void> verify_file(LoadClient& client, uint32_t waiter_index) const {
    ASSIGN_OR_RETURN(const InodeId inode_id, look_up_file(client, waiter_index));
    return client.verify_content(inode_id, has_writers_ ? kChangedContent : "");
  }

  const SharedArray<Figures> figures;
  WorkerGroup holder;
  WorkerGroup waiters;

 private:
  // The waiters use the last files, which a partly applied epoch would lack.
  Result<InodeId> look_up_file(LoadClient& client, uint32_t waiter_index) const {
    return client.look_up_entry(directory_id_,
                                get_file_name(file_count_ - 1 - (waiter_index % file_count_)));
  }

  InodeId directory_id_;
  uint64_t file_count_;
  bool has_writers_;
};

}  // namespace

Result<void> run_hot_recall(const ScenarioContext& context, ScenarioReport& report) {
  const uint32_t waiter_count = context.options.client_count.value_or(kDefaultWaiterCount);
  ASSIGN_OR_RETURN(const std::vector<InodeId> directory_ids, context.create_directories("hot", 1));
  HotRecall recall(context, directory_ids.front());
  RETURN_IF_ERROR(context.start_clients(recall.holder, 1,
                                        std::bind_front(&HotRecall::hold_epoch, &recall),
                                        {.fold_duration = std::chrono::hours(1),
                                         .epoch_bytes = 32 * kMiB,
                                         .epoch_mutation_count = UINT32_MAX,
                                         .epoch_duration = std::chrono::hours(1),
                                         .exclusive_idle_timeout = std::chrono::hours(1)},
                                        kFarthestClientIndex));
  RETURN_IF_ERROR(recall.holder.wait_for_phase_end());
  RETURN_IF_ERROR(context.start_clients(recall.waiters, waiter_count,
                                        std::bind_front(&HotRecall::access_epoch, &recall)));
  RETURN_IF_ERROR(recall.waiters.wait_for_phase_end());
  LiveTraffic live(context);
  RETURN_IF_ERROR(live.start_traffic());
  RETURN_IF_ERROR(recall.holder.run_next_phase());

  live.start_measurement();
  RETURN_IF_ERROR(recall.waiters.run_next_phase());
  RETURN_IF_ERROR(live.finish_measurement(report));
  RETURN_IF_ERROR(recall.waiters.run_until_exit());
  RETURN_IF_ERROR(recall.holder.run_until_exit());
  RETURN_IF_ERROR(context.machines.merge_arrays(recall.figures));
  report["epoch_operations"] = recall.figures->pending_operation_count;
  report["holder_wan_bytes"] = recall.figures->holder_wan_bytes;
  report["waiter_count"] = recall.figures->latencies.get_sample_count();
  report["waiter_median_ms"] = recall.figures->latencies.get_quantile_ms(0.5);
  report["waiter_max_ms"] = recall.figures->latencies.get_quantile_ms(1);
  return context.run_clients(1, [&](LoadClient& client, uint32_t) -> Result<void> {
    for (uint32_t index = 0; index < waiter_count; ++index) {
      RETURN_IF_ERROR(recall.verify_file(client, index));
    }
    return {};
  });
}

}  // namespace epochfs::scenario
