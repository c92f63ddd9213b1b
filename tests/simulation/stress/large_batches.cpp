// The stress scenarios of the commit path.
#include <algorithm>
#include <string>
#include <vector>

#include "model/limits.h"
#include "simulation/final_audit.h"
#include "simulation/stress/stress_scenarios.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr uint64_t kMaxLogBytesPerMutation = kKiB;
// For the sessions, leases and grants of a scenario.
constexpr uint64_t kMaxLogOverheadBytes = 64 * kKiB;
// Of the store writes that have started at the highest cost.
constexpr Duration kMaxStoreWriteDuration = seconds(60);
constexpr uint64_t kCheckedWriteCount = 24;
// The length of a batch grows while its short-lived files cancel.
constexpr uint64_t kTemporaryFileLifetime = 100;

// A recovery parses at least a whole epoch in one task, so its epochs are as short as the slices.
TestClientOptions draw_writer_options(SeededRandom& random, bool is_recovered) {
  return {.client = {.fold_duration = seconds(600),
                     .epoch_mutation_count =
                         draw_one_of<uint64_t>(random, {256, is_recovered ? 64U : 8192U}),
                     .epoch_duration = seconds(600)}};
}

// Call it before each mutation. Each temporary file spans a boundary between epochs now and then.
Result<void> cycle_temporary_file(TestClient& writer, uint64_t mutation_index) {
  const uint64_t generation = mutation_index / kTemporaryFileLifetime;
  if (mutation_index % kTemporaryFileLifetime != 0) {
    return {};
  }
  RETURN_IF_ERROR(writer.create_file(fmt::format("/work/temporary-{}", generation)));
  return generation == 0 ? Result<void>()
                         : writer.unlink_file(fmt::format("/work/temporary-{}", generation - 1));
}

// Commits the writer's backlog, by a flush or by a recovery from the edges, and sometimes across a
// failover. Checks what the `mutation_count` small mutations in it have cost.
Result<void> commit_backlog(StressRun& run, SimulatedCluster& cluster, TestClient& writer,
                            bool is_recovered, uint64_t initial_log_bytes,
                            uint64_t mutation_count) {
  SeededRandom& random = run.get_random();
  const uint64_t initial_term_count = run.get_raft_checker().get_term_count();
  const SessionId session_id = writer.get_status().session_id;
  const bool has_failover = random.draw_chance(30);
  if (is_recovered) {
    RETURN_IF_ERROR(writer.save_mutations());
    writer.crash_client();
  } else {
    writer.start_attempt([](client::Operation& operation) { return operation.flush_mutations(); });
  }
  if (has_failover) {
    // The crash follows the first entries of the backlog.
    const uint64_t log_bytes = run.get_raft_checker().get_log_bytes() + (4 * kKiB);
    std::ignore = cluster.get_world().run_until(
        [&] { return run.get_raft_checker().get_log_bytes() > log_bytes; }, seconds(30));
    cluster.run_for(random.draw_duration(Duration(0), milliseconds(50)));
    run.crash_leader(random.draw_below(cluster.get_options().shard_count), seconds(1));
  }
  if (writer.is_running()) {
    RETURN_IF_ERROR(writer.shut_down());
  }
  RETURN_IF_ERROR(wait_until_session_ends(cluster, session_id, seconds(120)));

  const uint64_t log_bytes = run.get_raft_checker().get_log_bytes() - initial_log_bytes;
  if (log_bytes > kMaxLogOverheadBytes + (mutation_count * kMaxLogBytesPerMutation)) {
    return make_violation("mutation_count={} small mutations cost log_bytes={}", mutation_count,
                          log_bytes);
  }
  if (!has_failover && run.get_raft_checker().get_term_count() != initial_term_count) {
    return make_violation("the batch caused an election");
  }
  return {};
}

}  // namespace

Result<void> run_scattered_writes(StressRun& run) {
  SeededRandom& random = run.get_random();
  const bool is_recovered = random.draw_chance(50);
  const bool is_sparse = random.draw_chance(60);
  const uint64_t block_count = is_sparse ? random.draw_between(300, 3000) : 128;
  run.get_cluster_options().slice_record_count = draw_one_of(random, {256, 1024});
  run.get_invariant_options().max_task_duration = milliseconds(10);
  SimulatedCluster& cluster = run.start_cluster();
  ASSIGN_OR_RETURN(TestClient* const writer,
                   run.add_writer("/work", draw_writer_options(random, is_recovered)));
  // The servers compress blocks, so the content must be incompressible.
  const std::string content =
      generate_data(random.draw_number(), (is_sparse ? 64 : block_count) * kBlockBytes);
  RETURN_IF_ERROR(writer->create_file("/work/image", content));
  RETURN_IF_ERROR(writer->flush_mutations());
  cluster.run_for(seconds(1));

  const uint64_t initial_log_bytes = run.get_raft_checker().get_log_bytes();
  std::vector<uint64_t> offsets;
  for (uint64_t index = 0; index < block_count; ++index) {
    RETURN_IF_ERROR(cycle_temporary_file(*writer, index));
    offsets.push_back((index * kBlockBytes) + random.draw_between(8, kBlockBytes - 8));
    RETURN_IF_ERROR(writer->write_file("/work/image", offsets.back(), std::to_string(index)));
  }
  RETURN_IF_ERROR(
      commit_backlog(run, cluster, *writer, is_recovered, initial_log_bytes, block_count));

  TestClient& reader = cluster.add_client();
  for (uint64_t count = 0; count < kCheckedWriteCount; ++count) {
    const uint64_t index = random.draw_below(block_count);
    const char preceding_byte =
        offsets[index] >= content.size() ? '\0' : content[offsets[index] - 1];
    RETURN_IF_ERROR(check_file_range(reader, "/work/image", offsets[index] - 1,
                                     preceding_byte + std::to_string(index)));
  }
  return check_file_system(reader);
}

