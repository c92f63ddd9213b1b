#include "client/client_fixture.h"
#include "model/limits.h"
#include "proto/message.pb.h"
#include "shared_cache/cache_key.h"

namespace epochfs::client {
namespace {

using shared_cache::compute_key;
using shared_cache::kCacheServiceId;

class OfficeCacheReads : public testing::Test {
 protected:
  OfficeCacheReads() {
    inode_id = writer.create_file("/d/a", content, 0600).value();
    EXPECT_THAT(writer.flush_mutations(), Succeeds());
    cluster.run_for(200ms);
  }

  // Reads the file on a new client, and returns its downlink bytes as a share of the file.
  double measure_download_ratio(uint32_t site_index) {
    TestClient& reader = cluster.add_client({.site_index = site_index});
    EXPECT_TRUE(reader.read_file("/d/a") == content);
    return static_cast<double>(reader.get_status().wan_received_bytes) /
           static_cast<double>(content.size());
  }

  TestClient& add_restricted_client(uint32_t site_index = 0) {
    proto::Credential credential;
    credential.set_credential_id(77);
    credential.set_role(proto::ROLE_CLIENT);
    credential.add_user_ids(1000);
    return cluster.add_client({.site_index = site_index, .credential = credential});
  }

  // The result is absent if the peer closes the connection.
  std::optional<proto::Message> send_request(TestClient& client, const ConnectOptions& destination,
                                             proto::Message request) {
    std::optional<proto::Message> reply;
    bool is_closed = false;
    const auto connection = client.get_process().connect(destination);
    connection->set_handlers({[&](proto::Message message) {
                                if (message.request_id() != 0) {
                                  reply = std::move(message);
                                }
                              },
                              [&](const Error&) { is_closed = true; }});
    request.set_request_id(1'000'000);
    connection->send_message(std::move(request));
    EXPECT_TRUE(cluster.get_world().run_until([&] { return reply || is_closed; }));
    return reply;
  }

  bool send_lookup(TestClient& client, const std::string& key) {
    proto::Message request;
    request.mutable_cache_request()->add_keys(key);
    return send_request(client,
                        {cluster.get_edge(0, 0).get_address(), kCacheServiceId, proto::ROLE_EDGE},
                        request)
        .has_value();
  }

  proto::ReadBlocksReply read_first_block(TestClient& client, proto::BlockFormat format) {
    EXPECT_THAT(client.get_attributes("/d/a"), Succeeds());
    proto::Message message;
    proto::ShardRequest& request = *message.mutable_shard_request();
    request.set_session_id(client.get_status().session_id);
    request.set_shard_id(get_shard_id(inode_id));
    request.mutable_read_blocks()->set_format(format);
    proto::BlockRange& range = *request.mutable_read_blocks()->add_ranges();
    range.set_inode_id(inode_id);
    range.set_block_count(1);
    const ShardId home_shard_id = get_shard_id(request.session_id());
    return send_request(client,
                        {cluster.wait_for_leader(home_shard_id).get_address(), home_shard_id},
                        message)
        .value()
        .shard_reply()
        .read_blocks();
  }

