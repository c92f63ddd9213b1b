#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>

#include "proto/message.pb.h"
#include "shared_cache/cache_client.h"
#include "shared_cache/cache_service.h"
#include "support/simulated_world.h"
#include "support/temporary_directory.h"

namespace epochfs::shared_cache {
namespace {

using proto::KEY_SPACE_CONTENT;
using proto::KEY_SPACE_HINT;
using proto::KEY_SPACE_NAMED;
using std::chrono::milliseconds;
using Values = std::vector<std::optional<std::string>>;

class SharedCache : public testing::Test {
 protected:
  SharedCache() {
    for (const std::string& address : addresses) {
      ProcessOptions options{.address = address};
      options.service_id = kCacheServiceId;
      options.credential.set_role(proto::ROLE_EDGE);
      nodes.push_back(&world.add_process(options));
      services.emplace_back(*nodes.back(),
                            CacheServiceOptions{{.path = directory.get_path() / address}});
    }
    world.run_for(milliseconds(100));
  }

  SimulatedProcess& add_process(proto::Role role, bool may_act_as_root) {
    ProcessOptions options{.address = fmt::format("client-{}", ++process_count)};
    options.credential.set_credential_id(process_count);
    options.credential.set_role(role);
    options.credential.set_may_act_as_root(may_act_as_root);
    return world.add_process(options);
  }

  CacheClient& add_client(bool may_act_as_root = true, proto::Role role = proto::ROLE_CLIENT) {
    CacheClient& client =
        clients.emplace_back(add_process(role, may_act_as_root), revocations, CacheClientOptions());
    client.set_node_addresses(addresses);
    world.run_for(milliseconds(100));
    return client;
  }

  void put_values(CacheClient& client, proto::KeySpace key_space, std::vector<KeyValue> entries) {
    bool is_done = false;
    client.put_values(key_space, std::move(entries), [&] { is_done = true; });
    EXPECT_TRUE(world.run_until([&] { return is_done; }));
  }

  Values get_values(CacheClient& client, proto::KeySpace key_space, std::vector<std::string> keys) {
    std::optional<Values> values;
    client.get_values(key_space, std::move(keys),
                      [&](Values result) { values = std::move(result); });
    EXPECT_TRUE(world.run_until([&] { return values.has_value(); }, milliseconds(1100)));
    return values.value_or(Values());
  }

