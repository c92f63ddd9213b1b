#include "scenario/scenario.h"

namespace epochfs::scenario {
namespace {

constexpr uint32_t kDefaultReaderCount = 1000;
constexpr uint64_t kDefaultEditCount = 5;

std::string make_content(uint64_t version, uint64_t size_bytes) {
  return fmt::format("{:<{}}", version, size_bytes);
}

}  // namespace

// Each edit follows a read by every client, and each read must return the latest edit.
Result<void> run_hot_file(const ScenarioContext& context, ScenarioReport& report) {
  const ScenarioOptions& options = context.options;
  const uint32_t reader_count = options.client_count.value_or(kDefaultReaderCount);
  const uint64_t edit_count = options.operation_count.value_or(kDefaultEditCount);
  ASSIGN_OR_RETURN(const std::vector<InodeId> parent_ids, context.create_directories("source", 0));
  struct Figures {
    LatencyHistogram write_latencies, read_latencies;
    RoundTripHistogram write_round_trips, close_round_trips;
  };
  const SharedArray<Figures> figures;

  WorkerGroup writer(context.machines);
  const auto edit_file = [&](LoadClient& client, uint32_t) -> Result<void> {
    ASSIGN_OR_RETURN(
        const InodeId inode_id,
        client.create_file(parent_ids[0], "source.h", make_content(0, options.file_bytes)));
    for (uint64_t version = 1; version <= edit_count; ++version) {
      writer.finish_phase();
      const Stopwatch edit;
      RETURN_IF_ERROR(client.write_data(inode_id, make_content(version, options.file_bytes)));
      figures->write_round_trips.add_sample(edit.get_seconds(), client.get_round_trip_seconds());
      RETURN_IF_ERROR(client.save_mutations());
      figures->close_round_trips.add_sample(edit.get_seconds(), client.get_round_trip_seconds());
      figures->write_latencies.add_sample(edit.get_seconds());
    }
    writer.finish_phase();
    return {};
  };
  RETURN_IF_ERROR(context.start_clients(writer, 1, edit_file, {}, kFarthestClientIndex));
  RETURN_IF_ERROR(writer.wait_for_phase_end());

  WorkerGroup readers(context.machines);
  const auto read_file = [&](LoadClient& client, uint32_t) -> Result<void> {
    for (uint64_t version = 0; version <= edit_count; ++version) {
      const Stopwatch read;
      ASSIGN_OR_RETURN(const InodeId inode_id, client.look_up_entry(parent_ids[0], "source.h"));
      RETURN_IF_ERROR(client.verify_content(inode_id, make_content(version, options.file_bytes)));
      if (version > 0) {
        figures->read_latencies.add_sample(read.get_seconds());
      }
      readers.finish_phase();
    }
    return {};
  };
  RETURN_IF_ERROR(context.start_clients(readers, reader_count, read_file));
  RETURN_IF_ERROR(readers.wait_for_phase_end());
  for (uint64_t index = 0; index < edit_count; ++index) {
    RETURN_IF_ERROR(writer.run_next_phase());
    RETURN_IF_ERROR(readers.run_next_phase());
  }
  RETURN_IF_ERROR(readers.run_until_exit());
  RETURN_IF_ERROR(writer.run_until_exit());

  RETURN_IF_ERROR(context.machines.merge_arrays(figures));
  report["clients"] = reader_count;
  report["verified_reads"] = figures->read_latencies.get_sample_count();
  report["write_median_round_trips"] = figures->write_round_trips.get_quantile(0.5);
  report["write_max_round_trips"] = figures->write_round_trips.get_quantile(1);
  report["write_and_close_max_round_trips"] = figures->close_round_trips.get_quantile(1);
  report["write_and_close_max_ms"] = figures->write_latencies.get_quantile_ms(1);
  report["reread_p99_ms"] = figures->read_latencies.get_quantile_ms(0.99);
  return {};
}

}  // namespace epochfs::scenario
