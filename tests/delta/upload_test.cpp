// Uploads of data that the office has uploaded before.
#include <filesystem>
#include <functional>
#include <set>

#include "base/compression.h"
#include "client/client_fixture.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

constexpr uint64_t kFileBytes = 3 * kMiB;

proto::Credential make_credential(uint64_t credential_id, bool may_act_as_root) {
  proto::Credential credential;
  credential.set_credential_id(credential_id);
  credential.set_role(proto::ROLE_CLIENT);
  credential.set_may_act_as_root(may_act_as_root);
  credential.add_user_ids(0);
  credential.add_group_ids(0);
  return credential;
}

class Upload : public testing::Test {
 protected:
  Upload() {
    cluster_.get_network().set_message_filter(
        [this](const SimulatedProcess&, const SimulatedProcess&, proto::Message& message) {
          if (message.has_commit_request()) {
            on_commit_request_(*message.mutable_commit_request());
            const std::string bytes = message.SerializeAsString();
            link_bytes_ += compress_data(bytes, 1).value_or(bytes).size();
          }
          cache_keys_.insert(message.cache_request().keys().begin(),
                             message.cache_request().keys().end());
          return true;
        });
    cluster_.run_for(3s);
  }

  TestClient& add_mount(TestClientOptions options = {}) {
    const std::string directory = fmt::format("/{}", directories_.size());
    TestClient& writer = add_writer(cluster_, directory, std::move(options));
    directories_[&writer] = directory;
    return writer;
  }

  // Returns the path of the new file.
  std::string write_file(TestClient& writer, std::string_view content) {
    std::string path = fmt::format("{}/{}", directories_.at(&writer), ++file_count_);
    EXPECT_THAT(writer.create_file(path), Succeeds());
    for (uint64_t offset = 0; offset < content.size(); offset += kMiB) {
      EXPECT_THAT(writer.write_file(path, offset, content.substr(offset, kMiB)), Succeeds());
    }
    return path;
  }

  // Returns the compressed size of the batches.
  uint64_t upload_file(TestClient& writer, const std::string& content) {
    link_bytes_ = 0;
    const std::string path = write_file(writer, content);
    EXPECT_THAT(writer.flush_mutations(), Succeeds());
    EXPECT_TRUE(cluster_.add_client({.site_index = 1}).read_file(path) == content);
    return link_bytes_;
  }

  void stall_office_cache() {
    for (uint32_t index = 0; index < cluster_.get_edge_count(); ++index) {
      cluster_.get_edge(0, index).stall_background_work(shared_cache::kCacheServiceId, 1h);
    }
  }

  const std::string content_ = make_content(kFileBytes);
  std::function<void(proto::CommitRequest&)> on_commit_request_ = [](proto::CommitRequest&) {};
  uint64_t link_bytes_ = 0;
  std::set<std::string> cache_keys_;
  std::map<TestClient*, std::string> directories_;
  int file_count_ = 0;
  SimulatedCluster cluster_{
      {.site_count = 2, .office_cache_bytes = kGiB, .delta_cache_bytes = kGiB}};
};

