#pragma once

#include <functional>
#include <memory>
#include <set>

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

  // `on_done` runs in a later task.
  void handle_request(const std::shared_ptr<const proto::PackRequest>& request,
                      PackCallback on_done);

 private:
  [[nodiscard]] Result<void> check_request(const proto::PackRequest& request) const;

  Runtime& runtime_;
  const ShardNodeOptions& options_;
  std::set<uint64_t> changing_pack_ids_;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
