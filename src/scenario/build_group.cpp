#include "scenario/build_group.h"

#include <sys/resource.h>

#include <algorithm>

namespace epochfs {
namespace {

constexpr uint32_t kMaxVerifierCount = 16;

uint64_t get_peak_resident_bytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<uint64_t>(usage.ru_maxrss) * kKiB;
}

}  // namespace

Result<void> BuildGroup::start_builders(const Body& body, const ClientOptions& options) {
  const auto count = static_cast<uint32_t>(builders_.get_elements().size());
  ASSIGN_OR_RETURN(const std::vector<InodeId> parent_ids, context_.create_directories(count));
  RETURN_IF_ERROR(workers_.start_workers(count, [&](uint32_t index) {
    return run_with_client(
        context_.cluster, index,
        [&](LoadClient& client) { return run_builder(client, index, parent_ids[index], body); },
        options);
  }));
  return workers_.wait_for_phase_end();
}

Result<void> BuildGroup::run_builder(LoadClient& client, uint32_t index, InodeId parent_id,
                                     const Body& body) {
  ASSIGN_OR_RETURN(const InodeId directory_id, client.create_directory(parent_id, "output"));
  RETURN_IF_ERROR(client.flush_mutations());
  BuildMix mix(client, directory_id, get_mix_options(index));
  workers_.finish_phase();

  const ClientStatus initial_status = client.get_status();
  RETURN_IF_ERROR(body(client, mix));
  RETURN_IF_ERROR(client.flush_mutations());
  const ClientStatus status = client.get_status();
  if (status.session_id != initial_status.session_id) {
    return make_error(std::errc::timed_out, "session_id={} expired", initial_status.session_id);
  }
  builders_[index] = {mix.get_result(), status.wan_sent_bytes - initial_status.wan_sent_bytes,
                      get_peak_resident_bytes()};
  workers_.finish_phase();
  return {};
}

Result<void> BuildGroup::verify_builds() {
  workers_.start_next_phase();
  RETURN_IF_ERROR(workers_.wait_for_exit());
  const auto count = static_cast<uint32_t>(builders_.get_elements().size());
  const uint32_t verifier_count = std::min(count, kMaxVerifierCount);
  WorkerGroup verifiers;
  RETURN_IF_ERROR(verifiers.start_workers(verifier_count, [&](uint32_t first_index) {
    return run_with_client(context_.cluster, first_index, [&](LoadClient& client) -> Result<void> {
      for (uint32_t index = first_index; index < count; index += verifier_count) {
        RETURN_IF_ERROR(verify_build(client, get_mix_options(index), builders_[index].result));
      }
      return {};
    });
  }));
  return verifiers.wait_for_exit();
}

BuildGroup::Totals BuildGroup::get_totals() const {
  Totals totals;
  for (const Builder& builder : builders_.get_elements()) {
    totals.mutation_count += builder.result.mutation_count;
    totals.temporary_mutation_count += builder.result.temporary_mutation_count;
    totals.wan_bytes += builder.wan_bytes;
    totals.max_resident_bytes = std::max(totals.max_resident_bytes, builder.peak_resident_bytes);
  }
  return totals;
}

BuildMixOptions BuildGroup::get_mix_options(uint32_t index) const {
  BuildMixOptions options = mix_options_;
  options.seed = index;
  options.file_bytes = context_.options.file_bytes;
  return options;
}

}  // namespace epochfs