TEST_F(Upload, EqualAndSimilarFilesCostLittleOnAnotherMountAndShard) {
  EXPECT_GT(upload_file(add_mount({.client = {.home_shard_id = 0}}), content_), kFileBytes);
  TestClient& writer =
      add_mount({.client = {.home_shard_id = 1}, .credential = make_credential(100, true)});
  EXPECT_LT(upload_file(writer, content_), 2 * kKiB);
  EXPECT_EQ(writer.get_status().wan_omitted_bytes, kFileBytes);
  EXPECT_LT(upload_file(writer, content_.substr(300'001) + "suffix"), 2 * kKiB);
  EXPECT_EQ(writer.get_status().decoding_error_count, 0);
}

TEST_F(Upload, AnEmptyCacheOfTheServersIsFilledAgain) {
  TestClient& writer = add_mount();
  upload_file(writer, content_);
  cluster_.crash_all_servers();
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
    std::filesystem::remove_all(cluster_.get_cache_path(cluster_.get_server(id).get_address()));
  }
  cluster_.restart_all_servers();
  cluster_.run_for(10s);
  EXPECT_LT(upload_file(writer, content_), kFileBytes + (8 * kKiB));
  EXPECT_GT(writer.get_status().decoding_error_count, 0);
  EXPECT_LT(upload_file(writer, content_), 2 * kKiB);
}

TEST_F(Upload, AWrongBaseIsDetected) {
  TestClient& writer = add_mount();
  upload_file(writer, content_);
  std::optional<uint64_t> first_id;
  on_commit_request_ = [&](proto::CommitRequest& request) {
    for (int index = 0; index < request.encoded_batch().chunks_size(); ++index) {
      for (auto& id : *request.mutable_encoded_batch()->mutable_chunks(index)->mutable_base_ids()) {
        first_id = id = first_id.value_or(id);
      }
    }
  };
  upload_file(writer, content_);
  EXPECT_GT(writer.get_status().decoding_error_count, 0);
}

TEST_F(Upload, AMalformedEncodingEndsWithAPlainBatch) {
  TestClient& writer = add_mount();
  upload_file(writer, content_);
  for (const int added_count : {1, 10'000}) {
    on_commit_request_ = [added_count](proto::CommitRequest& request) {
      for (int count = 0; request.has_encoded_batch() && count < added_count; ++count) {
        request.mutable_encoded_batch()->add_chunks();
      }
    };
    EXPECT_GT(upload_file(writer, content_), 2 * kFileBytes);
  }
}

TEST_F(Upload, ARestrictedCredentialHasOnlyItsOwnBases) {
  upload_file(add_mount(), content_);
  for (const uint64_t credential_id : {100, 101}) {
    TestClient& writer = add_mount({.credential = make_credential(credential_id, false)});
    EXPECT_GT(upload_file(writer, content_), kFileBytes);
    EXPECT_EQ(writer.get_status().wan_omitted_bytes, 0);
    EXPECT_LT(upload_file(writer, content_), 2 * kKiB);
  }
}

TEST_F(Upload, TheDigestOfAnotherDomainRestoresNothing) {
  const std::string secret = content_.substr(0, 64 * kKiB);
  TestClient& owner = add_mount();
  upload_file(owner, secret);
  proto::EncodedBatch copied;
  on_commit_request_ = [&](proto::CommitRequest& request) {
    if (request.has_encoded_batch()) {
      copied = copied.chunks().empty() ? request.encoded_batch() : copied;
      copied.set_change_set(request.encoded_batch().change_set());
      *request.mutable_encoded_batch() = copied;
    }
  };
  EXPECT_LT(upload_file(owner, secret), kKiB);
  TestClient& user = add_mount({.credential = make_credential(100, false)});
  upload_file(user, std::string(secret.size(), 'x'));
  EXPECT_EQ(user.get_status().decoding_error_count, 1);
}

TEST_F(Upload, ARevocationReplacesTheKeysInTheOfficeCache) {
  TestClient& writer = add_mount();
  upload_file(writer, content_);
  proto::Message request;
  request.mutable_revocations()->add_credential_ids(100);
  ASSERT_OK(cluster_.send_request(kRootShardId, request));
  cluster_.run_for(5s);
  const std::set<std::string> earlier_keys = std::exchange(cache_keys_, {});
  EXPECT_GT(upload_file(writer, content_), kFileBytes);
  ASSERT_FALSE(cache_keys_.empty());
  for (const std::string& key : cache_keys_) {
    EXPECT_FALSE(earlier_keys.contains(key));
  }
}

TEST_F(Upload, AStalledOfficeCacheDelaysNoRecall) {
  TestClient& writer = add_mount();
  TestClient& reader = add_mount({.site_index = 1});
  upload_file(writer, content_);
  cluster_.run_for(5s);
  stall_office_cache();
  const std::string path = write_file(writer, content_);
  writer.start_attempt([](Operation& operation) { return operation.flush_mutations(); });
  cluster_.run_for(200ms);
  ASSERT_NE(writer.get_status().backlog_epoch_count, 0);
  reader.set_timeout(600ms);
  ASSERT_OK(reader.get_attributes(path));
}

TEST_F(Upload, AFlushSucceedsWhileTheCachesStall) {
  TestClient& writer = add_mount();
  upload_file(writer, content_);
  cluster_.run_for(5s);
  writer.set_timeout(3s);
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
    cluster_.get_server(id).stall_background_work(shared_cache::kCacheServiceId, 1h);
  }
  EXPECT_GT(upload_file(writer, content_), kFileBytes);
  cluster_.run_for(5s);
  stall_office_cache();
  EXPECT_GT(upload_file(writer, content_), kFileBytes);
}

}  // namespace
}  // namespace epochfs::client
