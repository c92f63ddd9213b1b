#include "mount/state_directory.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/file.h>

#include <array>
#include <chrono>
#include <future>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "base/whole_file.h"
#include "net/revocation_registry.h"
#include "support/temporary_directory.h"

namespace epochfs::mount {
namespace {

class StateDirectoryTest : public testing::Test {
 protected:
  Result<StateDirectory> open_directory(const char* mount_path = "/mnt") {
    return StateDirectory::open_path(path, mount_path, {});
  }

  TemporaryDirectory temporary;
  std::filesystem::path path = temporary.get_path() / "state";
};

TEST_F(StateDirectoryTest, RemembersTheSessionPrivately) {
  EXPECT_EQ(open_directory()->read_session_id(), 0);
  ASSERT_TRUE(open_directory()->write_session_id(make_id(3, 9)));
  EXPECT_EQ(open_directory()->read_session_id(), make_id(3, 9));
  EXPECT_EQ(status(path).permissions(), std::filesystem::perms::owner_all);
}

TEST_F(StateDirectoryTest, AdmitsOneMount) {
  const Result<StateDirectory> first = open_directory();
  EXPECT_EQ(open_directory().error().code, std::errc::device_or_resource_busy);
}

TEST_F(StateDirectoryTest, RefusesAPathWithinTheMountPoint) {
  std::filesystem::create_directories(path / "mnt");
  std::filesystem::create_directory_symlink("mnt", path / "link");
  for (const char* name : {"mnt", "mnt/", "mnt/state", "link/state"}) {
    const Result<StateDirectory> state = StateDirectory::open_path(path / name, path / "mnt", {});
    ASSERT_FALSE(state) << name;
    EXPECT_EQ(state.error().code, std::errc::invalid_argument) << name;
  }
  EXPECT_TRUE(is_empty(path / "mnt"));
  EXPECT_EQ(StateDirectory::open_path(path / "mnt/../mnt-state", path / "mnt", {})->get_path(),
            path / "mnt-state");
}

TEST_F(StateDirectoryTest, RefusesAnotherMountPoint) {
  const Result<StateDirectory> first = open_directory();
  first->record_mount_path("/mnt");
  EXPECT_EQ(open_directory("/other").error().code, std::errc::device_or_resource_busy);
}

TEST_F(StateDirectoryTest, SharesOnlyRevocationsWithLaterMountsOfItsMountPoint) {
  const Result<StateDirectory> first = open_directory();
  first->record_mount_path("/mnt");
  ASSERT_TRUE(first->write_session_id(make_id(3, 9)));
  ASSERT_TRUE(replace_file(first->get_revocation_path(), "list"));
  const Result<StateDirectory> second = open_directory();
  EXPECT_EQ(second->get_path(), path / "remount-1");
  EXPECT_EQ(second->read_session_id(), 0);
  EXPECT_EQ(read_whole_file(second->get_revocation_path()), "list");
  ASSERT_TRUE(replace_file(second->get_revocation_path(), "longer list"));
  EXPECT_EQ(read_whole_file(first->get_revocation_path()), "longer list");
  EXPECT_EQ(open_directory().error().code, std::errc::device_or_resource_busy);  // It is mounting.
  second->record_mount_path("/mnt");
  std::filesystem::remove(path / "mount-path");  // As with a daemon of release 0.4.0.
  EXPECT_EQ(open_directory()->get_path(), path / "remount-2");
}

TEST_F(StateDirectoryTest, KeepsTheRevocationsOfConcurrentDaemons) {
  constexpr int kDaemonCount = 4;
  constexpr int kIdCount = 3;
  const std::filesystem::path file_path = open_directory()->get_revocation_path();
  std::array<net::RevocationRegistry, kDaemonCount> registries;
  for (net::RevocationRegistry& registry : registries) {
    ASSERT_TRUE(registry.use_file(file_path));
  }
  std::vector<std::jthread> threads;
  threads.reserve(kDaemonCount);
  for (int index = 0; index < kDaemonCount; ++index) {
    threads.emplace_back([&registry = registries.at(index), first_id = 1 + (index * kIdCount)] {
      for (int credential_id = first_id; credential_id < first_id + kIdCount; ++credential_id) {
        proto::CredentialRevocations revocations;
        revocations.add_credential_ids(credential_id);
        registry.add_revocations(revocations);
        EXPECT_TRUE(registry.store_revocations());
      }
    });
  }
  threads.clear();
  net::RevocationRegistry restarted;
  ASSERT_TRUE(restarted.use_file(file_path));
  EXPECT_EQ(restarted.list_revocations().credential_ids_size(), kDaemonCount * kIdCount);
}

TEST_F(StateDirectoryTest, AReaderOfTheRevocationsCannotBlockTheirWriter) {
  const std::filesystem::path file_path = open_directory()->get_revocation_path();
  net::RevocationRegistry registry;
  ASSERT_TRUE(registry.use_file(file_path));
  const auto store_revocation = [&](uint64_t credential_id) {
    proto::CredentialRevocations revocations;
    revocations.add_credential_ids(credential_id);
    registry.add_revocations(revocations);
    return registry.store_revocations().has_value();
  };
  ASSERT_TRUE(store_revocation(1));
  std::future<bool> is_stored;  // Its destructor waits, and so must follow that of `reader`.
  const FileDescriptor reader(open(file_path.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(flock(reader.get(), LOCK_EX), 0);
  is_stored = std::async(std::launch::async, store_revocation, 2);
  ASSERT_EQ(is_stored.wait_for(std::chrono::seconds(60)), std::future_status::ready);
  EXPECT_TRUE(is_stored.get());
}

TEST_F(StateDirectoryTest, RemovesTheCachesOfEndedRemounts) {
  const Result<StateDirectory> running = StateDirectory::open_path(path / "remount-1", "/mnt", {});
  create_directories(running->get_disk_cache_path());
  create_directories(path / "remount-2/disk-cache");
  ASSERT_TRUE(open_directory());
  EXPECT_TRUE(exists(running->get_disk_cache_path()));
  EXPECT_FALSE(exists(path / "remount-2/disk-cache"));
}

TEST_F(StateDirectoryTest, ReportsTheSessionOfAKilledRemountOnce) {
  ASSERT_TRUE(StateDirectory::open_path(path / "remount-1", "/mnt", {})->write_session_id(9));
  EXPECT_EQ(open_directory()->read_session_id(), 9);
  ASSERT_TRUE(open_directory()->write_session_id(0));
  EXPECT_EQ(open_directory()->read_session_id(), 0);
}

TEST_F(StateDirectoryTest, RefusesDamageAndUnknownVersions) {
  const Result<StateDirectory> state = open_directory();
  ASSERT_TRUE(replace_file(path / "session", "epochfs-session 1 9 0000000000000000\n"));
  EXPECT_EQ(state->read_session_id().error().code, std::errc::bad_message);
  ASSERT_TRUE(replace_file(path / "session", "epochfs-session 2 9 0000000000000000\n"));
  EXPECT_EQ(state->read_session_id().error().code, std::errc::not_supported);
}

}  // namespace
}  // namespace epochfs::mount
