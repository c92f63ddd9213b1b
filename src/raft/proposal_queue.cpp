#include "raft/proposal_queue.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"

namespace epochfs::raft {

void ProposalQueue::add_proposal(proto::WriteBatch batch, Task on_applied) {
  new_proposals_.push_back({.batch = std::move(batch), .on_applied = std::move(on_applied)});
}

void ProposalQueue::submit_proposals(Leadership& leadership) {
  if (leadership.is_transferring()) {
    return;
  }
  for (Proposal& proposal : new_proposals_) {
    if (proposal.batch.writes().empty()) {
      proposal.round = leadership.request_round();
    } else {
      proposal.index = leadership.append_batch(serialize_message(proposal.batch));
    }
    submitted_proposals_.push_back(std::move(proposal));
  }
  new_proposals_.clear();
}

std::optional<proto::WriteBatch> ProposalQueue::take_batch(uint64_t index) {
  const auto found = std::ranges::find(submitted_proposals_, index, &Proposal::index);
  if (found == submitted_proposals_.end()) {
    return std::nullopt;
  }
  return std::move(found->batch);
}

void ProposalQueue::finish_proposals(uint64_t applied_index, uint64_t confirmed_round) {
  while (!submitted_proposals_.empty() && submitted_proposals_.front().index <= applied_index &&
         submitted_proposals_.front().round <= confirmed_round) {
    const Task on_applied = std::move(submitted_proposals_.front().on_applied);
    submitted_proposals_.pop_front();
    if (on_applied) {
      on_applied();
    }
  }
}

}  // namespace epochfs::raft
