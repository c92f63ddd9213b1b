#include <algorithm>
#include <deque>

#include "client/lock_fixture.h"

namespace epochfs::client {
namespace {

constexpr uint32_t kClientCount = 3;
constexpr uint64_t kOwnersPerClient = 2;
constexpr int kStepCount = 3000;

// Owners on several clients lock random ranges of one file while faults occur. No grant may
// conflict with a valid lock, and no call may be refused unless a conflicting lock existed.
class LockWorkload {
 public:
  explicit LockWorkload(uint64_t seed)
      : cluster_({.seed = seed, .site_count = kClientCount, .lease_duration = 5s}), random_(seed) {
    for (uint32_t index = 0; index < kClientCount; ++index) {
      TestClient& client =
          cluster_.add_client({.site_index = index, .client = {.home_shard_id = index % 2}});
      if (index == 0) {
        file_id_ = client.create_file("/file").value();
        EXPECT_THAT(client.flush_mutations(), Succeeds());
      }
      // Without a reference, a client returns its delegation whenever it holds no lock.
      if (random_.draw_chance(70)) {
        client.get_client().add_reference(file_id_);
      }
      for (uint64_t count = 0; count < kOwnersPerClient; ++count) {
        owners_.push_back({.test_client = client, .owner_id = owners_.size() + 1});
      }
    }
  }

  void run_step() {
    if (random_.draw_chance(1)) {
      inject_fault();
    }
    Owner& owner = random_.draw_element(owners_);
    if (owner.request) {
      if (random_.draw_chance(3)) {
        owner.get_client().cancel_operation(owner.operation_id);
        owner.request.reset();
      }
    } else if (owner.locks.get_locks().empty() || random_.draw_chance(30)) {
      start_request(owner);
    } else {
      remove_locks(owner);
    }
    cluster_.run_for(random_.draw_duration(0ms, 20ms));
  }

  // Returns whether every waiting call completes once the faults end and the holders unlock.
  bool drain_requests() {
    end_faults();
    for (int round = 0; round < 600; ++round) {
      std::ranges::for_each(owners_, remove_locks);
      cluster_.run_for(100ms);
    }
    return std::ranges::none_of(owners_,
                                [](const Owner& owner) { return owner.request.has_value(); });
  }

  [[nodiscard]] int get_grant_count() const { return grant_count_; }

 private:
  struct Owner {
    [[nodiscard]] Client& get_client() const { return test_client.get_client(); }

    TestClient& test_client;
    uint64_t owner_id = 0;
    LocalLocks locks;
    std::optional<FileLock> request;
    Client::OperationId operation_id = 0;
    bool has_seen_conflict = false;  // Since the start of `request`.
  };

  static void remove_locks(Owner& owner) {
    if (!owner.locks.get_locks().empty()) {
      owner.get_client().unlock_file_handle(owner.locks.get_locks().front().target.inode_id,
                                            owner.owner_id);
      owner.locks = {};
    }
  }

  void start_request(Owner& owner) {
    const uint64_t offset = random_.draw_below(4);
    const FileLock lock = make_lock(file_id_, owner.owner_id,
                                    {offset, offset + random_.draw_between(1, 2),
                                     random_.draw_chance(50) ? kShared : kExclusive});
    // An owner that waits while it holds a lock could deadlock.
    const LockAction action = owner.locks.get_locks().empty() && random_.draw_chance(50)
                                  ? LockAction::kWait
                                  : LockAction::kTry;
    owner.request = lock;
    owner.has_seen_conflict = false;
    record_conflicts();
    owner.operation_id =
        owner.get_client().run_operation([this, &owner, lock, action](Operation& operation) {
          const LockResult result = operation.lock_range(lock, action);
          if (result || result.error().code != kWouldBlock) {
            check_result(owner, lock, result);
            owner.request.reset();
          }
        });
  }

  void check_result(Owner& owner, const FileLock& lock, const LockResult& result) {
    ASSERT_OK(result);
    if (*result) {
      EXPECT_TRUE(owner.has_seen_conflict) << "owner_id=" << owner.owner_id;
      return;
    }
    for (const Owner& other : owners_) {
      const bool is_valid = other.get_client().get_remaining_lease_duration() > 0s &&
                            !other.get_client().has_lost_lock(other.owner_id);
      EXPECT_FALSE(is_valid && other.locks.find_conflict(lock))
          << "owner_id=" << owner.owner_id << " conflicts with owner_id=" << other.owner_id;
    }
    ++grant_count_;
    ASSERT_OK(owner.locks.assign_lock(lock));
    record_conflicts();
  }

  void record_conflicts() {
    for (Owner& owner : owners_) {
      for (const Owner& other : owners_) {
        if (owner.request && other.locks.find_conflict(*owner.request)) {
          owner.has_seen_conflict = true;
        }
      }
    }
  }

  void inject_fault() {
    end_faults();
    SimulatedHost& server = cluster_.get_server(random_.draw_below(3));
    const std::string& client_address = random_.draw_element(owners_).test_client.get_address();
    switch (random_.draw_below(8)) {
      case 0:
        server.crash_host(CrashKind::kPowerLoss);
        break;
      case 1:
        server.pause_host();
        break;
      case 2:
        cluster_.get_network().reset_connections(server.get_address());
        break;
      case 3:
        cluster_.get_network().reset_connections(client_address);
        break;
      case 4:
        cluster_.cut_site(random_.draw_below(kClientCount));
        cluster_.run_for(random_.draw_duration(0s, 8s));
        break;
      default:
        break;
    }
  }

  void end_faults() {
    cluster_.heal_all_cuts();
    for (ServerId server_id = 0; server_id < 3; ++server_id) {
      cluster_.get_server(server_id).resume_host();
    }
    cluster_.restart_all_servers();
  }

  SimulatedCluster cluster_;
  SeededRandom random_;
  InodeId file_id_ = 0;
  std::deque<Owner> owners_;
  int grant_count_ = 0;
};

class LockFaults : public testing::TestWithParam<int> {};

TEST_P(LockFaults, LocksExcludeEachOtherAndEveryWaiterIsServed) {
  LockWorkload workload(GetParam());
  for (int step = 0; step < kStepCount && !HasFailure(); ++step) {
    workload.run_step();
  }
  EXPECT_TRUE(workload.drain_requests());
  EXPECT_GT(workload.get_grant_count(), 50);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LockFaults, testing::Range(1, 21));

}  // namespace
}  // namespace epochfs::client