  SimulatedCluster cluster{{.site_count = 2, .office_cache_bytes = kGiB}};
  TestClient& writer = add_writer(cluster, "/d");
  std::string content = make_content(8 * kMiB);
  InodeId inode_id = 0;
};

TEST_F(OfficeCacheReads, WrittenAndReadDataIsDownloadedOncePerOtherOffice) {
  EXPECT_LT(measure_download_ratio(0), 0.02);
  EXPECT_GT(measure_download_ratio(1), 1);
  cluster.run_for(1s);
  for (uint32_t edge_index = 0; edge_index < 3; ++edge_index) {
    cluster.get_edge(1, edge_index).crash_host();
    cluster.get_edge(1, edge_index).restart_host();
  }
  EXPECT_LT(measure_download_ratio(1), 0.02);
}

TEST_F(OfficeCacheReads, AReaderThatRecallsTheWriterDownloadsNoData) {
  TestClient& reader = cluster.add_client();
  ASSERT_OK(reader.get_attributes("/d/a"));
  content = make_content(kMiB, 2) + std::string(100, 'x') + std::string(100, '\0');
  ASSERT_OK(writer.create_file("/d/b", content));
  EXPECT_TRUE(reader.read_file("/d/b") == content);
  EXPECT_LT(reader.get_status().wan_received_bytes, content.size() / 50);
}

TEST_F(OfficeCacheReads, PrefetchesAFileWithSeveralLinks) {
  content = make_content(4 * kKiB);
  ASSERT_OK(writer.create_directory("/d/e"));
  for (int index = 0; index < 8; ++index) {
    ASSERT_OK(writer.create_file(fmt::format("/d/e/{}", index), content));
    ASSERT_OK(writer.link_file(fmt::format("/d/e/{}", index), fmt::format("/d/e/link-{}", index)));
  }
  for (const uint32_t site_index : {0, 1}) {
    TestClient& reader = cluster.add_client({.site_index = site_index});
    const std::vector<std::string> names = reader.list_directory("/d/e").value();
    for (const std::string& name : names) {
      EXPECT_TRUE(reader.read_file("/d/e/" + name) == content);
    }
  }
}

TEST_F(OfficeCacheReads, AShutdownFinishesTheCopy) {
  content = make_content(content.size(), 2);
  ASSERT_OK(writer.write_file("/d/a", 0, content));
  ASSERT_OK(writer.shut_down());
  writer.crash_client();
  EXPECT_LT(measure_download_ratio(0), 0.02);
}

TEST_F(OfficeCacheReads, AHitAndAMissTakeOneRoundTrip) {
  for (const uint32_t site_index : {0, 1}) {
    TestClient& reader = cluster.add_client({.site_index = site_index});
    ASSERT_OK(reader.get_attributes("/d/a"));
    const Duration start_time = cluster.get_world().get_elapsed_time();
    ASSERT_OK(reader.run_attempt(
        [&](Operation& operation) { return operation.read_data(inode_id, kMiB, 1); }));
    EXPECT_LT(cluster.get_world().get_elapsed_time() - start_time, 50ms);
  }
}

TEST_F(OfficeCacheReads, ConcurrentReadersShareOneDownload) {
  std::vector<TestClient*> readers;
  for (int count = 0; count < 5; ++count) {
    ASSERT_OK(readers.emplace_back(&cluster.add_client({.site_index = 1}))->get_attributes("/d/a"));
  }
  std::vector<std::shared_ptr<std::optional<Result<std::string>>>> results;
  results.reserve(readers.size());
  for (TestClient* reader : readers) {
    results.push_back(reader->start_attempt(
        [&](Operation& operation) { return operation.read_data(inode_id, 4 * kMiB, kMiB); }));
  }
  cluster.run_for(1s);
  uint64_t downloaded_bytes = 0;
  for (size_t index = 0; index < readers.size(); ++index) {
    EXPECT_TRUE(results[index]->value() == content.substr(4 * kMiB, kMiB));
    downloaded_bytes += readers[index]->get_status().wan_received_bytes;
  }
  EXPECT_LT(downloaded_bytes, kMiB + (kMiB / 10));
}

// A restricted client of the second office has claimed the value of the file's first block.
class ClaimedOfficeValue : public OfficeCacheReads {
 protected:
  // `alter_reply` receives the claimant's first reply with data.
  void start_claimant(const std::function<void(proto::Message&)>& alter_reply) {
    ASSERT_OK(writer.set_attributes("/d/a", {.mode = 0666}));
    ASSERT_OK(claimant.get_attributes("/d/a"));
    ASSERT_OK(neighbor.get_attributes("/d/a"));
    cluster.get_network().set_message_filter([this, alter_reply](const auto&, const auto&,
                                                                 proto::Message& message) {
      const proto::ReadBlocksReply& reply = message.shard_reply().read_blocks();
      if (!reply.salts().empty() && !reply.blocks().empty() && !std::exchange(is_altered, true)) {
        alter_reply(message);
      }
      return true;
    });
    claimant.start_attempt(
        [this](Operation& operation) { return operation.read_data(inode_id, 0, 1); });
    ASSERT_TRUE(cluster.get_world().run_until([this] { return is_altered; }));
    start_time = cluster.get_world().get_elapsed_time();
  }

  void expect_undelayed_read() {
    ASSERT_OK(neighbor.run_attempt(
        [&](Operation& operation) { return operation.read_data(inode_id, 0, 1); }));
    EXPECT_LT(cluster.get_world().get_elapsed_time() - start_time,
              shared_cache::kClaimDuration / 2);
  }

