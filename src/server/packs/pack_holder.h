#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "base/lifetime.h"
#include "base/result.h"
#include "proto/pack.pb.h"
#include "runtime/runtime.h"
#include "server/shard_node.h"

namespace epochfs::server {

using PackCallback = std::function<void(Result<proto::PackReply>)>;

// Executes the PackRequests for one replica in the background. It decides nothing by itself.
class PackHolder {
 public:
  // `options` must outlive this object.
  PackHolder(Runtime& runtime, const ShardNodeOptions& options)
      : runtime_(runtime), options_(options) {}

  // `on_done` runs in a later task. The changes of one pack run in the order of their arrival.
  void handle_request(const std::shared_ptr<const proto::PackRequest>& request,
                      PackCallback on_done);

 private:
  [[nodiscard]] Result<void> check_request(const proto::PackRequest& request) const;
  void start_request(const std::shared_ptr<const proto::PackRequest>& request,
                     PackCallback on_done);
  void start_next_change(uint64_t pack_id);

  Runtime& runtime_;
  const ShardNodeOptions& options_;
  // By pack id, for each pack with a running change.
  std::map<uint64_t, std::deque<Task>> queued_changes_;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
