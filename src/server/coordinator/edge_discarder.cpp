#include "server/coordinator/edge_discarder.h"

#include <spdlog/spdlog.h>

#include <utility>
#include <vector>

#include "base/serialization.h"
#include "model/cluster_map.h"
#include "server/coordinator/session_edges.h"
#include "server/history_records.h"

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
      continue_discards(address);
    }
  }
}

void EdgeDiscarder::discard_logs(const proto::SessionRecord& session) {
  for (const std::string& address :
       list_edge_addresses(context_.get_cluster_map(), session.site_name())) {
    store_discard(address, session.state().session_id(), session.credential().credential_id(),
                  /*is_final=*/false);
    if (!links_.contains(address)) {
      list_logs(address);
    }
  }
}

std::vector<proto::EdgeDiscardRequest> EdgeDiscarder::load_discards(
    const std::string& address) const {
  std::vector<proto::EdgeDiscardRequest> requests;
  scan_message_records<proto::EdgeDiscardRequest>(
      context_.get_records(), make_discard_key(address, 0), make_discard_key(address, UINT64_MAX),
      [&](proto::EdgeDiscardRequest request) {
        requests.push_back(std::move(request));
        return requests.size() < kMaxDiscardCountPerRequest;
      });
  return requests;
}

void EdgeDiscarder::store_discard(const std::string& address, SessionId session_id,
                                  uint64_t credential_id, bool is_final) {
  proto::EdgeDiscardRequest request;
  request.set_session_id(session_id);
  request.set_credential_id(credential_id);
  request.set_is_final(is_final);
  context_.get_records().put_record(make_discard_key(address, session_id),
                                    serialize_message(request));
}

void EdgeDiscarder::continue_discards(const std::string& address) {
  if (load_discards(address).empty()) {
    links_.erase(address);
  } else {
    list_logs(address);
  }
}

void EdgeDiscarder::list_logs_of_all_edges() {
  for (const std::string& address : list_all_edge_addresses(context_.get_cluster_map())) {
    if (!links_.contains(address)) {
      list_logs(address);
    }
  }
}

void EdgeDiscarder::list_logs(const std::string& address) {
  proto::Message request;
  request.mutable_edge_recover_request()->set_listed_shard_id(context_.get_shard_id());
  *request.mutable_edge_recover_request()->mutable_replaced_cluster_ids() =
      context_.get_cluster_map().restore_plan().replaced_cluster_ids();
  links_.try_emplace(address, context_.get_runtime(), revocations_, address)
      .first->second.send_request({request},
                                  std::bind_front(&EdgeDiscarder::send_discards, this, address));
}

void EdgeDiscarder::send_discards(const std::string& address,
                                  const proto::EdgeRecoverReply& listing) {
  storage::RecordStore& records = context_.get_records();
  for (const proto::EdgeLogSummary& log : listing.logs()) {
    const auto outcome = load_message_record<proto::OutcomeRecord>(
        records, encode_record_key(RecordPrefix::kOutcome, {log.session_id()}));
    if (!outcome || outcome->credential_id() != log.credential_id()) {
      continue;
    }
    if (!log.has_history_position() || contains_history_position(records, log.history_position())) {
      store_discard(address, log.session_id(), log.credential_id(), outcome->is_discard_final());
    } else if (const std::string key = make_discard_key(address, log.session_id());
               load_message_record<proto::EdgeDiscardRequest>(records, key)) {
      spdlog::warn(
          "keeping the log of session_id={} at address={}: its client has used a later state of "
          "this shard",
          log.session_id(), address);
      records.erase_record(key);
    }
  }
  const std::vector<proto::EdgeDiscardRequest> discards = load_discards(address);
  if (discards.empty()) {
    links_.erase(address);
    return;
  }
  std::vector<proto::Message> messages;
  for (const proto::EdgeDiscardRequest& discard : discards) {
    *messages.emplace_back().mutable_edge_discard() = discard;
  }
  // A discard has no reply. The reply to the request behind it proves that it is durable.
  messages.push_back(
      make_edge_recover_request(discards.back().session_id(), discards.back().credential_id(), 0));
  links_.at(address).send_request(
      std::move(messages), [this, address, discards](const proto::EdgeRecoverReply&) {
        for (const proto::EdgeDiscardRequest& discard : discards) {
          context_.get_records().erase_record(make_discard_key(address, discard.session_id()));
        }
        continue_discards(address);
      });
}

}  // namespace epochfs::server
