#pragma once

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "client/cache/grant_decoder.h"
#include "shared_cache/cache_client.h"

namespace epochfs::client {

// Lets the shard encode a prefetch's grant as pages. It puts the pages that arrive into the office
// cache, and gets those from it of which only the key arrives. After a miss it does not use the
// leases on that page's objects, and requests them again with their records.
class PageResolver {
 public:
  // `office_cache` and the callbacks of `sender` must not outlive the task that destroys this
  // object.
  PageResolver(shared_cache::CacheClient& office_cache, std::string site_name,
               BackgroundSender sender)
      : office_cache_(office_cache), site_name_(std::move(site_name)), sender_(std::move(sender)) {}

  // `on_done` also waits for the repeated requests.
  void send_prefetch(ShardId shard_id, proto::AcquireRequest request, GrantCompletion on_done);

 private:
  struct Transfer;
  struct Resolution;

  void send_request(const std::shared_ptr<Transfer>& transfer, proto::AcquireRequest request);
  void decode_grant(const std::shared_ptr<Transfer>& transfer, proto::AcquireReply grant,
                    GrantConsumer consumer);
  void receive_pages(Resolution& resolution,
                     const std::vector<shared_cache::LookupResult>& results);

  shared_cache::CacheClient& office_cache_;
  std::string site_name_;
  BackgroundSender sender_;
};

}  // namespace epochfs::client
