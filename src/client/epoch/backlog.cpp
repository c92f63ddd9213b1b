#include "client/epoch/backlog.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace epochfs::client {

void Backlog::append_epoch(SealedEpoch epoch) {
  CHECK(epoch.first_sequence == get_sealed_sequence() + 1);
  epoch.begin_offset_bytes = total_bytes_;
  total_bytes_ += sizeof(SealedEpoch) + epoch.change_set->size();
  epoch.end_offset_bytes = total_bytes_;
  epochs_.push_back(std::move(epoch));
}

SealedEpoch Backlog::remove_oldest_epoch() {
  SealedEpoch epoch = std::move(epochs_.front());
  epochs_.pop_front();
  committed_sequence_ = epoch.last_sequence;
  return epoch;
}

Backlog::Epochs::const_iterator Backlog::find_epoch_after(Sequence sequence) const {
  return std::ranges::upper_bound(epochs_, sequence, {}, &SealedEpoch::last_sequence);
}

uint64_t Backlog::get_bytes_after(Sequence sequence) const {
  const auto epoch = find_epoch_after(sequence);
  return epoch == epochs_.end() ? 0 : total_bytes_ - epoch->begin_offset_bytes;
}

}  // namespace epochfs::client
