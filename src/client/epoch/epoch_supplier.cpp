#include "client/epoch/epoch_supplier.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "client/link/shard_link.h"
#include "model/change_set_writer.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

// All mounts of an office may send such a run at once.
constexpr uint64_t kRunBytes = 2 * kMiB;

}  // namespace

std::optional<proto::EdgeEpoch> make_edge_epoch(const SealedEpoch& epoch) {
  proto::EdgeEpoch copy;
  copy.set_first_sequence(epoch.first_sequence);
  copy.set_last_sequence(epoch.last_sequence);
  copy.set_is_unbacked(!epoch.is_edge_backed);
  if (epoch.is_pending) {
    copy.set_change_set(
        ChangeSetWriter(epoch.first_sequence, epoch.last_sequence, 0).take_result({}));
  } else if (const auto data = epoch.change_set->find_data()) {
    copy.set_change_set(*data);
  } else {
    return std::nullopt;
  }
  return copy;
}

void SpilledEpochLoader::load_epochs(Sequence sequence, uint64_t run_bytes, Task on_loaded) {
  if (std::exchange(is_job_running_, true)) {
    return;
  }
  std::vector<std::shared_ptr<const StoredChangeSet>> change_sets;
  const auto first = backlog_.find_epoch_after(sequence);
  for (auto epoch = first; epoch != backlog_.get_epochs().end() &&
                           epoch->begin_offset_bytes - first->begin_offset_bytes <= run_bytes;
       ++epoch) {
    change_sets.push_back(epoch->change_set);
  }
  const auto results = std::make_shared<std::vector<std::shared_ptr<const std::string>>>();
  runtime_.run_in_background(
      [results, change_sets = std::move(change_sets)] {
        std::ranges::transform(change_sets, std::back_inserter(*results),
                               &StoredChangeSet::load_data);
      },
      lifetime_.guard_callback([this, results, on_loaded = std::move(on_loaded)] {
        is_job_running_ = false;
        has_failed_ = results->front() == nullptr;
        if (!has_failed_) {
          on_loaded();
        }
        results->clear();
      }));
}

void EpochSupplier::send_epochs(Sequence committed_sequence) {
  const auto first = backlog_.find_epoch_after(committed_sequence);
  if (first == backlog_.get_epochs().end() || is_sending_) {
    return;
  }
  proto::Message message;
  proto::CloseSessionRequest& request = *message.mutable_close_session();
  request.set_session_id(context_.session_id);
  const uint64_t run_bytes = std::min(kRunBytes, context_.get_backlog_limit_bytes() / 8);
  for (auto epoch = first; epoch != backlog_.get_epochs().end() &&
                           epoch->begin_offset_bytes - first->begin_offset_bytes <= run_bytes;
       ++epoch) {
    std::optional<proto::EdgeEpoch> copy = make_edge_epoch(*epoch);
    if (!copy) {
      break;
    }
    *request.add_epochs() = *std::move(copy);
  }
  if (request.epochs().empty()) {
    loader_.load_epochs(committed_sequence, run_bytes,
                        [this, committed_sequence] { send_epochs(committed_sequence); });
    return;
  }
  PROBE("client.epochs_supplied");
  is_sending_ = true;
  context_.link.send_request(std::move(message), Channel::kBulk,
                             [this](const proto::Message&) { is_sending_ = false; });
}

}  // namespace epochfs::client
