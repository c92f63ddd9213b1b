// One client lists a directory in which another one is creating files.

#include <algorithm>
#include <string>
#include <vector>

#include "client/client_fixture.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

using testing::UnorderedElementsAreArray;

constexpr Duration kRoundTrip = 40ms;

// Reads a directory with one operation for each part, as a mount does.
struct Listing {
  Result<void> read_entries(size_t entry_limit) {
    return client.run_attempt([&](Operation& operation) -> Result<void> {
      operation.set_status_lease_optional(true);
      RETURN_IF_ERROR(operation.list_entries(directory_id, position, [&](const EntryView& entry) {
        names.emplace_back(entry.name);
        position = entry.position + 1;
        return --entry_limit != 0;
      }));
      is_snapshot = operation.has_listed_snapshot();
      return {};
    });
  }

  std::vector<std::string> read_to_end() {
    for (uint64_t previous = 0; std::exchange(previous, position) != position;) {
      EXPECT_THAT(read_entries(30), Succeeds());
      if (active_writer != nullptr) {
        EXPECT_THAT(active_writer->create_file("/d/temporary"), Succeeds());
        EXPECT_THAT(active_writer->unlink_file("/d/temporary"), Succeeds());
      }
    }
    return names;
  }

  TestClient& client;
  InodeId directory_id = 0;
  uint64_t position = kFirstEntryPosition;
  std::vector<std::string> names;
  bool is_snapshot = false;
  TestClient* active_writer = nullptr;  // Changes the directory after each part.
};

class ListingBesideWriter : public testing::Test {
 protected:
  void create_files(int file_count) {
    for (int index = 0; index < file_count; ++index) {
      names.push_back(std::to_string(names.size()));
      ASSERT_OK(writer.create_file("/d/" + names.back(), "x"));
    }
  }

  // Like opendir, it reads the status first. The writer is active before and after that.
  Listing open_directory(TestClient& client) {
    create_files(1);
    EXPECT_THAT(client.run_attempt([&](Operation& operation) {
      operation.set_status_lease_optional(true);
      return operation.get_attributes(directory_id).map([](const InodeView&) {});
    }),
                Succeeds());
    create_files(1);
    return {.client = client, .directory_id = directory_id, .active_writer = &writer};
  }

  TestClient& add_reader(TestClientOptions options = {}) {
    TestClient& client = cluster.add_client(std::move(options));
    EXPECT_THAT(client.run_attempt(
                    [&](Operation& operation) { return operation.get_access(directory_id); }),
                Succeeds());
    return client;
  }

  TestClient& add_restricted_reader() {
    proto::Credential credential;
    credential.set_role(proto::ROLE_CLIENT);
    credential.add_user_ids(100);
    return add_reader({.credential = credential});
  }

  void read_sizes(TestClient& client, const std::vector<std::string>& listed_names) {
    for (const std::string& name : listed_names) {
      const auto read_size = [&](Operation& operation) {
        return operation.look_up_entry(directory_id, name).map(&InodeView::get_size_bytes);
      };
      ASSERT_EQ(client.run_attempt(read_size), 1);
      create_files(1);
    }
  }

  void expect_bulk_leases(TestClient& client) {
    create_files(1000);
    Listing listing = open_directory(client);
    const uint64_t request_count = writer.get_status().lease_request_count;
    listing.read_to_end();
    const Duration start_time = cluster.get_world().get_elapsed_time();
    read_sizes(client, listing.names);
    EXPECT_EQ(listing.names.size(), 1002);
    EXPECT_LT(cluster.get_world().get_elapsed_time() - start_time, 6 * kRoundTrip);
    EXPECT_EQ(writer.get_status().lease_request_count, request_count);
  }

  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  InodeId directory_id = writer.get_attributes("/d")->inode_id;
  TestClient& reader = add_reader();
  std::vector<std::string> names;
};

TEST_F(ListingBesideWriter, SeesEachNameWhileTheWriterKeepsItsLeases) {
  create_files(1);
  const uint64_t request_count = writer.get_status().lease_request_count;
  for (int round = 0; round < 5; ++round) {
    create_files(20);
    Listing listing = open_directory(reader);
    EXPECT_THAT(listing.read_to_end(), UnorderedElementsAreArray(names));
    EXPECT_TRUE(listing.is_snapshot);
  }
  EXPECT_EQ(writer.get_status().lease_request_count, request_count);
}

TEST_F(ListingBesideWriter, LeasesTheListedFilesInBulk) { expect_bulk_leases(reader); }

TEST_F(ListingBesideWriter, LeasesTheListedFilesInBulkForARestrictedCredential) {
  expect_bulk_leases(add_restricted_reader());
}

TEST_F(ListingBesideWriter, LeasesTheListedFilesInBulkAfterTheWriterHasRecalledTheListing) {
  create_files(1000);
  const std::vector<std::string> listed_names = reader.list_directory("/d").value();
  open_directory(reader);
  const Duration start_time = cluster.get_world().get_elapsed_time();
  read_sizes(reader, listed_names);
  EXPECT_LT(cluster.get_world().get_elapsed_time() - start_time, 6 * kRoundTrip);
}

