#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <utility>
#include <vector>

#include "base/lifetime.h"
#include "client/cache/object_cache.h"
#include "client/client.h"
#include "client/lease/space_grants.h"

namespace epochfs::client {

// Answers the recalls of space. It returns the unused grant and the space that reserved pages hold,
// and then confirms the flush. A shard refuses no request before that confirmation or its timeout.
// The session keeps its leases, so no step waits for a system call to return.
class SpaceRecallHandler {
 public:
  struct Dependencies {
    SessionContext& context;
    ShardRequester& requester;
    EpochPipeline& pipeline;
    ObjectCache& cache;
    SpaceGrants& grants;
    UpperCache* upper_cache = nullptr;
    Task retry_all_operations;
  };

  explicit SpaceRecallHandler(Dependencies dependencies) : session_(std::move(dependencies)) {}

  void receive_recall(ShardId shard_id, const proto::SpaceRecall& recall);
  // Reports a space request on which a release of pages may depend. Until its reply, flushes are
  // confirmed without those releases.
  void add_blocking_request(SharedOutcome request);

  [[nodiscard]] uint64_t get_recall_count() const { return recall_count_; }
  // Whether one of the first `recall_count` recalls is still releasing pages of the shard. The
  // waiting operations are retried when that ends.
  [[nodiscard]] bool is_releasing_pages(ShardId shard_id, uint64_t recall_count) const;

 private:
  struct PendingRecall {
    ShardId shard_id = 0;
    uint64_t recall_number = 0;
    proto::SpaceRecall recall;
    bool has_stalled_write = false;  // It holds space of the shard.
  };

  void start_release(InodeId inode_id);
  void finish_release(InodeId inode_id, const KeptPages& kept);
  void schedule_answers();
  void answer_recalls();
  void confirm_flush(PendingRecall& pending, bool keeps_grant);

  Dependencies session_;
  std::list<PendingRecall> recalls_;
  // The files whose pages the upper cache is dropping, with the number of the recall.
  std::map<InodeId, uint64_t> recall_numbers_;
  std::map<ShardId, Space> released_space_;  // Not returned yet.
  std::vector<SharedOutcome> blocking_requests_;
  uint64_t recall_count_ = 0;
  bool are_answers_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace epochfs::client
