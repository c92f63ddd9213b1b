#include "shared_cache/cache_client.h"

#include <xxhash.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/probe.h"

namespace epochfs::shared_cache {
namespace {

// The lookup of a claimed key is repeated after a quarter of the time that it has waited.
constexpr int kPollDelayDivisor = 4;
constexpr Duration kMinPollDelay = std::chrono::milliseconds(5);

struct NodeRequest {
  CacheLink* link = nullptr;
  proto::CacheRequest request;
  std::vector<size_t> indexes;
  uint64_t value_bytes = 0;

  [[nodiscard]] bool is_full() const {
    return indexes.size() == kMaxRequestKeyCount || value_bytes >= kMessageValueBytes;
  }
};

}  // namespace

struct CacheClient::Lookup {
  proto::KeySpace key_space = proto::KEY_SPACE_CONTENT;
  std::vector<std::string> keys;
  bool claims_misses = false;
  PartHandler on_part;
  TimePoint start_time;
  std::vector<LookupResult> results;  // The next part. Its values are encoded until decode_values.
  std::vector<size_t> claimed_indexes;
};

void CacheClient::set_node_addresses(const std::vector<std::string>& addresses) {
  for (auto link = links_.begin(); link != links_.end();) {
    if (std::ranges::count(addresses, link->first) == 0) {
      link->second.close_connection();
      link = links_.erase(link);
    } else {
      ++link;
    }
  }
  for (const std::string& address : addresses) {
    links_.try_emplace(address, runtime_, revocations_, address, options_.peer_role);
  }
}

bool CacheClient::is_available() const {
  return std::ranges::any_of(links_, [](const auto& link) { return link.second.is_connected(); });
}

CacheLink* CacheClient::select_link(std::string_view key) {
  const uint64_t seed = XXH3_64bits(key.data(), key.size());
  CacheLink* selected = nullptr;
  uint64_t highest_weight = 0;
  for (auto& [address, link] : links_) {
    const uint64_t weight = XXH64(address.data(), address.size(), seed);
    if (link.is_connected() && weight >= highest_weight) {
      selected = &link;
      highest_weight = weight;
    }
  }
  return selected;
}

void CacheClient::send_requests(
    proto::CacheRequest request,
    const std::function<void(const std::vector<size_t>&, proto::CacheReply)>& on_reply,
    const Task& on_done) {
  const bool is_release = !request.released_keys().empty();
  if (is_release) {
    request.mutable_keys()->Swap(request.mutable_released_keys());
  }
  // The first part has the elements without a connected node.
  std::vector<NodeRequest> parts(1);
  for (int index = 0; index < request.keys_size() + request.entries_size(); ++index) {
    const bool is_put = request.keys().empty();
    CacheLink* link = select_link(is_put ? request.entries(index).key() : request.keys(index));
    const auto latest = std::ranges::find(parts.rbegin(), parts.rend(), link, &NodeRequest::link);
    NodeRequest& part = latest == parts.rend() || latest->is_full()
                            ? parts.emplace_back(NodeRequest{link})
                            : *latest;
    part.indexes.push_back(index);
    if (is_put) {
      part.value_bytes += request.entries(index).encoded_value().size();
      *part.request.add_entries() = std::move(*request.mutable_entries(index));
    } else if (is_release) {
      part.request.add_released_keys(std::move(*request.mutable_keys(index)));
    } else {
      part.request.add_keys(std::move(*request.mutable_keys(index)));
    }
  }
  const auto pending_count = std::make_shared<size_t>(parts.size());
  for (NodeRequest& part : parts) {
    CacheLink::ReplyHandler handler =
        lifetime_.guard_callback([on_reply, on_done, pending_count,
                                  indexes = std::move(part.indexes)](proto::CacheReply reply) {
          on_reply(indexes, std::move(reply));
          if (--*pending_count == 0) {
            on_done();
          }
        });
    if (part.link == nullptr) {
      runtime_.post_task(std::bind_front(std::move(handler), proto::CacheReply()));
    } else {
      part.request.set_key_space(request.key_space());
      part.request.set_claims_misses(request.claims_misses());
      part.link->send_request(std::move(part.request), std::move(handler));
    }
  }
}

void CacheClient::get_values(proto::KeySpace key_space, std::vector<std::string> keys,
                             ValueHandler on_values) {
  start_lookup(key_space, std::move(keys), /*claims_misses=*/false,
               [on_values = std::move(on_values)](std::vector<LookupResult> results) {
                 std::vector<std::optional<std::string>> values(results.size());
                 for (LookupResult& result : results) {
                   values[result.index] = std::move(result.value);
                 }
                 on_values(std::move(values));
               });
}

void CacheClient::get_or_claim_values(proto::KeySpace key_space, std::vector<std::string> keys,
                                      PartHandler on_part) {
  start_lookup(key_space, std::move(keys), /*claims_misses=*/true, std::move(on_part));
}

void CacheClient::claim_values(proto::KeySpace key_space, const std::vector<std::string>& keys) {
  proto::CacheRequest request;
  request.set_key_space(key_space);
  request.set_claims_misses(true);
  request.mutable_keys()->Assign(keys.begin(), keys.end());
  send_requests(
      std::move(request), [](const std::vector<size_t>&, const proto::CacheReply&) {}, [] {});
}

void CacheClient::release_claims(proto::KeySpace key_space, const std::vector<std::string>& keys) {
  proto::CacheRequest request;
  request.set_key_space(key_space);
  request.mutable_released_keys()->Assign(keys.begin(), keys.end());
  send_requests(
      std::move(request), [](const std::vector<size_t>&, const proto::CacheReply&) {}, [] {});
}

void CacheClient::start_lookup(proto::KeySpace key_space, std::vector<std::string> keys,
                               bool claims_misses, PartHandler on_part) {
  std::vector<size_t> key_indexes(keys.size());
  std::iota(key_indexes.begin(), key_indexes.end(), 0);
  request_values(std::make_shared<Lookup>(Lookup{key_space, std::move(keys), claims_misses,
                                                 std::move(on_part), runtime_.get_time()}),
                 key_indexes);
}

void CacheClient::request_values(const SharedLookup& lookup,
                                 const std::vector<size_t>& key_indexes) {
  struct Round {
    std::vector<size_t> key_indexes;
    std::vector<size_t> unanswered_indexes;
  };
  const bool may_wait =
      lookup->claims_misses && runtime_.get_time() < lookup->start_time + kClaimDuration;
  proto::CacheRequest request;
  request.set_key_space(lookup->key_space);
  request.set_claims_misses(may_wait);
  for (const size_t key_index : key_indexes) {
    request.add_keys(lookup->keys[key_index]);
  }
  const auto round = std::make_shared<Round>(Round{key_indexes});
  send_requests(
      std::move(request),
      [lookup, round, may_wait](const std::vector<size_t>& indexes, proto::CacheReply reply) {
        for (int index = 0; std::cmp_less(index, indexes.size()); ++index) {
          const size_t key_index = round->key_indexes[indexes[index]];
          proto::CacheLookup* answer =
              index < reply.lookups_size() ? reply.mutable_lookups(index) : nullptr;
          if (answer == nullptr && !reply.lookups().empty()) {
            round->unanswered_indexes.push_back(key_index);
          } else if (answer != nullptr && answer->has_encoded_value()) {
            lookup->results.push_back({key_index, std::move(*answer->mutable_encoded_value())});
          } else if (answer != nullptr && answer->is_claimed() && may_wait) {
            lookup->claimed_indexes.push_back(key_index);
          } else {
            lookup->results.push_back({key_index});
          }
        }
      },
      [this, lookup, round] {
        if (round->unanswered_indexes.empty()) {
          decode_values(lookup);
        } else {
          request_values(lookup, round->unanswered_indexes);
        }
      });
}

void CacheClient::decode_values(const SharedLookup& lookup) {
  const auto decode = [lookup] {
    std::ranges::sort(lookup->results, {}, &LookupResult::index);
    for (auto& [index, value] : lookup->results) {
      if (value) {
        value = decode_value(lookup->key_space, lookup->keys[index], *value);
      }
    }
  };
  if (std::ranges::any_of(lookup->results, [](const LookupResult& result) {
        return result.value && !result.value->empty();
      })) {
    runtime_.run_in_background(decode,
                               lifetime_.guard_callback([this, lookup] { deliver_part(lookup); }));
  } else {
    decode();
    deliver_part(lookup);
  }
}

void CacheClient::deliver_part(const SharedLookup& lookup) {
  if (!lookup->claimed_indexes.empty()) {
    PROBE("shared_cache.claim_awaited");
    runtime_.start_timer(
        std::max(kMinPollDelay, (runtime_.get_time() - lookup->start_time) / kPollDelayDivisor),
        lifetime_.guard_callback([this, lookup] {
          request_values(lookup, std::exchange(lookup->claimed_indexes, {}));
        }));
  }
  lookup->on_part(std::exchange(lookup->results, {}));
}

void CacheClient::put_values(proto::KeySpace key_space, std::vector<KeyValue> entries,
                             Task on_done) {
  const auto request = std::make_shared<proto::CacheRequest>();
  request->set_key_space(key_space);
  uint64_t size_bytes = 0;
  for (KeyValue& entry : entries) {
    if (is_available() && entry.value.size() <= kMaxValueBytes &&
        (entry.value.empty() || queued_bytes_ + size_bytes <= options_.max_queued_bytes)) {
      size_bytes += entry.value.size();
      proto::CacheEntry& added = *request->add_entries();
      added.set_key(std::move(entry.key));
      added.set_encoded_value(std::move(entry.value));
    }
  }
  queued_bytes_ += size_bytes;
  runtime_.run_in_background(
      [request] {
        for (proto::CacheEntry& entry : *request->mutable_entries()) {
          if (request->key_space() == proto::KEY_SPACE_CONTENT) {
            entry.set_key(compute_key(entry.encoded_value()));
          }
          entry.set_encoded_value(encode_value(entry.encoded_value()));
        }
      },
      lifetime_.guard_callback([this, request, size_bytes, on_done = std::move(on_done)] {
        send_requests(
            std::move(*request), [](const std::vector<size_t>&, const proto::CacheReply&) {},
            [this, size_bytes, on_done] {
              queued_bytes_ -= size_bytes;
              on_done();
            });
      }));
}

}  // namespace epochfs::shared_cache
