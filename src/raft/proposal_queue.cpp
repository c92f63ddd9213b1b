#include "raft/proposal_queue.h"

#include <algorithm>
#include <utility>

#include "raft/batch_encoding.h"

namespace epochfs::raft {

void ProposalQueue::add_proposal(proto::WriteBatch batch, Task on_committed, Task on_applied) {
  new_proposals_.push_back({std::move(batch), std::move(on_committed), std::move(on_applied)});
}

void ProposalQueue::submit_proposals(Leadership& leadership,
                                     absl::FunctionRef<bool()> is_log_full) {
  if (leadership.is_transferring()) {
    return;
  }
  for (; !new_proposals_.empty(); new_proposals_.pop_front()) {
    Proposal& proposal = new_proposals_.front();
    if (proposal.batch.writes().empty()) {
      proposal.round = leadership.request_round();
    } else if (is_log_full()) {
      return;
    } else {
      proposal.index = leadership.append_batch(encode_write_batch(proposal.batch));
    }
    submitted_proposals_.push_back(std::move(proposal));
  }
}

std::optional<proto::WriteBatch> ProposalQueue::take_batch(uint64_t index) {
  const auto found = std::ranges::find(submitted_proposals_, index, &Proposal::index);
  if (found == submitted_proposals_.end()) {
    return std::nullopt;
  }
  return std::move(found->batch);
}

void ProposalQueue::finish_proposals(uint64_t committed_index, uint64_t applied_index,
                                     uint64_t confirmed_round) {
  while (!submitted_proposals_.empty() && submitted_proposals_.front().index <= committed_index &&
         submitted_proposals_.front().round <= confirmed_round) {
    committed_proposals_.push_back(std::move(submitted_proposals_.front()));
    submitted_proposals_.pop_front();
    if (const Task on_committed = std::move(committed_proposals_.back().on_committed)) {
      on_committed();
    }
  }
  while (!committed_proposals_.empty() && committed_proposals_.front().index <= applied_index) {
    const Task on_applied = std::move(committed_proposals_.front().on_applied);
    committed_proposals_.pop_front();
    if (on_applied) {
      on_applied();
    }
  }
}

}  // namespace epochfs::raft
