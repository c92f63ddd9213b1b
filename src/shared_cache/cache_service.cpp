#include "shared_cache/cache_service.h"

#include <spdlog/spdlog.h>

#include <cstring>
#include <utility>
#include <vector>

#include "base/metrics.h"
#include "disk_cache/segment_files.h"
#include "proto/message.pb.h"

namespace epochfs::shared_cache {
namespace {

// While a peer has not received this much, its lookups miss.
constexpr uint64_t kMaxUnsentBytes = 64 * kMiB;

Result<disk_cache::RecordKey> make_record_key(proto::KeySpace key_space, std::string_view key) {
  if (key.size() != kKeyBytes || !proto::KeySpace_IsValid(key_space)) {
    return make_error(std::errc::protocol_error, "key_space={} or key_bytes={} is invalid",
                      int{key_space}, key.size());
  }
  disk_cache::RecordName name{0, 0, static_cast<uint64_t>(key_space)};
  std::memcpy(name.data(), key.data(), key.size());
  return disk_cache::RecordKey{name};
}

}  // namespace

CacheService::CacheService(Runtime& runtime, const CacheServiceOptions& options)
    : runtime_(runtime), peer_role_(options.peer_role) {
  if (!options.disk.is_enabled()) {
    if (!options.disk.path.empty()) {
      disk_cache::SegmentFiles(options.disk.path).remove_all_segments();
    }
    return;
  }
  const auto cache = std::make_shared<Result<std::unique_ptr<disk_cache::DiskCache>>>();
  runtime.run_in_background(
      [&runtime, cache, disk = options.disk] {
        *cache = disk_cache::DiskCache::open_cache(runtime, disk);
      },
      lifetime_.guard_callback([this, cache] {
        if (*cache) {
          start_serving(std::move(**cache));
        } else {
          spdlog::warn("continuing without a cache: {}", cache->error().message);
        }
      }));
}

void CacheService::start_serving(std::unique_ptr<disk_cache::DiskCache> cache) {
  cache_ = std::move(cache);
  cache_->start_space_checks();
  runtime_.set_accept_handler(lifetime_.guard_callback(
      [this](std::unique_ptr<Connection> connection) { add_peer(std::move(connection)); }));
}

void CacheService::add_peer(std::unique_ptr<Connection> connection) {
  const uint64_t peer_id = next_peer_id_++;
  Peer& peer = peers_[peer_id];
  peer.peer_id = peer_id;
  peer.connection = std::move(connection);
  const auto remove_peer = [this](uint64_t removed_id) {
    claims_.release_peer(removed_id);
    peers_.erase(removed_id);
  };
  peer.connection->set_handlers(
      {.on_message =
           [this, &peer, remove_peer](const proto::Message& message) {
             if (const Result<void> result = handle_request(peer, message); !result) {
               spdlog::warn("closing the cache connection of credential name={:?}: {}",
                            peer.connection->get_peer_credential().name(), result.error().message);
               remove_peer(peer.peer_id);
             }
           },
       .on_closed = [peer_id, remove_peer](const Error&) { remove_peer(peer_id); }});
}

Result<void> CacheService::handle_request(Peer& peer, const proto::Message& message) {
  const proto::Credential& sender = peer.connection->get_peer_credential();
  if (sender.role() != peer_role_ || revocations_.is_revoked(sender.credential_id())) {
    return make_error(std::errc::permission_denied, "credential_id={} is revoked or lacks role={}",
                      sender.credential_id(), proto::Role_Name(peer_role_));
  }
  if (!message.has_cache_request()) {
    return make_error(std::errc::protocol_error, "unexpected message_type={}",
                      int{message.body_case()});
  }
  const proto::CacheRequest& request = message.cache_request();
  const int key_count = request.keys_size() + request.released_keys_size();
  if (key_count + request.entries_size() > kMaxRequestKeyCount) {
    return make_error(std::errc::message_size, "key_count={} and entry_count={} exceed {}",
                      key_count, request.entries_size(), kMaxRequestKeyCount);
  }
  RETURN_IF_ERROR(store_entries(request));
  for (const std::string& key : request.released_keys()) {
    ASSIGN_OR_RETURN(const disk_cache::RecordKey record_key,
                     make_record_key(request.key_space(), key));
    claims_.release_claim(record_key.name, peer.peer_id);
  }
  if (request.key_space() != proto::KEY_SPACE_HINT || sender.may_act_as_root()) {
    return look_up_keys(peer, message.request_id(), request);
  }
  proto::Message reply;
  reply.set_request_id(message.request_id());
  for (proto::CacheReply& body = *reply.mutable_cache_reply();
       body.lookups_size() < request.keys_size();) {
    body.add_lookups()->set_encoded_value("");
  }
  peer.connection->send_message(std::move(reply));
  return {};
}

Result<void> CacheService::store_entries(const proto::CacheRequest& request) {
  uint64_t received_bytes = 0;
  for (const proto::CacheEntry& entry : request.entries()) {
    ASSIGN_OR_RETURN(const disk_cache::RecordKey key,
                     make_record_key(request.key_space(), entry.key()));
    if (!decode_value(request.key_space(), entry.key(), entry.encoded_value())) {
      return make_error(std::errc::bad_message,
                        "a value of size_bytes={} is invalid for its key in key_space={}",
                        entry.encoded_value().size(), int{request.key_space()});
    }
    if (request.key_space() == proto::KEY_SPACE_NAMED || !cache_->has_record(key)) {
      cache_->put_record(key, entry.encoded_value(), disk_cache::Retention::kPersistent);
    }
    claims_.release_record(key.name);
    received_bytes += entry.encoded_value().size();
  }
  COUNT_METRIC("cache_received_bytes_total", "Compressed values that the cache has received.",
               received_bytes);
  return {};
}

Result<void> CacheService::look_up_keys(Peer& peer, uint64_t request_id,
                                        const proto::CacheRequest& request) {
  const bool is_congested = peer.reply_bytes > peer.connection->get_sent_bytes() + kMaxUnsentBytes;
  std::vector<disk_cache::RecordKey> keys;
  uint64_t planned_bytes = 0;
  for (const std::string& key : request.keys()) {
    if (is_congested || planned_bytes >= kMessageValueBytes) {
      break;
    }
    ASSIGN_OR_RETURN(keys.emplace_back(), make_record_key(request.key_space(), key));
    planned_bytes += cache_->get_value_bytes(keys.back());
  }
  peer.reply_bytes += planned_bytes;
  const auto send_reply =
      [this, &peer, request_id, keys, planned_bytes,
       claims_misses = request.claims_misses()](std::vector<std::optional<std::string>> values) {
        proto::Message reply;
        reply.set_request_id(request_id);
        proto::CacheReply& body = *reply.mutable_cache_reply();
        uint64_t sent_bytes = 0;
        for (size_t index = 0; index < keys.size(); ++index) {
          proto::CacheLookup& lookup = *body.add_lookups();
          if (std::optional<std::string>& value = values[index]) {
            sent_bytes += value->size();
            lookup.set_encoded_value(std::move(*value));
          } else if (claims_misses && cache_->accepts_writes()) {
            lookup.set_is_claimed(
                !claims_.claim_record(keys[index].name, peer.peer_id, runtime_.get_time()));
          }
        }
        peer.reply_bytes -= planned_bytes - sent_bytes;
        COUNT_METRIC("cache_sent_bytes_total", "Compressed values that the cache has served.",
                     sent_bytes);
        peer.connection->send_message(std::move(reply));
      };
  cache_->read_records(std::move(keys), peer.lifetime.guard_callback(send_reply));
  return {};
}

}  // namespace epochfs::shared_cache
