#include "server/participant/page_encoder.h"

#include <xxhash.h>

#include <algorithm>
#include <string>
#include <utility>

#include "base/probe.h"
#include "base/serialization.h"
#include "model/cluster_map.h"
#include "server/shard_secret.h"
#include "shared_cache/cache_key.h"

namespace epochfs::server {
namespace {

// A page ends after one in this many objects. Their ids decide, so the pages of a large directory
// do not depend on where a grant begins.
constexpr uint64_t kMeanPageObjectCount = 32;
// It also ends at this size. A larger object is in no page.
constexpr uint64_t kMaxPageBytes = 256 * kKiB;
// Fills a table of 1.1 MiB, and covers about 1.5 million objects.
constexpr size_t kMaxRecentPageCount = 114'000;

InodeId get_parent_id(const proto::Object* object) {
  return object->access().parent_ids().empty() ? 0 : object->access().parent_ids(0);
}

bool is_page_boundary(InodeId inode_id) {
  return XXH3_64bits(&inode_id, sizeof(inode_id)) % kMeanPageObjectCount == 0;
}

// Moves objects from `grant` to pages, and calls `consumer(proto::PageValue&)` for each.
void extract_pages(proto::AcquireReply& grant, const auto& consumer) {
  google::protobuf::RepeatedPtrField<proto::Object> objects;
  objects.Swap(grant.mutable_objects());
  std::stable_sort(objects.pointer_begin(), objects.pointer_end(),
                   [](const proto::Object* left, const proto::Object* right) {
                     return get_parent_id(left) < get_parent_id(right);
                   });
  proto::PageValue page;
  uint64_t page_bytes = 0;
  const auto finish_page = [&] {
    if (std::exchange(page_bytes, 0) != 0) {
      consumer(page);
      page.Clear();
    }
  };
  for (proto::Object& object : objects) {
    const uint64_t size_bytes = object.ByteSizeLong();
    if (get_parent_id(&object) == 0 || !object.has_status() || object.is_hot() ||
        size_bytes > kMaxPageBytes) {
      *grant.add_objects() = std::move(object);
      continue;
    }
    if (page_bytes != 0 && get_parent_id(&page.objects(0)) != get_parent_id(&object)) {
      finish_page();
    }
    page_bytes += size_bytes;
    const bool is_last = is_page_boundary(object.inode_id()) || page_bytes >= kMaxPageBytes;
    *page.add_objects() = std::move(object);
    if (is_last) {
      finish_page();
    }
  }
  finish_page();
}

}  // namespace

void PageEncoder::encode_grant(const proto::AcquireRequest& request, proto::AcquireReply& grant) {
  if (request.page_cache_name().empty() ||
      !has_format_version(context_.get_cluster_map(), kSecretFormatVersion)) {
    return;
  }
  const std::string secret = derive_secret(context_, "pages");
  const uint64_t cache_hash =
      XXH3_64bits(request.page_cache_name().data(), request.page_cache_name().size());
  InodeId previous_id = 0;
  extract_pages(grant, [&](const proto::PageValue& page) {
    std::string value = serialize_message(page);
    proto::PageValue salt;
    salt.set_salt(shared_cache::compute_key(secret + value));
    append_serialized_message(salt, value);
    std::string key = shared_cache::compute_key(value);
    if (!record_page(cache_hash, key) || request.needs_page_values()) {
      grant.add_page_values(std::move(value));
      return;
    }
    PROBE("participant.page_referenced");
    proto::PageReference& reference = *grant.add_page_references();
    reference.set_key(std::move(key));
    for (const proto::Object& object : page.objects()) {
      reference.add_inode_id_deltas(
          static_cast<int64_t>(object.inode_id() - std::exchange(previous_id, object.inode_id())));
    }
  });
}

bool PageEncoder::record_page(uint64_t cache_hash, std::string_view key) {
  if (recent_hashes_.size() >= kMaxRecentPageCount) {
    old_hashes_ = std::exchange(recent_hashes_, {});
  }
  const uint64_t hash = XXH3_64bits_withSeed(key.data(), key.size(), cache_hash);
  return !recent_hashes_.insert(hash).second || old_hashes_.contains(hash);
}

}  // namespace epochfs::server
