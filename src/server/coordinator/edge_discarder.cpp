#include "server/coordinator/edge_discarder.h"

#include <utility>
#include <vector>

#include "base/serialization.h"
#include "model/cluster_map.h"
#include "server/coordinator/session_edges.h"
#include "server/message_record.h"

namespace epochfs::server {
namespace {

constexpr size_t kMaxDiscardCountPerRequest = 256;

std::string make_discard_key(const std::string& address, SessionId session_id) {
  return encode_record_key(RecordPrefix::kEdgeDiscard, {session_id}).insert(1, address + '\0');
}

}  // namespace

void EdgeDiscarder::resume_discards() {
  const std::set<std::string> addresses = list_all_edge_addresses(context_.get_cluster_map());
  std::erase_if(links_, [&](const auto& link) { return !addresses.contains(link.first); });
  for (const std::string& address : addresses) {
    if (!links_.contains(address)) {
      send_discards(address);
    }
  }
}

void EdgeDiscarder::discard_logs(const proto::SessionRecord& session) {
  proto::EdgeDiscardRequest request;
  request.set_session_id(session.state().session_id());
  request.set_credential_id(session.credential().credential_id());
  for (const std::string& address :
       list_edge_addresses(context_.get_cluster_map(), session.site_name())) {
    context_.get_records().put_record(make_discard_key(address, request.session_id()),
                                      serialize_message(request));
    if (!links_.contains(address)) {
      send_discards(address);
    }
  }
}

void EdgeDiscarder::send_discards(const std::string& address) {
  std::vector<proto::Message> messages;
  std::vector<SessionId> session_ids;
  scan_message_records<proto::EdgeDiscardRequest>(
      context_.get_records(), make_discard_key(address, 0), make_discard_key(address, UINT64_MAX),
      [&](proto::EdgeDiscardRequest request) {
        session_ids.push_back(request.session_id());
        *messages.emplace_back().mutable_edge_discard() = std::move(request);
        return messages.size() < kMaxDiscardCountPerRequest;
      });
  if (messages.empty()) {
    links_.erase(address);
    return;
  }
  // A discard has no reply. The reply to the request behind it proves that it is durable.
  messages.push_back(make_edge_recover_request(session_ids.back(),
                                               messages.back().edge_discard().credential_id(), 0));
  links_.try_emplace(address, context_.get_runtime(), revocations_, address)
      .first->second.send_request(
          std::move(messages), [this, address, session_ids](const proto::EdgeRecoverReply&) {
            for (const SessionId session_id : session_ids) {
              context_.get_records().erase_record(make_discard_key(address, session_id));
            }
            send_discards(address);
          });
}

}  // namespace epochfs::server
