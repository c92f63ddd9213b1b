// One thread removes a link of a file while another thread of the mount reads its attributes
// or writes to it.

#include <fcntl.h>
#include <gmock/gmock.h>

#include <chrono>
#include <functional>
#include <string>
#include <tuple>

#include "client/client_fixture.h"
#include "kernel_model/linux/attributes.h"
#include "kernel_model/linux/dentry_cache.h"
#include "kernel_model/linux/file_calls.h"
#include "kernel_model/linux/path_calls.h"
#include "kernel_model/simulated_mount.h"

namespace epochfs::kernel_model {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSchedulingDelay = 40ms;
constexpr int kRoundCount = 80;  // Each starts the reader half a kSchedulingDelay later.

// The parameters are the kernel version, and whether a rename removes the link instead of an
// unlink.
class LinkCountRace : public testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  void TearDown() override {
    ASSERT_TRUE(cluster_.get_world().run_until(
        [&] {
          mount_.drop_dentries();
          return !machine_.scheduler.has_threads() && !machine_.connection.has_requests();
        },
        60s));
  }

  void start_thread(const std::function<void()>& body) {
    ++thread_count_;
    machine_.scheduler.start_thread("program", [body, this] {
      body();
      --thread_count_;
    });
  }

  void join_threads() {
    ASSERT_TRUE(cluster_.get_world().run_until([&] { return thread_count_ == 0; }, 60s));
  }

  Result<void> remove_link(const std::string& link_path, const std::string& replacement_path) {
    return std::get<bool>(GetParam()) ? rename_entry(machine_, replacement_path, link_path, 0)
                                      : remove_entry(machine_, link_path, /*is_directory=*/false);
  }

  // Runs `read_attributes` during a preempted removal of the second link of d/file. The first link
  // always exists, so each link(2) must succeed.
  void check_link_after_removal(const std::function<void()>& read_attributes) {
    ASSERT_OK(remote_.create_directory("/d/other"));
    ASSERT_OK(remote_.create_file("/d/file"));
    ASSERT_OK(remote_.link_file("/d/file", "/d/other/link0"));
    for (int round = 0; round < kRoundCount && !HasFailure(); ++round) {
      const std::string link_path = fmt::format("d/other/link{}", round);
      const std::string replacement_path = link_path + ".tmp";
      ASSERT_OK(remote_.create_file('/' + replacement_path));
      start_thread([&] {
        machine_.scheduler.get_current_thread().scheduling_delay = kSchedulingDelay;
        ASSERT_OK(remove_link(link_path, replacement_path));
      });
      start_thread([&] {
        machine_.scheduler.sleep_for(kSchedulingDelay * round / 2);
        read_attributes();
      });
      join_threads();
      start_thread([&] {
        ASSERT_OK(link_file(machine_, "d/file", fmt::format("d/other/link{}", round + 1)));
      });
      join_threads();
    }
  }

  SimulatedCluster cluster_{{.wan_link = {.latency = 100us}}};  // Far below kSchedulingDelay.
  TestClient& remote_ = add_writer(cluster_, "/d");
  History history_;
  SimulatedMount mount_{cluster_,
                        0,
                        {.kernel_version = std::get<int>(GetParam()), .reclaim_interval = 10s},
                        history_};
  Machine& machine_ = mount_.get_machine();
  int thread_count_ = 0;
};

TEST_P(LinkCountRace, LinkSucceedsAfterALookupDuringARemoval) {
  check_link_after_removal([&] { ASSERT_OK(walk_path(machine_, "d/file", /*is_forced=*/true)); });
}

TEST_P(LinkCountRace, LinkSucceedsAfterAGetattrDuringARemoval) {
  check_link_after_removal([&] {
    const DentryPointer dentry = walk_path(machine_, "d/file", /*is_forced=*/false).value();
    dentry->inode->invalid_mask |= kAllFields;
    ASSERT_OK(update_attributes(*dentry->inode, kAllFields));
  });
}

TEST_P(LinkCountRace, LinkSucceedsAfterAListingDuringARemoval) {
  int directory_count = 0;
  check_link_after_removal([&] {
    // The new entry invalidates the cached listing.
    ASSERT_OK(make_directory(machine_, fmt::format("d/new{}", directory_count++)));
    ASSERT_OK(list_directory(machine_, "d"));
  });
}

// Bug 711. The kernel ignores all attributes during an extending write, and one appender starts its
// write as soon as the other has finished.
TEST_P(LinkCountRace, ARemovalOfARemoteLinkBesideAppendsLeavesTheOtherLinkCounted) {
  ASSERT_OK(remote_.create_file("/d/file"));
  ASSERT_OK(remote_.create_file("/d/replacement"));
  bool is_removed = false;
  int write_count = 0;
  InodePointer inode;
  for (int index = 0; index < 2; ++index) {
    start_thread([&] {
      const File file = open_file(machine_, "d/file", O_RDWR).value();
      inode = find_inode(machine_, file.get_inode().id);
      machine_.scheduler.get_current_thread().scheduling_delay = kSchedulingDelay;
      while (!is_removed) {
        ASSERT_OK(write_file(file, write_count++, "w"));
      }
    });
  }
  ASSERT_TRUE(cluster_.get_world().run_until([&] { return write_count > 4; }, 60s));
  ASSERT_OK(remote_.link_file("/d/file", "/d/link"));
  start_thread([&] {
    EXPECT_THAT(remove_link("d/link", "d/replacement"), Succeeds());
    EXPECT_EQ(std::exchange(inode, nullptr)->attributes.st_nlink, 1);
    is_removed = true;
  });
  join_threads();
}

INSTANTIATE_TEST_SUITE_P(Removals, LinkCountRace,
                         testing::Combine(testing::Values(kOldestVersion, kPruneVersion),
                                          testing::Bool()));

}  // namespace
}  // namespace epochfs::kernel_model
