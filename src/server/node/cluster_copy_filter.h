#pragma once

#include <map>
#include <memory>

#include "runtime/timer.h"
#include "server/requester.h"
#include "server/shard_node.h"

namespace epochfs::server {

// A backup that runs with another cluster file still has the original addresses of added servers.
// So an added server refuses a server whose map has other addresses for all bootstrap servers.
//
// A member has such a map too while a changed cluster file is rolled out. The filter therefore
// requests the maps of the other added servers, and accepts the bootstrap addresses in the replies.
// No cluster file changes the address of an added server, so these requests reach no copy.
class ClusterCopyFilter {
 public:
  ClusterCopyFilter(Runtime& runtime, const ShardNodeOptions& options)
      : runtime_(runtime), options_(options), request_timer_(runtime) {}

  // Returns true, and logs an error, if `message` must be ignored. Closes `inbound` if an added
  // server later confirms the map in `message`, so that the sender repeats it.
  [[nodiscard]] bool refuse_message(const proto::Message& message,
                                    const proto::Credential& credential,
                                    const std::shared_ptr<InboundConnection>& inbound);

 private:
  [[nodiscard]] bool is_map_accepted(const proto::ClusterMap& sender_map) const;
  void request_member_maps();
  void handle_reply(ServerId server_id, const proto::Message& reply);

  Runtime& runtime_;
  const ShardNodeOptions& options_;
  std::map<std::weak_ptr<InboundConnection>, proto::ClusterMap, std::owner_less<>> refused_maps_;
  std::map<ServerId, proto::ClusterMap> member_maps_;  // The last reply of each added server.
  std::map<ServerId, std::unique_ptr<Connection>> connections_;
  Timer request_timer_;
};

}  // namespace epochfs::server
