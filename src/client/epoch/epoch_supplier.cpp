#include "client/epoch/epoch_supplier.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "client/link/shard_link.h"
#include "model/change_set_writer.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

// All mounts of an office may send such a run at once.
constexpr uint64_t kRunBytes = 2 * kMiB;

}  // namespace

proto::EdgeEpoch make_edge_epoch(const SealedEpoch& epoch) {
  proto::EdgeEpoch copy;
  copy.set_first_sequence(epoch.first_sequence);
  copy.set_last_sequence(epoch.last_sequence);
  copy.set_is_unbacked(!epoch.is_edge_backed);
  copy.set_change_set(
      epoch.is_pending
          ? ChangeSetWriter(epoch.first_sequence, epoch.last_sequence, 0).take_result({})
          : *epoch.change_set->load_data());
  return copy;
}

void EpochSupplier::send_epochs(Sequence committed_sequence) {
  const auto first = backlog_.find_epoch_after(committed_sequence);
  if (first == backlog_.get_epochs().end() || std::exchange(is_sending_, true)) {
    return;
  }
  PROBE("client.epochs_supplied");
  proto::Message message;
  proto::CloseSessionRequest& request = *message.mutable_close_session();
  request.set_session_id(context_.session_id);
  const uint64_t run_bytes = std::min(kRunBytes, context_.get_backlog_limit_bytes() / 8);
  for (auto epoch = first; epoch != backlog_.get_epochs().end() &&
                           epoch->begin_offset_bytes - first->begin_offset_bytes <= run_bytes;
       ++epoch) {
    *request.add_epochs() = make_edge_epoch(*epoch);
  }
  context_.link.send_request(std::move(message), Channel::kBulk,
                             [this](const proto::Message&) { is_sending_ = false; });
}

}  // namespace epochfs::client
