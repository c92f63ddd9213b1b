#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "client/cache/lease_needs.h"
#include "client/lease/space_grants.h"
#include "client/link/shard_requester.h"
#include "client/locks/interrupted_lock_calls.h"
#include "client/operation/mutation_replay.h"

namespace epochfs::client {

// A request that an attempt with `needs` made after a denial. Its own denial outlasts the next
// attempt, which may have lost a lease meanwhile and stop before it names all of them.
struct RepeatedRequest {
  SharedOutcome outcome;
  LeaseNeedList needs;
  bool is_exact = false;  // It requires no need of an earlier attempt.
};

class StoredLengthQuery;

// What an operation remembers between its attempts within one session.
struct OperationState {
  LeaseNeeds lease_needs;                // Of the latest attempt.
  std::vector<LeaseNeed> earlier_needs;  // Of all attempts, without repeated or continued ones.
  std::vector<SharedOutcome> requests;  // For leases or ids. A failure fails the next call to wait.
  std::vector<RepeatedRequest> repeated_requests;  // Unanswered or denied.
  std::vector<SharedOutcome> block_requests;
  InodeId block_inode_id = 0;  // The file of `block_requests`.
  int block_round_count = 0;
  SharedOutcome space_request;
  SpaceClaim space_claim;
  // The last recall of held space that preceded the refusal of `space_request`.
  std::optional<uint64_t> space_recall_number;
  int space_request_count = 0;
  int space_refusal_count = 0;
  std::shared_ptr<StoredLengthQuery> length_query;
  int length_query_count = 0;
  SharedOutcome block_list_request;
  // Its result. Absent unless the shard has listed the blocks.
  std::shared_ptr<std::optional<std::vector<uint64_t>>> stored_block_indexes;
  SharedOutcome usage_request;
  std::vector<SharedOutcome> update_requests;
  std::optional<Sequence> save_sequence;
  std::optional<LockCall> lock_call;       // While it waits.
  std::unique_ptr<MutationReplay> replay;  // Set once a pending mutation is applied.

  [[nodiscard]] bool has_missed() const { return !requests.empty() || !block_requests.empty(); }
  [[nodiscard]] bool has_space_refusal() const {
    return space_refusal_count != 0 || (space_request && space_request->error);
  }
  [[nodiscard]] Result<void> check_block_requests() const {
    for (const SharedOutcome& request : block_requests) {
      if (request->error) {
        return tl::unexpected(*request->error);
      }
    }
    return {};
  }
};

}  // namespace epochfs::client
