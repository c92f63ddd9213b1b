#include "server/coordinator/revocation_list.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "base/probe.h"
#include "base/serialization.h"
#include "model/cluster_map.h"
#include "proto/message.pb.h"
#include "server/message_record.h"

namespace epochfs::server {
namespace {

constexpr Duration kRetryDelay = std::chrono::seconds(1);

}  // namespace

RevocationList::RevocationList(ShardContext& context, Task on_revoked)
    : context_(context), on_revoked_(std::move(on_revoked)) {
  if (const auto stored = load_message_record<proto::CredentialRevocations>(
          context.get_records(), encode_record_key(RecordPrefix::kRevocations))) {
    revocations_.add_revocations(*stored);
  }
  proto::CredentialRevocations kept =
      context.get_runtime().list_revocations().value_or(proto::CredentialRevocations());
  kept.MergeFrom(context.get_cluster_map().restore_plan().revocations());
  if (revocations_.add_revocations(kept)) {
    context.get_runtime().post_task(lifetime_.guard_callback([this] { store_list(); }));
  }
  handle_map_change();
}

void RevocationList::handle_map_change() {
  if (context_.get_shard_id() != kRootShardId) {
    return;
  }
  const proto::ClusterMap& map = context_.get_cluster_map();
  std::set<std::string> new_addresses = list_all_edge_addresses(map);
  new_addresses.insert(map.retiring_edge_addresses().begin(), map.retiring_edge_addresses().end());
  std::set<std::string> server_addresses;
  for (int server_id = 0; server_id < map.server_addresses_size(); ++server_id) {
    if (!contains_server(map.removed_server_ids(), server_id)) {
      server_addresses.insert(map.server_addresses(server_id));
    }
  }
  new_addresses.insert(server_addresses.begin(), server_addresses.end());
  feeds_.remove_if([&](const NodeFeed& feed) { return new_addresses.erase(feed.address) == 0; });
  for (const std::string& address : new_addresses) {
    feeds_.emplace_back(context_.get_runtime(), address).is_server =
        server_addresses.contains(address);
  }
  const bool has_new_shards = std::exchange(shard_count_, map.shards_size()) != map.shards_size();
  if (revocations_.get_count() != 0 && (has_new_shards || !new_addresses.empty())) {
    distribute_list();
  } else if (context_.get_runtime().list_revocations()) {
    for (NodeFeed& feed : feeds_) {
      if (feed.is_server && new_addresses.contains(feed.address)) {
        send_list_to_node(feed);
      }
    }
  }
}

Result<void> RevocationList::check_credential(uint64_t credential_id) const {
  if (revocations_.is_revoked(credential_id)) {
    PROBE("coordinator.revoked_credential_refused");
    return make_error(static_cast<std::errc>(EKEYREVOKED), "credential_id={} is revoked",
                      credential_id);
  }
  return {};
}

void RevocationList::add_revocations(const proto::CredentialRevocations& revocations) {
  if (revocations_.add_revocations(revocations)) {
    store_list();
  }
}

void RevocationList::store_list() {
  context_.get_records().put_record(
      encode_record_key(RecordPrefix::kRevocations),
      serialize_message(revocations_.make_list_message().revocations()));
  on_revoked_();
}

void RevocationList::adopt_list_of_server(const proto::CredentialRevocations& revocations) {
  if (revocations_.add_revocations(revocations)) {
    store_list();
    distribute_list();
  }
}

Result<void> RevocationList::handle_request(const proto::CredentialRevocations& request,
                                            const proto::Credential& sender,
                                            const Requester& requester) {
  if (!sender.may_act_as_root() || context_.get_shard_id() != kRootShardId) {
    return make_error(std::errc::operation_not_permitted,
                      "a revocation needs a credential that may act as root, and shard_id={}",
                      kRootShardId);
  }
  // The sender could not repeat its request, and would not learn the outcome.
  if (std::ranges::count(request.credential_ids(), sender.credential_id()) != 0) {
    return make_error(std::errc::invalid_argument, "credential_id={} may not revoke itself",
                      sender.credential_id());
  }
  for (const uint64_t credential_id : request.credential_ids()) {
    spdlog::info("credential name={:?} revokes credential_id={}", sender.name(), credential_id);
  }
  add_revocations(request);
  std::erase_if(requesters_, [](const Requester& other) { return !other.is_connected(); });
  requesters_.push_back(requester);
  distribute_list();
  return {};
}

// An uncommitted id could be lost with the term, and the client's count would then hide a later
// one.
void RevocationList::update_client(uint64_t known_count, const Requester& requester) {
  if (known_count < revocations_.get_count()) {
    context_.run_after_commit([requester, list = revocations_.make_list_message()]() mutable {
      requester.send_notification(std::move(list));
    });
  }
}

void RevocationList::distribute_list() {
  proto::PeerRequest request;
  *request.mutable_revocations() = revocations_.make_list_message().revocations();
  // The call to this shard returns once the list is committed here.
  for (int shard_id = 0; shard_id < context_.get_cluster_map().shards_size(); ++shard_id) {
    calls_[shard_id] =
        context_.call_shard(shard_id, request, [this, shard_id](const proto::PeerReply&) {
          calls_.erase(shard_id);
          if (calls_.empty()) {
            for (const Requester& requester : std::exchange(requesters_, {})) {
              requester.send_reply(revocations_.make_list_message());
            }
          }
        });
  }
  context_.run_after_commit(lifetime_.guard_callback([this] {
    for (NodeFeed& feed : feeds_) {
      send_list_to_node(feed);
    }
  }));
}

void RevocationList::send_list_to_node(NodeFeed& feed) {
  if (feed.connection == nullptr) {
    feed.retry_timer.cancel();
    feed.connection = context_.get_runtime().connect(
        feed.is_server ? ConnectOptions{.address = feed.address, .service_id = kRevocationServiceId}
                       : ConnectOptions{.address = feed.address, .peer_role = proto::ROLE_EDGE});
    feed.connection->set_handlers(
        {.on_message =
             [this, &feed](const proto::Message& reply) {
               if (feed.is_server) {
                 adopt_list_of_server(reply.revocations());
               }
             },
         .on_closed =
             [this, &feed](const Error&) {
               feed.retry_timer.start_once(kRetryDelay, [this, &feed] { send_list_to_node(feed); });
               feed.connection.reset();
             }});
  }
  feed.connection->send_message(revocations_.make_list_message());
}

}  // namespace epochfs::server
