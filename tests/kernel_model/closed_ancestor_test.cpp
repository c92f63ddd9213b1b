// The owner closes d/public, and then loosens d/public/keys/key. The walk of another user races
// with that, and must not use the loosened mode.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <string>

#include "client/client_fixture.h"
#include "kernel_model/linux/attributes.h"
#include "kernel_model/linux/dentry_cache.h"
#include "kernel_model/linux/path_calls.h"
#include "kernel_model/simulated_mount.h"
#include "model/posix_acl.h"

namespace epochfs::kernel_model {
namespace {

using namespace std::chrono_literals;

constexpr uid_t kOtherUserId = 1000;
constexpr std::string_view kKeyPath = "d/public/keys/key";
constexpr Duration kSchedulingDelay = 40ms;

// The parameter is the kernel version.
class ClosedAncestor : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    for (const char* path : {"/d/public", "/d/public/keys", "/d/private"}) {
      ASSERT_OK(remote_.create_directory(path));
      ASSERT_OK(remote_.set_attributes(path, {.mode = 0755}));
    }
    ASSERT_OK(remote_.set_attributes("/d/private", {.mode = 0700}));
    ASSERT_OK(remote_.create_file("/d/public/keys/key"));
    ASSERT_OK(remote_.set_attributes("/d/public/keys/key", {.mode = 0600}));
    run_thread(0, [&] {
      ASSERT_OK(change_mode(machine_, "d/public", 0755));  // Takes its exclusive lease.
      ASSERT_OK(stat_path(machine_, "d/private"));
      ASSERT_OK(stat_path(machine_, kKeyPath));
      key_ = walk_path(machine_, kKeyPath, /*is_forced=*/false).value();
    });
  }

  void TearDown() override {
    run_thread(0, [&] { key_ = nullptr; });
    ASSERT_TRUE(cluster_.get_world().run_until(
        [&] {
          mount_.drop_dentries();
          return !machine_.scheduler.has_threads() && !machine_.connection.has_requests();
        },
        60s));
  }

  void start_thread(uid_t user_id, const Task& body) {
    ++thread_count_;
    Thread& thread = machine_.scheduler.start_thread("program", [body, this] {
      body();
      --thread_count_;
    });
    thread.user_id = user_id;
    thread.system_call =
        fmt::format("{} 1 0 0 0 0 0", user_id == 0 ? SYS_fchmodat : SYS_newfstatat);
  }

  void join_threads() {
    ASSERT_TRUE(cluster_.get_world().run_until([&] { return thread_count_ == 0; }, 60s));
  }

  void run_thread(uid_t user_id, const Task& body) {
    start_thread(user_id, body);
    join_threads();
  }

  // The current thread is preempted while `body` runs in a thread of the owner.
  void run_owner_thread(const Task& body) {
    bool is_done = false;
    start_thread(0, [&] {
      body();
      is_done = true;
    });
    machine_.scheduler.wait_until("owner", [&] { return is_done; });
  }

  void change_mode_as_owner(std::string_view path, mode_t mode) {
    run_owner_thread([&] { ASSERT_OK(change_mode(machine_, path, mode)); });
  }

  void forget_one_lookup(Inode& inode) {
    ASSERT_GT(inode.lookup_count--, 1);
    send_forget(machine_, inode.id, 1);
    machine_.scheduler.sleep_for(kSchedulingDelay);
  }

  Result<void> request_attribute(const std::string& name, const Inode& inode) {
    return machine_.connection
        .send_request("GETXATTR",
                      [name, id = inode.id](const auto& operations, fuse_req_t request) {
                        operations.getxattr(request, id, name.c_str(), 0);
                      })
        .map([](const FuseReply&) {});
  }

  // The reader's first call starts beneath the ancestor, while the owner's thread has yet to apply
  // the reply to `close_ancestor`. Returns the result of its next call, which passes the ancestor.
  Result<struct stat> stat_during_local_change(const Task& close_ancestor) {
    bool is_loosened = false;
    start_thread(0, [&] {
      machine_.scheduler.get_current_thread().scheduling_delay = kSchedulingDelay;
      close_ancestor();
      ASSERT_OK(set_attributes(*key_->inode, {.st_mode = 0644}, FUSE_SET_ATTR_MODE));
      is_loosened = true;
    });
    Result<struct stat> result;
    run_thread(kOtherUserId, [&] {
      const fuse::RecalledAncestors& recalled =
          mount_.get_coherence().get_inodes().get_recalled_ancestors();
      while (recalled.list_former_states(get_ancestor().inode->id).empty()) {
        machine_.scheduler.sleep_for(1ms);
      }
      machine_.scheduler.sleep_for(kSchedulingDelay / 4);
      ASSERT_OK(retry_if_stale([&](bool) { return fetch_attributes(*key_->inode); }));
      result = retry_if_stale([&](bool is_forced) -> Result<struct stat> {
        ASSIGN_OR_RETURN(const DentryPointer dentry, walk_path(machine_, kKeyPath, is_forced));
        machine_.scheduler.wait_until("preemption", [&] { return is_loosened; });
        return update_attributes(*dentry->inode, kAllFields);
      });
    });
    return result;
  }

