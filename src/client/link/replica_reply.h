#pragma once

#include "model/identifiers.h"
#include "proto/message.pb.h"

namespace epochfs::client {

// The reply of one replica to a ReplicaSurvey.
struct ReplicaReply {
  ShardId shard_id = 0;
  ServerId server_id = 0;
  proto::Message message;

  [[nodiscard]] bool is_from_leader() const {
    return message.not_leader().has_leader_server_id() &&
           message.not_leader().leader_server_id() == server_id;
  }
};

}  // namespace epochfs::client
