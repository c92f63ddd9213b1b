#include "scenario/scenario.h"

namespace epochfs::scenario {
namespace {

constexpr uint32_t kDefaultClientCount = 200;
constexpr uint64_t kDefaultFileCount = 100;

struct Figures {
  RoundTripHistogram lookup, create, close, file;
};

std::string get_file_name(uint32_t client_index, uint64_t file_index) {
  return fmt::format("{}-{}", client_index, file_index);
}

std::string make_content(const std::string& name, uint64_t size_bytes) {
  return fmt::format("{:<{}}", name, size_bytes);
}

// Makes the calls that the kernel makes for open(O_CREAT), write and close.
Result<void> write_file(LoadClient& client, InodeId directory_id, const std::string& name,
                        uint64_t size_bytes, Figures& figures) {
  const double round_trip_seconds = client.get_round_trip_seconds();
  const Stopwatch file;
  if (const Result<InodeId> found = client.look_up_entry(directory_id, name);
      found || found.error().code != std::errc::no_such_file_or_directory) {
    return make_error(std::errc::bad_message, "the lookup of the new name {:?} gave: {}", name,
                      found ? "a file" : found.error().message);
  }
  figures.lookup.add_sample(file.get_seconds(), round_trip_seconds);
  const Stopwatch create;
  RETURN_IF_ERROR(client.create_file(directory_id, name, make_content(name, size_bytes)));
  figures.create.add_sample(create.get_seconds(), round_trip_seconds);
  const Stopwatch close;
  RETURN_IF_ERROR(client.save_mutations());
  figures.close.add_sample(close.get_seconds(), round_trip_seconds);
  figures.file.add_sample(file.get_seconds(), round_trip_seconds);
  return {};
}

}  // namespace

Result<void> run_shared_directory(const ScenarioContext& context, ScenarioReport& report) {
  const ScenarioOptions& options = context.options;
  const uint32_t client_count = options.client_count.value_or(kDefaultClientCount);
  ASSIGN_OR_RETURN(const std::vector<InodeId> parent_ids, context.create_directories("shared", 0));
  const InodeId directory_id = parent_ids[0];
  const SharedArray<Figures> figures;
  const SharedArray<uint64_t> file_counts(client_count);
  WorkerGroup writers(context.machines);
  const auto write_files = [&](LoadClient& client, uint32_t index) -> Result<void> {
    RETURN_IF_ERROR(client.access_root());
    writers.finish_phase();
    uint64_t& count = file_counts[index];
    for (const Stopwatch run; count < options.operation_count.value_or(kDefaultFileCount) &&
                              run.get_elapsed() < options.duration;
         ++count) {
      RETURN_IF_ERROR(write_file(client, directory_id, get_file_name(index, count),
                                 options.file_bytes, figures[0]));
    }
    writers.finish_phase();
    return {};
  };
  RETURN_IF_ERROR(context.start_clients(writers, client_count, write_files));
  RETURN_IF_ERROR(writers.wait_for_phase_end());
  const Stopwatch run;
  RETURN_IF_ERROR(writers.run_next_phase());
  const double seconds = run.get_seconds();
  RETURN_IF_ERROR(context.machines.merge_arrays(figures, file_counts));
  const uint64_t file_count =
      std::reduce(file_counts.get_elements().begin(), file_counts.get_elements().end());
  report["clients"] = client_count;
  report["files"] = file_count;
  report["files_per_s"] = std::round(static_cast<double>(file_count) / seconds);
  for (const auto& [name, histogram] : {std::pair{"lookup", &figures->lookup},
                                        {"create", &figures->create},
                                        {"close", &figures->close},
                                        {"file", &figures->file}}) {
    report[fmt::format("{}_median_round_trips", name)] = histogram->get_quantile(0.5);
    report[fmt::format("{}_p99_round_trips", name)] = histogram->get_quantile(0.99);
  }
  RETURN_IF_ERROR(writers.run_until_exit());

  return context.run_clients(1, [&](LoadClient& client, uint32_t) -> Result<void> {
    for (uint32_t index = 0; index < client_count; ++index) {
      for (uint64_t file_index = 0; file_index < file_counts[index]; ++file_index) {
        const std::string name = get_file_name(index, file_index);
        ASSIGN_OR_RETURN(const InodeId inode_id, client.look_up_entry(directory_id, name));
        RETURN_IF_ERROR(client.verify_content(inode_id, make_content(name, options.file_bytes)));
      }
    }
    return client.verify_entry_count(directory_id, file_count);
  });
}

}  // namespace epochfs::scenario