Result<void> run_long_batch(StressRun& run) {
  SeededRandom& random = run.get_random();
  const bool is_recovered = random.draw_chance(30);
  const uint64_t file_count = random.draw_between(2000, 8000);
  // Short slices and slow servers stand for a batch that is much longer.
  run.get_cluster_options().slice_record_count = draw_one_of(random, {64, 256});
  run.get_cluster_options().work_costs.written_record *= draw_one_of(random, {1, 2000, 2000});
  run.get_cluster_options().work_costs.kibibyte *= draw_one_of(random, {1, 2000});
  run.get_cluster_options().lease_duration = seconds(20);
  run.get_invariant_options().max_task_duration = milliseconds(10);
  SimulatedCluster& cluster = run.start_cluster();
  // The directory may be on another shard than the writer's home shard.
  ASSIGN_OR_RETURN(TestClient* const owner, run.add_writer("/other"));
  RETURN_IF_ERROR(owner->shut_down());
  ASSIGN_OR_RETURN(TestClient* const writer,
                   run.add_writer("/work", draw_writer_options(random, is_recovered)));
  const std::string directory = random.draw_chance(50) ? "/work" : "/other";

  const uint64_t initial_log_bytes = run.get_raft_checker().get_log_bytes();
  for (uint64_t index = 0; index < file_count; ++index) {
    RETURN_IF_ERROR(cycle_temporary_file(*writer, index));
    RETURN_IF_ERROR(
        writer->create_file(fmt::format("{}/{}", directory, index), std::to_string(index)));
  }
  RETURN_IF_ERROR(
      commit_backlog(run, cluster, *writer, is_recovered, initial_log_bytes, file_count));

  // fsck times out on replicas whose slow stores have not applied the batch yet.
  cluster.get_world().get_scheduler().set_work_costs(kNominalWorkCosts);
  cluster.run_for(kMaxStoreWriteDuration);
  TestClient& reader = cluster.add_client({.client = {.prefetches_trees = false}});
  for (const uint64_t index : {random.draw_below(file_count), file_count - 1}) {
    RETURN_IF_ERROR(
        check_file_range(reader, fmt::format("{}/{}", directory, index), 0, std::to_string(index)));
  }
  return check_file_system(reader);
}

Result<void> run_large_batch(StressRun& run) {
  SeededRandom& random = run.get_random();
  const bool is_recovered = random.draw_chance(30);
  // The batch exceeds the bound on a proposal, which is a few slices.
  run.get_cluster_options().slice_record_count = draw_one_of(random, {256, 1024});
  run.get_invariant_options().max_raft_batch_bytes = 2 * kMiB;
  const uint64_t block_count = random.draw_between(3 * kMiB, 6 * kMiB) / kBlockBytes;
  SimulatedCluster& cluster = run.start_cluster();
  // The file may be on another shard than the writer's home shard.
  ASSIGN_OR_RETURN(TestClient* const owner, run.add_writer("/other"));
  RETURN_IF_ERROR(owner->create_file("/other/image"));
  RETURN_IF_ERROR(owner->shut_down());
  ASSIGN_OR_RETURN(TestClient* const writer,
                   run.add_writer("/work", {.client = {.epoch_bytes = 8 * kMiB,
                                                       .epoch_duration = seconds(600)}}));
  const std::string content = generate_data(random.draw_number(), block_count * kBlockBytes);
  for (uint64_t offset = 0; offset < content.size(); offset += kBlockBytes) {
    RETURN_IF_ERROR(
        writer->write_file("/other/image", offset, content.substr(offset, kBlockBytes)));
  }
  RETURN_IF_ERROR(is_recovered ? writer->save_mutations() : writer->shut_down());
  writer->crash_client();

  TestClient& reader = cluster.add_client();
  for (uint64_t offset = random.draw_below(kBlockBytes); offset < content.size();
       offset += kBlockBytes) {
    RETURN_IF_ERROR(check_file_range(reader, "/other/image", offset, content.substr(offset, 16)));
  }
  return {};
}

}  // namespace epochfs
