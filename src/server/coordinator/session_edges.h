#pragma once

#include <string>
#include <vector>

#include "server/coordinator/session_context.h"

namespace epochfs {

// Empty if the session's site is unknown or has no edges.
inline std::vector<std::string> list_edge_addresses(const SessionContext& session) {
  for (const proto::Site& site : session.leader.get_cluster_map().sites()) {
    if (!site.name().empty() && site.name() == session.record.site_name()) {
      return {site.edge_addresses().begin(), site.edge_addresses().end()};
    }
  }
  return {};
}

// Asks for the epochs after the session's watermark.
inline proto::Message make_edge_recover_request(const SessionContext& session) {
  proto::Message message;
  proto::EdgeRecoverRequest& request = *message.mutable_edge_recover_request();
  request.set_session_id(session.get_session_id());
  request.set_credential_id(session.record.credential().credential_id());
  request.set_after_sequence(session.get_committed_sequence());
  return message;
}

}  // namespace epochfs