  [[nodiscard]] Dentry& get_ancestor() const { return *key_->parent->parent; }

  SimulatedCluster cluster_{{.wan_link = {.latency = 100us}}};  // Far below kSchedulingDelay.
  TestClient& remote_ = add_writer(cluster_, "/d");
  History history_;
  SimulatedMount mount_{
      cluster_, 0, {.kernel_version = GetParam(), .reclaim_interval = 10s}, history_};
  Machine& machine_ = mount_.get_machine();
  DentryPointer key_;
  int thread_count_ = 0;
};

// Bug 3626.
TEST_P(ClosedAncestor, ACheckBeforeTheKernelAppliesAChmodCoversNoLaterWalk) {
  EXPECT_THAT(stat_during_local_change([&] { ASSERT_OK(change_mode(machine_, "d/public", 0700)); }),
              FailsWith(std::errc::permission_denied));
}

TEST_P(ClosedAncestor, ACheckBeforeTheKernelAppliesARenameCoversNoLaterWalk) {
  EXPECT_THAT(stat_during_local_change(
                  [&] { ASSERT_OK(rename_entry(machine_, "d/public", "d/private/public", 0)); }),
              FailsWith(std::errc::no_such_file_or_directory));
}

// Bug 3626. fuse_change_attributes_common clears the invalid mask before it stores the timeout and
// the mode. The reader passes the ancestor while another thread is between those steps.
TEST_P(ClosedAncestor, AnIgnoredLookupReplyIsNoCheck) {
  ASSERT_OK(remote_.set_attributes("/d/public", {.mode = 0700}));
  ASSERT_OK(remote_.set_attributes("/d/public/keys/key", {.mode = 0644}));
  run_thread(kOtherUserId, [&] {
    Dentry& ancestor = get_ancestor();
    const auto stat_key = [&](bool is_forced) -> Result<struct stat> {
      if (is_forced) {
        return stat_path(machine_, kKeyPath);
      }
      ancestor.inode->is_size_unstable = true;  // Makes the kernel ignore the reply.
      RETURN_IF_ERROR(find_valid_dentry({ancestor.parent, ancestor.name}, /*is_forced=*/true));
      ancestor.inode->is_size_unstable = false;
      const uint32_t invalid_mask = std::exchange(ancestor.inode->invalid_mask, 0);
      EXPECT_THAT(check_permission(*ancestor.inode, X_OK), Succeeds());
      ancestor.inode->invalid_mask = invalid_mask;
      return fetch_attributes(*key_->inode);
    };
    EXPECT_THAT(retry_if_stale(stat_key), FailsWith(std::errc::permission_denied));
  });
}

// Bug 3624. After EACCES for the ACL, fuse_permission sends a GETATTR without a new walk.
TEST_P(ClosedAncestor, ARefusedAclRequestIsNoCheck) {
  run_thread(kOtherUserId, [&] {
    ASSERT_OK(walk_path(machine_, kKeyPath, /*is_forced=*/false));
    change_mode_as_owner("d/public", 0700);
    ASSERT_THAT(fetch_attributes(*key_->inode), FailsWith(std::errc{ESTALE}));
    change_mode_as_owner("d/public", 0755);
    ASSERT_OK(walk_path(machine_, kKeyPath, /*is_forced=*/true));
    change_mode_as_owner("d/public", 0700);
    change_mode_as_owner(kKeyPath, 0644);
    ASSERT_THAT(request_attribute(std::string(kAccessAclName), *key_->inode),
                FailsWith(std::errc::permission_denied));
    EXPECT_THAT(fetch_attributes(*key_->inode), FailsWith(std::errc::permission_denied));
  });
}

