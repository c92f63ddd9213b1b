#include "server/coordinator/delta_service.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "delta/delta_codec.h"
#include "model/cluster_map.h"
#include "server/shard_secret.h"
#include "shared_cache/cache_key.h"

namespace epochfs::server {
namespace {

constexpr size_t kMaxJobCount = 4;
// Bounds the delay of a commit by a slow cache, or by the batches of other sessions.
constexpr Duration kDecodingTimeout = std::chrono::seconds(2);

std::string get_domain(const proto::Credential& credential) {
  return credential.may_act_as_root() ? "root" : std::to_string(credential.credential_id());
}

}  // namespace

DeltaService::DeltaService(ShardContext& context, const RevocationSet& revocations)
    : context_(context),
      revocations_(revocations),
      cache_(context.get_runtime(), revocations, {.peer_role = proto::ROLE_SERVER}),
      limiter_(context.get_runtime(), kMaxJobCount) {
  handle_map_change();
}

std::string DeltaService::get_client_secret(const proto::Credential& credential) const {
  if (cluster_secret_.empty() || !cache_.is_available()) {
    return {};
  }
  return shared_cache::compute_key(
      cluster_secret_ + fmt::format("{}/{}", get_domain(credential), revocations_.get_count()));
}

std::string DeltaService::derive_cluster_secret(ShardContext& context) {
  return derive_secret(context, "deltas");
}

void DeltaService::handle_map_change() {
  const proto::ClusterMap& map = context_.get_cluster_map();
  if (!has_format_version(map, delta::kDeltaFormatVersion)) {
    return;
  }
  std::vector<std::string> addresses;
  for (int server_id = 0; server_id < map.server_addresses_size(); ++server_id) {
    if (is_server_active(map, server_id)) {
      addresses.push_back(map.server_addresses(server_id));
    }
  }
  cache_.set_node_addresses(addresses);
  if (secret_call_ == nullptr) {
    request_cluster_secret();
  }
}

void DeltaService::request_cluster_secret() {
  proto::PeerRequest request;
  request.mutable_delta_secret();
  secret_call_ = context_.call_shard(
      kRootShardId, std::move(request),
      [this](const proto::PeerReply& reply) { cluster_secret_ = reply.delta_secret(); });
}

// One thread at a time uses it.
struct BatchDecoder::Work : delta::ChunkedBatch {
  void list_chunks() {
    chunks = delta::list_chunks(message.change_set());
    if (std::cmp_not_equal(chunks.size(), message.chunks_size()) ||
        std::ranges::any_of(message.chunks(), [](const proto::ChunkEncoding& encoding) {
          return encoding.base_ids_size() > delta::kMaxBaseCount;
        })) {
      result = make_error(std::errc::bad_message, "expected {} chunks with at most {} bases each",
                          chunks.size(), delta::kMaxBaseCount);
      chunks.clear();
    }
  }

  Result<std::string> restore_chunk(size_t index, const delta::BaseMap& bases) {
    const proto::ChunkEncoding& encoding = message.chunks(static_cast<int>(index));
    const delta::Chunk& chunk = chunks[index];
    if (encoding.base_ids().empty()) {
      return delta::read_chunk(chunk, message.change_set());
    }
    std::string data;
    for (const delta::ChunkId id : encoding.base_ids()) {
      const auto base = bases.find(id);
      if (base == bases.end()) {
        return make_error(std::errc::no_such_file_or_directory, "base_id={} is not cached", id);
      }
      data += base->second;
    }
    if (!encoding.delta().empty() || data.size() != chunk.size_bytes) {
      ASSIGN_OR_RETURN(data, delta::decode_delta(data, encoding.delta(), chunk.size_bytes));
    }
    delta::write_chunk(chunk, data, *message.mutable_change_set());
    return data;
  }

  std::optional<delta::BaseChunk> process_chunk(size_t index, const delta::BaseMap& bases) {
    Result<std::string> data = restore_chunk(index, bases);
    if (!data) {
      result = tl::unexpected(data.error());
      return std::nullopt;
    }
    const std::string digest = delta::compute_digest(*data);
    digests += digest;
    if (!message.chunks(static_cast<int>(index)).is_base()) {
      return std::nullopt;
    }
    return delta::BaseChunk{delta::make_chunk_id(digest, data->size()), *std::move(data)};
  }

  Result<std::string> take_change_set() {
    RETURN_IF_ERROR(result);
    if (delta::compute_digest(digests) != message.digest()) {
      return make_error(std::errc::bad_message, "the restored chunks have another digest");
    }
    return std::move(*message.mutable_change_set());
  }

  std::string digests;
  Result<void> result;
};

BatchDecoder::BatchDecoder(DeltaService& service, const proto::Credential& credential,
                           proto::EncodedBatch batch, Callback on_done)
    : service_(service),
      domain_(get_domain(credential)),
      work_(std::make_shared<Work>()),
      on_done_(std::move(on_done)),
      job_(service.limiter_, [this] { list_chunks(); }),
      timer_(service.context_.get_runtime()) {
  work_->message = std::move(batch);
  timer_.start_once(kDecodingTimeout, [this] {
    finish_decoding(make_error(std::errc::timed_out, "decoding the batch timed out"));
  });
}

void BatchDecoder::list_chunks() {
  service_.context_.get_runtime().run_in_background(
      [work = work_] { work->list_chunks(); },
      lifetime_.guard_callback([this] { restore_chunks(); }));
}

void BatchDecoder::restore_chunks() {
  processor_.emplace(service_.context_.get_runtime(), service_.cache_, domain_, work_,
                     std::bind_front(&Work::process_chunk, work_),
                     [this] { finish_decoding(work_->take_change_set()); });
}

void BatchDecoder::finish_decoding(Result<std::string> change_set) {
  timer_.cancel();
  processor_.reset();
  lifetime_.cancel_callbacks();
  std::exchange(on_done_, nullptr)(std::move(change_set));
}

}  // namespace epochfs::server
