#include "client/lease/page_resolver.h"

#include <algorithm>

#include "base/probe.h"
#include "model/lease_mode.h"
#include "model/range_map.h"

namespace epochfs::client {
namespace {

bool append_objects(const std::string& value, proto::AcquireReply& grant) {
  proto::PageValue page;
  if (!page.ParseFromString(value)) {
    return false;
  }
  while (!page.objects().empty()) {
    grant.mutable_objects()->AddAllocated(page.mutable_objects()->ReleaseLast());
  }
  return true;
}

}  // namespace

// A prefetch and its repeated requests.
struct PageResolver::Transfer {
  ShardId shard_id = 0;
  uint32_t record_limit = 0;
  GrantCompletion on_done;
  size_t request_count = 0;  // In flight.
  uint64_t object_count = 0;
};

// A grant that waits for the office cache.
struct PageResolver::Resolution {
  std::shared_ptr<Transfer> transfer;
  proto::AcquireReply grant;
  GrantConsumer consumer;
  RangeMap<LeaseMode> leases;                   // Without the objects of the missing pages.
  std::vector<std::vector<InodeId>> inode_ids;  // By page.
  size_t resolved_page_count = 0;
};

void PageResolver::send_prefetch(ShardId shard_id, proto::AcquireRequest request,
                                 GrantCompletion on_done) {
  const auto transfer = std::make_shared<Transfer>(
      Transfer{shard_id, request.prefetch().record_limit(), std::move(on_done)});
  send_request(transfer, std::move(request));
}

void PageResolver::send_request(const std::shared_ptr<Transfer>& transfer,
                                proto::AcquireRequest request) {
  if (office_cache_.is_available()) {
    request.set_page_cache_name(site_name_);
  }
  ++transfer->request_count;
  sender_(transfer->shard_id, std::move(request),
          std::bind_front(&PageResolver::decode_grant, this, transfer),
          [transfer](uint64_t object_count) {
            transfer->object_count += object_count;
            if (--transfer->request_count == 0) {
              transfer->on_done(transfer->object_count);
            }
          });
}

void PageResolver::decode_grant(const std::shared_ptr<Transfer>& transfer,
                                proto::AcquireReply grant, GrantConsumer consumer) {
  std::vector<shared_cache::KeyValue> pages;
  for (std::string& value : *grant.mutable_page_values()) {
    if (!append_objects(value, grant)) {
      consumer({});
      return;
    }
    pages.push_back({.value = std::move(value)});
  }
  if (!pages.empty()) {
    office_cache_.put_values(proto::KEY_SPACE_CONTENT, std::move(pages));
  }
  if (grant.page_references().empty()) {
    consumer(std::move(grant));
    return;
  }
  const auto resolution =
      std::make_shared<Resolution>(Resolution{transfer, std::move(grant), std::move(consumer)});
  for (const proto::Lease& lease : resolution->grant.leases()) {
    resolution->leases.assign_value(get_range(lease), lease.mode());
  }
  std::vector<std::string> keys;
  InodeId inode_id = 0;
  for (const proto::PageReference& reference : resolution->grant.page_references()) {
    keys.emplace_back(reference.key()).resize(shared_cache::kKeyBytes);
    std::vector<InodeId>& inode_ids = resolution->inode_ids.emplace_back();
    for (const int64_t delta : reference.inode_id_deltas()) {
      inode_id += static_cast<uint64_t>(delta);
      inode_ids.push_back(inode_id);
    }
  }
  // The reply that has the values may still be on its way to another mount.
  office_cache_.get_or_claim_values(
      proto::KEY_SPACE_CONTENT, std::move(keys),
      [this, resolution](const std::vector<shared_cache::LookupResult>& results) {
        receive_pages(*resolution, results);
      });
}

void PageResolver::receive_pages(Resolution& resolution,
                                 const std::vector<shared_cache::LookupResult>& results) {
  proto::AcquireRequest request;
  for (const auto& [index, value] : results) {
    if (value && append_objects(*value, resolution.grant)) {
      PROBE("client.page_hit");
      continue;
    }
    PROBE("client.page_missed");
    for (const InodeId inode_id : resolution.inode_ids[index]) {
      resolution.leases.update_runs(make_object_range(inode_id), [&](const KeyRange& range,
                                                                     LeaseMode& mode) {
        if (is_readable(mode)) {
          *request.add_desired() = make_lease(range, std::exchange(mode, proto::LEASE_MODE_NONE));
        }
      });
    }
  }
  if (!request.desired().empty()) {
    request.set_needs_page_values(true);
    request.mutable_prefetch()->set_record_limit(
        resolution.transfer->record_limit);  // Selects the channel.
    send_request(resolution.transfer, std::move(request));
  }
  resolution.resolved_page_count += results.size();
  if (results.empty() || resolution.resolved_page_count < resolution.inode_ids.size()) {
    return;
  }
  resolution.grant.clear_leases();
  resolution.leases.visit_runs(kAllKeys, [&](const KeyRange& range, LeaseMode mode) {
    if (is_readable(mode)) {
      *resolution.grant.add_leases() = make_lease(range, mode);
    }
  });
  resolution.consumer(std::move(resolution.grant));
}

}  // namespace epochfs::client