// Bug 3802. The reader is preempted before and after the kernel's permission check reads the mode.
TEST_P(ClosedAncestor, AModeThatExistedOnlyWhileClosedAdmitsNoRequest) {
  run_thread(kOtherUserId, [&] {
    ASSERT_OK(walk_path(machine_, kKeyPath, /*is_forced=*/false));
    change_mode_as_owner("d/public", 0700);
    change_mode_as_owner(kKeyPath, 0666);
    change_mode_as_owner(kKeyPath, 0600);
    change_mode_as_owner("d/public", 0755);
    EXPECT_THAT(request_attribute("user.token", *key_->inode),
                FailsWith(std::errc::permission_denied));
    EXPECT_THAT(set_attributes(*key_->inode, {}, FUSE_SET_ATTR_SIZE),
                FailsWith(std::errc::permission_denied));
  });
}

// Bug 3809. A change through a descriptor is answered only once it is saved.
TEST_P(ClosedAncestor, ACallFromBeneathSucceedsWhileTheChangeIsHeld) {
  cluster_.run_for(90s);  // The directory is then no longer shared with the other client.
  run_thread(0, [&] {
    ASSERT_OK(change_mode(machine_, "d/public", 0775));  // The next change needs no lease.
    ASSERT_OK(stat_path(machine_, kKeyPath));
  });
  cluster_.run_for(100ms);
  cluster_.isolate_host(mount_.get_client().get_address());
  bool has_returned = false;
  start_thread(0, [&] {
    machine_.scheduler.get_current_thread().system_call = fmt::format("{} 1 0 0 0 0 0", SYS_fchmod);
    ASSERT_OK(set_attributes(*get_ancestor().inode, {.st_mode = 0700}, FUSE_SET_ATTR_MODE));
    has_returned = true;
  });
  run_thread(kOtherUserId, [&] {
    machine_.scheduler.sleep_for(10ms);
    machine_.scheduler.get_current_thread().paths = {"keys"};
    EXPECT_THAT(retry_if_stale([&](bool) { return fetch_attributes(*key_->parent->inode); }),
                Succeeds());
    EXPECT_FALSE(has_returned);
    cluster_.heal_all_cuts();
  });
}

// Bug 3910. A revalidation that finds another inode sends a FORGET for it, which can arrive late.
TEST_P(ClosedAncestor, ALateForgetRestartsNoCallOnAnUnlinkedFile) {
  run_thread(0, [&] { ASSERT_OK(change_mode(machine_, kKeyPath, 0644)); });
  run_thread(kOtherUserId, [&] {
    ASSERT_OK(walk_path(machine_, kKeyPath, /*is_forced=*/true));
    run_owner_thread([&] { ASSERT_OK(remove_entry(machine_, kKeyPath, /*is_directory=*/false)); });
    forget_one_lookup(*key_->inode);
    EXPECT_THAT(request_attribute("user.token", *key_->inode),
                FailsWith(std::errc::no_message_available));
  });
}

TEST_P(ClosedAncestor, AForgetRestartsNoCallOnADirectoryThatMovesLater) {
  run_thread(kOtherUserId, [&] {
    ASSERT_OK(walk_path(machine_, "d/public/keys", /*is_forced=*/true));
    Inode& directory = *key_->parent->inode;
    forget_one_lookup(directory);
    ASSERT_OK(fetch_attributes(directory));
    run_owner_thread(
        [&] { ASSERT_OK(rename_entry(machine_, "d/public/keys", "d/private/keys", 0)); });
    EXPECT_THAT(request_attribute("user.token", directory),
                FailsWith(std::errc::no_message_available));
  });
}

// The first call starts beneath the ancestor. The second enters it without a lookup, as by "..",
// while another thread is between the steps of AnIgnoredLookupReplyIsNoCheck.
TEST_P(ClosedAncestor, ACheckFromBeneathCoversNoWalkThatOmitsTheGetattr) {
  ASSERT_OK(remote_.set_attributes("/d/public", {.mode = 0700}));
  ASSERT_OK(remote_.set_attributes("/d/public/keys/key", {.mode = 0644}));
  bool has_reached_key = false;
  run_thread(kOtherUserId, [&] {
    ASSERT_OK(retry_if_stale([&](bool) { return fetch_attributes(*key_->parent->inode); }));
    Inode& ancestor = *get_ancestor().inode;
    const uint32_t invalid_mask = std::exchange(ancestor.invalid_mask, 0);
    const bool has_passed = check_permission(ancestor, X_OK).has_value();
    ancestor.invalid_mask = invalid_mask;
    has_reached_key = has_passed && fetch_attributes(*key_->inode).has_value();
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_reached_key) << "bug 3810", "bug 3810");
}

INSTANTIATE_TEST_SUITE_P(Kernels, ClosedAncestor, testing::Values(kOldestVersion, kPruneVersion));

}  // namespace
}  // namespace epochfs::kernel_model