TEST_F(ListingBesideWriter, NeedsNoStatusReadAfterARecallByTheWriter) {
  create_files(1);
  ASSERT_OK(reader.list_directory("/d"));
  create_files(1);
  const uint64_t request_count = reader.get_status().lease_request_count;
  ASSERT_OK(reader.run_attempt([&](Operation& operation) {
    operation.set_status_lease_optional(true);
    return operation.get_access_attributes(directory_id).map([](const InodeView&) {});
  }));
  Listing listing{reader, directory_id};
  EXPECT_THAT(listing.read_to_end(), UnorderedElementsAreArray(names));
  EXPECT_TRUE(listing.is_snapshot);
  EXPECT_EQ(reader.get_status().lease_request_count, request_count + 2);  // The last part is empty.
}

TEST_F(ListingBesideWriter, SeesChangesToPrefetchedFiles) {
  create_files(10);
  open_directory(reader).read_to_end();
  ASSERT_OK(reader.get_attributes("/d/0"));
  ASSERT_OK(writer.unlink_file("/d/1"));
  ASSERT_OK(writer.write_file("/d/2", 1, "y"));
  EXPECT_THAT(reader.get_attributes("/d/1"), FailsWith(std::errc::no_such_file_or_directory));
  EXPECT_EQ(reader.read_file("/d/2"), "xy");
}

TEST_F(ListingBesideWriter, ReadsADirectoryAboveItsMemoryLimitInParts) {
  create_files(3000);
  Listing listing = open_directory(add_reader({.client = {.memory_limit_bytes = kMiB}}));
  std::vector<std::string> listed_names = listing.read_to_end();
  std::ranges::sort(listed_names);
  std::ranges::sort(names);
  EXPECT_EQ(listed_names, names);
  EXPECT_TRUE(listing.is_snapshot);
}

TEST_F(ListingBesideWriter, ALeasedListingDoesNotContinueFromAnEarlierSnapshot) {
  open_directory(reader).read_to_end();
  create_files(20);
  cluster.run_for(3s);
  Listing listing{reader, directory_id};
  ASSERT_OK(listing.read_entries(1));
  EXPECT_FALSE(listing.is_snapshot);

  ASSERT_OK(writer.create_file("/d/temporary"));
  ASSERT_OK(writer.unlink_file("/d/temporary"));
  EXPECT_THAT(listing.read_to_end(), UnorderedElementsAreArray(names));
}

TEST_F(ListingBesideWriter, ALaterPositionShowsNoRemovedName) {
  create_files(50);
  ASSERT_EQ(open_directory(reader).read_to_end().size(), 52);
  for (const std::string& name : names) {
    ASSERT_OK(writer.unlink_file("/d/" + name));
  }
  ASSERT_OK(writer.create_file("/d/new"));
  Listing listing{reader, directory_id, kFirstEntryPosition + 1};
  EXPECT_THAT(listing.read_to_end(), testing::ElementsAre("new"));
}

TEST_F(ListingBesideWriter, HidesNamesThatFollowARestrictionOfTheMode) {
  Listing listing = open_directory(add_restricted_reader());
  ASSERT_OK(writer.set_attributes("/d", {.mode = 0711}));
  create_files(1);
  EXPECT_THAT(listing.read_entries(30), FailsWith(std::errc::permission_denied));
}

TEST_F(ListingBesideWriter, SeesTheSavedNamesOfACrashedWriter) {
  Listing listing = open_directory(reader);
  ASSERT_OK(writer.save_mutations());
  writer.crash_client();
  listing.active_writer = nullptr;
  EXPECT_THAT(listing.read_to_end(), UnorderedElementsAreArray(names));
}

TEST_F(ListingBesideWriter, AcquiresTheLeaseIfTheShardSendsNoSnapshot) {
  cluster.get_network().set_message_filter(
      [](const SimulatedProcess&, const SimulatedProcess&, proto::Message& message) {
        if (message.shard_request().acquire().has_listing_read()) {
          message.mutable_shard_request()->mutable_acquire()->clear_listing_read();
        }
        return true;
      });
  Listing listing = open_directory(reader);
  EXPECT_THAT(listing.read_to_end(), UnorderedElementsAreArray(names));
  EXPECT_FALSE(listing.is_snapshot);
}

TEST_F(ListingBesideWriter, OneOperationCanReadSeveralParts) {
  create_files(2000);
  TestClient& client = cluster.add_client({.client = {.memory_limit_bytes = 512 * kKiB}});
  ASSERT_OK(client.get_attributes("/d"));
  Listing listing = open_directory(client);
  ASSERT_OK(listing.read_entries(1));
  ASSERT_TRUE(listing.is_snapshot);
  create_files(1);
  EXPECT_EQ(client.run_attempt([&](Operation& operation) -> Result<size_t> {
    operation.set_status_lease_optional(true);
    size_t entry_count = 0;
    for (uint64_t position = kFirstEntryPosition, previous = 0;
         std::exchange(previous, position) != position;) {
      RETURN_IF_ERROR(operation.list_entries(directory_id, position, [&](const EntryView& entry) {
        ++entry_count;
        position = entry.position + 1;
        return true;
      }));
    }
    return entry_count;
  }),
            names.size());
}

}  // namespace
}  // namespace epochfs::client
