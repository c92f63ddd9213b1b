#include "server/coordinator/recovered_epochs.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "model/change_set_summary.h"
#include "model/epoch_encoding.h"
#include "model/fold.h"
#include "server/coordinator/batch_parts.h"

namespace epochfs::server {
namespace {

using VersionMap = absl::flat_hash_map<InodeId, std::pair<SessionId, Sequence>>;

// Whether each change expects the version that the run has given its object. Folding keeps only
// the first expected version, so it would hide a mismatch.
bool has_expected_versions(const proto::ChangeSet& change_set, const VersionMap& versions) {
  return std::ranges::all_of(change_set.objects(), [&](const proto::ObjectChange& change) {
    const auto version = versions.find(change.inode_id());
    const proto::Version& expected = change.expected_version();
    return version == versions.end() ||
           version->second == std::pair(expected.session_id(), expected.sequence());
  });
}

Result<proto::ChangeSet> parse_epoch(const proto::EdgeEpoch& epoch, std::string_view serialized) {
  ASSIGN_OR_RETURN(proto::ChangeSet change_set, parse_batch(serialized));
  if (change_set.first_sequence() != epoch.first_sequence() ||
      change_set.last_sequence() != epoch.last_sequence()) {
    return make_error(std::errc::bad_message,
                      "the epoch of sequences {} to {} contains sequences {} to {}",
                      epoch.first_sequence(), epoch.last_sequence(), change_set.first_sequence(),
                      change_set.last_sequence());
  }
  return change_set;
}

}  // namespace

void RecoveredEpochs::add_epoch(proto::EdgeEpoch epoch) {
  if (epoch.first_sequence() == end_sequence_ + 1) {
    end_sequence_ = epoch.last_sequence();
    epochs_.push_back(std::move(epoch));
  }
}

Result<proto::ChangeSet> RecoveredEpochs::fold_next_run(const SliceLimits& limits) {
  std::deque<std::string> buffers;
  ChangeSetFolder folder;
  VersionMap versions;
  uint64_t run_bytes = 0;
  uint64_t record_count = 0;
  for (run_length_ = 0; run_length_ < std::min(epochs_.size(), max_run_length_); ++run_length_) {
    const proto::EdgeEpoch& epoch = epochs_[run_length_];
    const Result<std::string_view> serialized =
        decode_epoch(epoch.change_set(), buffers.emplace_back());
    const Result<ChangeSetSummary> summary = serialized.and_then(summarize_change_set);
    run_bytes += serialized ? serialized->size() : 0;
    record_count += summary ? summary->record_count : 0;
    if (run_length_ > 0 &&
        (run_bytes > limits.written_bytes || record_count > limits.record_count)) {
      break;
    }
    Result<proto::ChangeSet> change_set =
        summary.and_then([&](const ChangeSetSummary&) { return parse_epoch(epoch, *serialized); });
    if (!change_set && run_length_ == 0) {
      return change_set;
    }
    if (!change_set || !has_expected_versions(*change_set, versions)) {
      break;
    }
    for (const proto::ObjectChange& change : change_set->objects()) {
      const proto::Version& version = change.status().version();
      versions[change.inode_id()] = {version.session_id(), version.sequence()};
    }
    if (!buffers.back().empty()) {
      PROBE("coordinator.compressed_epoch_recovered");
    }
    folder.append_change_set(*serialized);
  }
  return std::move(folder).take_result();
}

void RecoveredEpochs::remove_committed_run() {
  epochs_.erase(epochs_.begin(), epochs_.begin() + static_cast<std::ptrdiff_t>(run_length_));
}

bool RecoveredEpochs::shorten_rejected_run() {
  max_run_length_ = run_length_ / 2;
  return max_run_length_ > 0;
}

}  // namespace epochfs::server