  TestClient& claimant = add_restricted_client(/*site_index=*/1);
  TestClient& neighbor = add_restricted_client(/*site_index=*/1);
  bool is_altered = false;
  Duration start_time{};
};

TEST_F(ClaimedOfficeValue, IsReleasedAfterAReplyWithoutIt) {
  start_claimant([](proto::Message& reply) {
    reply.mutable_shard_reply()->mutable_read_blocks()->clear_salts();
  });
  expect_undelayed_read();
}

TEST_F(ClaimedOfficeValue, DoesNotDelayAnExclusiveHolder) {
  // The claimant's request stays unanswered.
  start_claimant([](proto::Message& reply) { reply.set_request_id(1'000'000); });
  ASSERT_OK(neighbor.write_file("/d/a", 1, "x"));
  expect_undelayed_read();
}

TEST_F(OfficeCacheReads, DeadPausedAndStalledEdgesAreMisses) {
  TestClient& reader = cluster.add_client();
  cluster.run_for(1s);
  cluster.get_edge(0, 0).crash_host(CrashKind::kPowerLoss);
  cluster.get_edge(0, 1).pause_host();
  cluster.get_edge(0, 2).stall_background_work(kCacheServiceId, 1h);
  const Duration start_time = cluster.get_world().get_elapsed_time();
  EXPECT_TRUE(reader.read_file("/d/a") == content);
  EXPECT_LT(cluster.get_world().get_elapsed_time() - start_time, 5s);
}

TEST_F(OfficeCacheReads, ABusyCacheDelaysNoSave) {
  for (uint32_t edge_index = 0; edge_index < 3; ++edge_index) {
    cluster.get_edge(0, edge_index).stall_background_work(kCacheServiceId, 1h);
  }
  ASSERT_OK(writer.create_file("/d/b", content));
  ASSERT_OK(writer.flush_mutations());
  cluster.run_for(200ms);
  ASSERT_OK(writer.create_file("/d/c", "saved"));
  const Duration start_time = cluster.get_world().get_elapsed_time();
  ASSERT_OK(writer.save_mutations());
  EXPECT_LT(cluster.get_world().get_elapsed_time() - start_time, 10ms);
}

TEST_F(OfficeCacheReads, AlteredValuesAreFetchedFromTheShard) {
  cluster.get_network().set_message_filter([](const auto&, const auto&, proto::Message& message) {
    for (int index = 0; index < message.cache_reply().lookups_size(); ++index) {
      proto::CacheLookup& lookup = *message.mutable_cache_reply()->mutable_lookups(index);
      if (!lookup.encoded_value().empty()) {
        ++lookup.mutable_encoded_value()->back();
      }
    }
    return true;
  });
  EXPECT_GT(measure_download_ratio(0), 1);
}

TEST_F(OfficeCacheReads, OnlyAReaderLearnsSaltsAndCacheKeys) {
  TestClient& user = add_restricted_client();
  EXPECT_EQ(read_first_block(user, proto::BLOCK_FORMAT_SALTED_DATA).salts_size(), 0);
  EXPECT_EQ(read_first_block(user, proto::BLOCK_FORMAT_CACHE_KEYS).blocks_size(), 0);

  ASSERT_OK(writer.set_attributes("/d/a", {.mode = 0644}));
  ASSERT_OK(user.read_file("/d/a"));
  const std::string salt =
      read_first_block(user, proto::BLOCK_FORMAT_SALTED_DATA).salts().at(0).salt();
  EXPECT_EQ(read_first_block(user, proto::BLOCK_FORMAT_CACHE_KEYS).blocks().at(0).cache_key(),
            compute_key(salt + content.substr(0, kBlockBytes)));

  // A former reader cannot address later content.
  ASSERT_OK(writer.write_file("/d/a", 0, "changed"));
  ASSERT_OK(user.read_file("/d/a"));
  EXPECT_NE(read_first_block(user, proto::BLOCK_FORMAT_SALTED_DATA).salts().at(0).salt(), salt);
}

TEST_F(OfficeCacheReads, EdgeRefusesMalformedRequestsAndRevokedClients) {
  TestClient& user = add_restricted_client();
  EXPECT_TRUE(send_lookup(user, compute_key("absent")));
  EXPECT_FALSE(send_lookup(user, "short"));
  proto::Message revocation;
  revocation.mutable_revocations()->add_credential_ids(77);
  ASSERT_OK(cluster.send_request(kRootShardId, revocation));
  cluster.run_for(1s);
  EXPECT_FALSE(send_lookup(user, compute_key("absent")));
}

}  // namespace
}  // namespace epochfs::client
