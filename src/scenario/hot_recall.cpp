#include "scenario/latency_histogram.h"
#include "scenario/scenario.h"
#include "scenario/worker_group.h"

namespace epochfs {
namespace {

constexpr uint32_t kDefaultWaiterCount = 200;
constexpr uint64_t kDefaultOperationCount = 100'000;

std::string get_file_name(uint64_t index) { return fmt::format("file{}", index); }

Result<void> fill_epoch(LoadClient& client, InodeId directory_id, uint64_t file_count) {
  // An edge-backed lease on the directory lets the epoch stay open.
  RETURN_IF_ERROR(client.create_file(directory_id, "first", {}));
  RETURN_IF_ERROR(client.flush_mutations());
  for (uint64_t index = 0; index < file_count; ++index) {
    RETURN_IF_ERROR(client.create_file(directory_id, get_file_name(index), {}));
  }
  return {};
}

Result<void> verify_whole_epoch(LoadClient& client, InodeId directory_id, uint64_t file_count) {
  return client.run_attempt([&](Operation& operation) -> Result<void> {
    ASSIGN_OR_RETURN(const InodeView directory, operation.get_attributes(directory_id));
    if (directory.status->entry_count() <= file_count) {
      return make_error(std::errc::bad_message, "saw {} entries of an epoch that created {}",
                        directory.status->entry_count(), file_count);
    }
    return {};
  });
}

// A reader looks up one file of the epoch, and a writer changes it.
Result<void> access_epoch(LoadClient& client, InodeId directory_id, uint64_t file_index,
                          bool is_writer) {
  ASSIGN_OR_RETURN(const InodeId inode_id,
                   client.look_up_entry(directory_id, get_file_name(file_index)));
  return is_writer ? client.write_data(inode_id, "changed") : Result<void>();
}

}  // namespace

Result<void> run_hot_recall(const ScenarioContext& context, ScenarioReport& report) {
  const ScenarioOptions& options = context.options;
  const uint32_t waiter_count = options.client_count.value_or(kDefaultWaiterCount);
  const uint64_t file_count = options.operation_count.value_or(kDefaultOperationCount);
  ASSIGN_OR_RETURN(const std::vector<InodeId> directory_ids, context.create_directories(1));
  const InodeId directory_id = directory_ids.front();
  const SharedArray<LatencyHistogram> latencies;
  const SharedArray<uint64_t> pending_operation_count;

  WorkerGroup holder;
  const auto hold_epoch = [&](LoadClient& client) -> Result<void> {
    RETURN_IF_ERROR(fill_epoch(client, directory_id, file_count));
    holder.finish_phase();
    const ClientStatus status = client.get_status();
    pending_operation_count[0] = status.accepted_sequence - status.committed_sequence;
    holder.finish_phase();
    return {};
  };
  RETURN_IF_ERROR(holder.start_workers(1, [&](uint32_t index) {
    return run_with_client(context.cluster, index, hold_epoch,
                           {.fold_duration = std::chrono::hours(1),
                            .epoch_bytes = 32 * kMiB,
                            .epoch_duration = std::chrono::hours(1),
                            .exclusive_idle_timeout = std::chrono::hours(1)});
  }));
  RETURN_IF_ERROR(holder.wait_for_phase_end());

  WorkerGroup waiters;
  RETURN_IF_ERROR(waiters.start_workers(waiter_count, [&](uint32_t index) {
    return run_with_client(context.cluster, index + 1, [&](LoadClient& client) -> Result<void> {
      RETURN_IF_ERROR(client.run_attempt(
          [](Operation& operation) { return operation.get_access(kRootInodeId); }));
      waiters.finish_phase();
      const Stopwatch wait;
      // The last files, which a partly applied epoch would lack.
      RETURN_IF_ERROR(access_epoch(client, directory_id, file_count - 1 - (index % file_count),
                                   options.has_waiting_writers));
      latencies->add_sample(wait.get_elapsed());
      return verify_whole_epoch(client, directory_id, file_count);
    });
  }));
  RETURN_IF_ERROR(waiters.wait_for_phase_end());
  holder.start_next_phase();
  RETURN_IF_ERROR(holder.wait_for_phase_end());
  waiters.start_next_phase();
  RETURN_IF_ERROR(waiters.wait_for_exit());

  report["epoch_operations"] = pending_operation_count[0];
  report["waiter_count"] = latencies->get_sample_count();
  report["waiter_median_ms"] = latencies->get_quantile_ms(0.5);
  report["waiter_max_ms"] = latencies->get_quantile_ms(1);
  holder.start_next_phase();
  return holder.wait_for_exit();
}

}  // namespace epochfs