  const std::vector<std::string> addresses = {"node-0", "node-1", "node-2"};
  const std::string key = compute_key("value");
  TemporaryDirectory directory;
  SimulatedWorld world{1};
  RevocationSet revocations;
  uint64_t process_count = 0;
  std::vector<SimulatedProcess*> nodes;
  std::deque<CacheService> services;
  std::deque<CacheClient> clients;
};

TEST_F(SharedCache, SpreadsManyAndLargeValuesOverAllNodes) {
  std::vector<KeyValue> entries(5000);
  std::vector<std::string> keys;
  Values expected;
  for (KeyValue& entry : entries) {
    entry.value = fmt::format("{:500}", keys.size());
    while (keys.size() < 8 && entry.value.size() < kMaxValueBytes) {
      entry.value += static_cast<char>(world.get_random().draw_number());
    }
    keys.push_back(compute_key(entry.value));
    expected.emplace_back(entry.value);
  }
  put_values(add_client(), KEY_SPACE_CONTENT, entries);
  EXPECT_TRUE(get_values(add_client(), KEY_SPACE_CONTENT, keys) == expected);
  for (const CacheService& service : services) {
    EXPECT_GT(service.get_stored_bytes(), 0);
  }
}

TEST_F(SharedCache, ANamedValueIsReplacedAndShadowsNoContent) {
  CacheClient& client = add_client();
  put_values(client, KEY_SPACE_CONTENT, {{.value = "value"}});
  put_values(client, KEY_SPACE_NAMED, {{key, "first"}});
  put_values(client, KEY_SPACE_NAMED, {{key, "second"}});
  EXPECT_EQ(get_values(client, KEY_SPACE_NAMED, {key}), Values{"second"});
  EXPECT_EQ(get_values(client, KEY_SPACE_CONTENT, {key}), Values{"value"});
  EXPECT_EQ(get_values(client, KEY_SPACE_CONTENT, {}), Values());
}

TEST_F(SharedCache, BothEndsRejectContentThatDoesNotMatchItsKey) {
  CacheClient& client = add_client();
  put_values(client, KEY_SPACE_CONTENT, {{.value = "value"}});
  world.get_network().set_message_filter([](const auto&, const auto&, proto::Message& message) {
    if (message.cache_reply().lookups_size() != 0) {
      message.mutable_cache_reply()->mutable_lookups(0)->set_encoded_value(encode_value("forged"));
    } else if (message.cache_request().entries_size() != 0) {
      message.mutable_cache_request()->mutable_entries(0)->set_encoded_value(
          encode_value("forged"));
    }
    return true;
  });
  EXPECT_EQ(get_values(client, KEY_SPACE_CONTENT, {key}), Values(1));
  const auto sum_stored_bytes = [&] {
    return services[0].get_stored_bytes() + services[1].get_stored_bytes() +
           services[2].get_stored_bytes();
  };
  const uint64_t stored_bytes = sum_stored_bytes();
  put_values(client, KEY_SPACE_CONTENT, {{.value = "other"}});
  EXPECT_EQ(sum_stored_bytes(), stored_bytes);
}

TEST_F(SharedCache, ARestrictedClientLearnsNoHint) {
  CacheClient& restricted = add_client(/*may_act_as_root=*/false);
  put_values(restricted, KEY_SPACE_HINT, {{key}});
  const std::vector<std::string> keys = {key, compute_key("absent")};
  EXPECT_EQ(get_values(add_client(), KEY_SPACE_HINT, keys), (Values{"", std::nullopt}));
  EXPECT_EQ(get_values(restricted, KEY_SPACE_HINT, keys), Values(2, ""));
}

TEST_F(SharedCache, RefusesOtherRolesAndRevokedClients) {
  proto::CredentialRevocations revoked;
  revoked.add_credential_ids(1);
  for (CacheService& service : services) {
    service.add_revocations(revoked);
  }
  EXPECT_FALSE(add_client().is_available());
  EXPECT_FALSE(add_client(/*may_act_as_root=*/false, proto::ROLE_EDGE).is_available());
  EXPECT_TRUE(add_client().is_available());
}

TEST_F(SharedCache, APausedNodeIsAMissAndIsUsedAgainLater) {
  CacheClient& client = add_client();
  put_values(client, KEY_SPACE_CONTENT, {{.value = "value"}});
  std::ranges::for_each(nodes, &SimulatedProcess::pause_process);
  EXPECT_EQ(get_values(client, KEY_SPACE_CONTENT, {key}), Values(1));
  std::ranges::for_each(nodes, &SimulatedProcess::resume_process);
  world.run_for(milliseconds(500));
  EXPECT_EQ(get_values(client, KEY_SPACE_CONTENT, {key}), Values{"value"});
}

TEST_F(SharedCache, AClaimEndsWithItsExpiryItsConnectionOrAPut) {
  Values values;
  const auto start_lookup = [&]() -> CacheClient& {
    CacheClient& client = add_client();
    client.get_or_claim_values(
        KEY_SPACE_CONTENT, {key}, [&](const std::vector<LookupResult>& part) {
          std::ranges::transform(part, std::back_inserter(values), &LookupResult::value);
        });
    world.run_for(milliseconds(100));
    return client;
  };
  start_lookup();
  world.run_for(kClaimDuration);
  CacheClient& second = start_lookup();
  CacheClient& third = start_lookup();
  EXPECT_EQ(values, Values(2));
  second.set_node_addresses({});
  start_lookup();
  EXPECT_EQ(values, Values(3));
  put_values(third, KEY_SPACE_CONTENT, {{.value = "value"}});
  world.run_for(milliseconds(100));
  EXPECT_EQ(values.back(), "value");
}

}  // namespace
}  // namespace epochfs::shared_cache
