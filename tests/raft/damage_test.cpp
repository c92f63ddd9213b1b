#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/probe.h"
#include "raft/replica_group.h"

namespace epochfs::raft {
namespace {

using namespace std::chrono_literals;

class RaftDamage : public testing::Test {
 protected:
  static ReplicaOptions make_options() {
    ReplicaOptions options = make_small_replica_options();
    options.scrub_bytes_per_second = 2 * kKiB;
    options.scrub_interval = 10s;
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(group.commit_batches(100, 1000));
    ASSERT_TRUE(group.wait_for_convergence());
    for (const auto& [key, value] : group.get_history().get_expected_contents()) {
      if (value.size() >= 1000) {
        keys.push_back(key);
      }
    }
    ASSERT_GT(keys.size(), 9);
  }

  void damage_keys(ServerId member_id, size_t first_index, bool needs_replacement = false) {
    group.get_store(member_id).add_latent_damage(
        {{keys[first_index], keys[first_index + 2]}, needs_replacement});
  }

  bool wait_for_damaged_count(int expected_count) {
    return group.get_world().run_until(
        [&] {
          return std::ranges::count_if(std::array{0, 1, 2}, [&](ServerId member_id) {
                   return group.is_running(member_id) && group.get_store(member_id).has_damage();
                 }) == expected_count;
        },
        120s);
  }

  ReplicaGroup group{{.spare_count = 1, .replica = make_options(), .absence_delay = 20s}};
  std::vector<std::string> keys;
};

TEST_F(RaftDamage, ScrubRepairsDifferentKeysOnEveryMemberWithoutASnapshot) {
  const uint64_t snapshot_count = get_probe_counter("raft.snapshot_installed");
  for (const ServerId member_id : {0, 1, 2}) {
    damage_keys(member_id, size_t{3} * member_id);
  }
  ASSERT_TRUE(wait_for_damaged_count(0));
  EXPECT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(get_probe_counter("raft.snapshot_installed"), snapshot_count);
}

TEST_F(RaftDamage, RepairKeepsTheWritesThatFollowThePeersCopy) {
  std::optional<proto::RaftMessage> reply;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    if (message.has_repair_reply()) {
      reply = message;
    }
    return !message.has_repair_reply();
  });
  const std::string key = BatchHistory().make_batch(101, 0).writes(1).key();
  group.get_store(1).get_damage().add_interval({key, key + "\x01"});
  ASSERT_TRUE(group.get_world().run_until([&] { return reply.has_value(); }));
  ASSERT_TRUE(group.commit_batches(1));
  ASSERT_TRUE(group.get_world().run_until([&] { return group.get_batch_number(1) == 101; }));

  group.get_replica(1).receive_message(*reply);
  ASSERT_TRUE(wait_for_damaged_count(0));
  EXPECT_TRUE(group.wait_for_convergence());
}

TEST_F(RaftDamage, ReadFailsOnlyOnceNoPresentMemberCanHaveACopy) {
  const auto get_read_error = [&] { return group.get_store(0).read_value(keys[0]).error().code; };
  damage_keys(0, 0);
  damage_keys(1, 0);
  group.crash_member(2);
  EXPECT_EQ(get_read_error(), storage::kRepairPendingErrorCode);
  group.get_world().run_for(15s);
  EXPECT_EQ(get_read_error(), storage::kRepairPendingErrorCode);
  group.get_world().run_for(15s);
  EXPECT_EQ(get_read_error(), storage::kDamageErrorCode);

  group.start_member(2);
  ASSERT_TRUE(wait_for_damaged_count(0));
  EXPECT_TRUE(group.wait_for_convergence());
}

TEST_F(RaftDamage, StoresAreReplacedFromTheIntactMember) {
  damage_keys(0, 0, /*needs_replacement=*/true);
  damage_keys(1, 3, /*needs_replacement=*/true);
  ASSERT_TRUE(wait_for_damaged_count(0));
  EXPECT_TRUE(group.wait_for_convergence());
}

TEST_F(RaftDamage, NoStoreIsReplacedWhileTheLeaderHasLatentDamage) {
  const uint64_t replacement_count = get_probe_counter("raft.store_replaced");
  damage_keys(0, 6, /*needs_replacement=*/true);
  group.get_store(1).get_damage().require_replacement();
  group.get_store(2).get_damage().require_replacement();
  group.get_world().run_for(60s);
  EXPECT_EQ(get_probe_counter("raft.store_replaced"), replacement_count);
  EXPECT_TRUE(group.commit_batches(1));
}

TEST_F(RaftDamage, NewMemberCollectsAnIntactStoreWhenAllOthersNeedAReplacement) {
  for (const ServerId member_id : {0, 1, 2}) {
    damage_keys(member_id, size_t{3} * member_id, /*needs_replacement=*/true);
  }
  group.get_world().run_for(60s);
  group.move_replicas({0, 1, 3});
  ASSERT_TRUE(wait_for_damaged_count(0));
  EXPECT_TRUE(group.wait_for_convergence());
}

TEST_F(RaftDamage, DamagedLeaderCopiesItsStoreOnlyToAMemberWithoutOne) {
  group.crash_member(2);
  ASSERT_TRUE(group.commit_batches(100, 1000));
  for (const ServerId member_id : {0, 1}) {
    group.get_store(member_id).get_damage().add_interval({keys[0], keys[2]});
  }
  group.start_member(2);
  const uint64_t batch_number = group.get_batch_number(2);
  group.get_world().run_for(30s);
  EXPECT_EQ(group.get_batch_number(2), batch_number);

  group.crash_member(2);
  group.replace_disk(2, {});
  group.start_member(2);
  group.get_world().run_for(30s);
  EXPECT_EQ(group.get_batch_number(2), 200);
  EXPECT_FALSE(group.get_store(2).read_value(keys[1]));
}

TEST_F(RaftDamage, StoreWithAnOldRepairIsReplacedOnlyFromOneThatWasNeverCopied) {
  const auto get_damage = [&](ServerId id) -> auto& { return group.get_store(id).get_damage(); };
  get_damage(0).set_origin(proto::STORE_ORIGIN_OLD_REPAIR);
  get_damage(1).set_origin(proto::STORE_ORIGIN_UNKNOWN);
  get_damage(2).set_origin(proto::STORE_ORIGIN_UNKNOWN);
  group.get_world().run_for(60s);
  ASSERT_EQ(get_damage(0).get_origin(), proto::STORE_ORIGIN_OLD_REPAIR);
  const ServerId leader_id = group.find_leader().value_or(0);
  ASSERT_NE(leader_id, 0);

  get_damage(leader_id).set_origin(proto::STORE_ORIGIN_LOG);
  group.get_world().run_for(60s);
  EXPECT_EQ(get_damage(0).get_origin(), proto::STORE_ORIGIN_UNKNOWN);
  EXPECT_TRUE(group.wait_for_convergence());
}

// The parameter has the origin of each member. All stores but the references lack a record.
class RaftDamageWithWrongCopy
    : public RaftDamage,
      public testing::WithParamInterface<std::array<proto::StoreOrigin, 3>> {
 protected:
  void SetUp() override {
    RaftDamage::SetUp();
    proto::WriteBatch erasure;
    erasure.add_writes()->set_key(keys[0]);
    for (const ServerId member_id : {0, 1, 2}) {
      group.get_store(member_id).get_damage().set_origin(GetParam()[member_id]);
      if (GetParam()[member_id] != proto::STORE_ORIGIN_LOG) {
        group.get_store(member_id).apply_batch(erasure);
      }
    }
  }

  static ServerId find_member(proto::StoreOrigin origin) {
    return std::ranges::find(GetParam(), origin) - GetParam().begin();
  }

  bool wait_for_origin(ServerId member_id, proto::StoreOrigin origin) {
    return group.get_world().run_until(
        [&] { return group.get_store(member_id).get_damage().get_origin() == origin; }, 2min);
  }

  void expect_replaced_stores() {
    group.get_world().run_for(3min);
    for (const ServerId member_id : {0, 1, 2}) {
      EXPECT_TRUE(group.get_store(member_id).get_value(keys[0])) << member_id;
      EXPECT_FALSE(storage::needs_reference(group.get_store(member_id).get_damage().get_origin()));
    }
    EXPECT_EQ(group.find_leader(), 0);
    EXPECT_TRUE(group.wait_for_convergence());
  }

  const ServerId reference_id = find_member(proto::STORE_ORIGIN_LOG);
  const ServerId copy_id = find_member(proto::STORE_ORIGIN_UNKNOWN);
  const ServerId old_repair_id = find_member(proto::STORE_ORIGIN_OLD_REPAIR);
};

INSTANTIATE_TEST_SUITE_P(, RaftDamageWithWrongCopy, testing::ValuesIn([] {
                           std::array origins{proto::STORE_ORIGIN_UNKNOWN, proto::STORE_ORIGIN_LOG,
                                              proto::STORE_ORIGIN_OLD_REPAIR};
                           std::vector permutations(1, origins);
                           while (std::ranges::next_permutation(origins).found) {
                             permutations.push_back(origins);
                           }
                           return permutations;
                         }()));

TEST_P(RaftDamageWithWrongCopy, EachWrongStoreIsReplacedOnce) {
  const uint64_t replacement_count = get_probe_counter("raft.store_replaced");
  const size_t term_count = group.get_leader_term_count();
  expect_replaced_stores();
  EXPECT_EQ(get_probe_counter("raft.store_replaced"), replacement_count + 2);
  EXPECT_LE(group.get_leader_term_count(), term_count + 3);
}

TEST_P(RaftDamageWithWrongCopy, CopyDoesNotServeAfterACrashThatFollowsTheFirstReplacement) {
  ASSERT_TRUE(wait_for_origin(old_repair_id, proto::STORE_ORIGIN_UNKNOWN));
  ASSERT_TRUE(
      group.get_world().run_until([&] { return group.get_batch_number(old_repair_id) == 100; }));
  group.get_world().run_for(500ms);
  group.crash_member(copy_id);
  group.start_member(copy_id);
  group.get_world().run_for(2s);
  group.crash_member(reference_id);

  EXPECT_FALSE(group.get_world().run_until([&] { return group.is_serving(copy_id); }, 15s));
  EXPECT_EQ(group.find_leader(), old_repair_id);
  group.start_member(reference_id);
  expect_replaced_stores();
}

TEST_P(RaftDamageWithWrongCopy, CopyPrecedesTheOldRepairAndOverwritesNoReference) {
  ASSERT_TRUE(wait_for_origin(copy_id, proto::STORE_ORIGIN_SUSPECT_COPY));
  group.isolate_members({reference_id});
  group.get_world().run_for(10s);
  EXPECT_EQ(group.find_leader(), copy_id);
  ASSERT_TRUE(group.commit_batches(100, 1000));
  group.isolate_members({});
  group.get_world().run_for(30s);

  EXPECT_EQ(group.get_store(reference_id).get_damage().get_origin(), proto::STORE_ORIGIN_LOG);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(group.get_batch_number(reference_id), 200) << "bug 3893",
                          "bug 3893");
}

TEST_P(RaftDamageWithWrongCopy, CopyOfTheOldRepairOverwritesNoReference) {
  ASSERT_TRUE(wait_for_origin(copy_id, proto::STORE_ORIGIN_SUSPECT_COPY));
  group.isolate_members({reference_id});
  group.get_world().run_for(10s);
  ASSERT_TRUE(group.commit_batches(100, 1000));
  group.isolate_members({});
  group.get_world().run_for(10s);

  size_t last_chunk_count = 0;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    const bool is_last_chunk =
        message.has_snapshot_chunk() && message.snapshot_chunk().batch().writes().empty();
    last_chunk_count += is_last_chunk ? 1 : 0;
    return !is_last_chunk;
  });
  group.crash_member(copy_id);
  group.replace_disk(copy_id, {});
  group.start_member(copy_id);
  ASSERT_TRUE(group.get_world().run_until([&] { return last_chunk_count > 0; }, 1min));
  // A marked store is retired instead of deleted when its transfer restarts.
  EXPECT_EQ(group.get_store(copy_id).get_damage().get_origin(), proto::STORE_ORIGIN_UNKNOWN);

  group.set_message_filter([](ServerId, proto::RaftMessage&) { return true; });
  group.get_world().run_for(1min);
  EXPECT_EQ(group.get_store(copy_id).get_damage().get_origin(), proto::STORE_ORIGIN_SUSPECT_COPY);
  EXPECT_EQ(group.get_store(reference_id).get_damage().get_origin(), proto::STORE_ORIGIN_LOG);
  EXPECT_TRUE(group.get_store(reference_id).get_value(keys[0]));
}

TEST_P(RaftDamageWithWrongCopy, CopyBesideAReferenceOfAnEarlierReleaseIsMarked) {
  group.crash_member(reference_id);
  ASSERT_TRUE(group.wait_for_absent_members({reference_id}));
  ASSERT_TRUE(group.commit_batches(100, 1000));
  group.get_world().run_for(10s);
  group.crash_member(copy_id);
  group.replace_disk(copy_id, {});
  const Duration copy_start_time = group.get_world().get_elapsed_time() + 5s;
  group.set_message_filter([this, copy_start_time](ServerId, proto::RaftMessage& message) {
    if (message.has_store_health() && message.store_health().origin() == proto::STORE_ORIGIN_LOG) {
      message.mutable_store_health()->clear_origin();
    }
    return !message.has_snapshot_chunk() || group.get_world().get_elapsed_time() >= copy_start_time;
  });
  group.start_member(copy_id);
  group.start_member(reference_id);
  ASSERT_TRUE(
      group.get_world().run_until([&] { return group.get_batch_number(copy_id) == 200; }, 1min));
  EXPECT_TRUE(wait_for_origin(copy_id, proto::STORE_ORIGIN_SUSPECT_COPY));
}

TEST_P(RaftDamageWithWrongCopy, CopyBesideAnAbsentReferenceDoesNotOverwriteIt) {
  group.crash_member(reference_id);
  ASSERT_TRUE(group.wait_for_absent_members({reference_id}));
  ASSERT_TRUE(group.commit_batches(100, 1000));
  group.get_world().run_for(10s);
  group.crash_member(copy_id);
  group.replace_disk(copy_id, {});
  group.start_member(copy_id);
  ASSERT_TRUE(
      group.get_world().run_until([&] { return group.get_batch_number(copy_id) == 200; }, 1min));
  group.get_world().run_for(10s);

  group.start_member(reference_id);
  group.get_world().run_for(1min);
  EXPECT_EQ(group.get_store(copy_id).get_damage().get_origin(), proto::STORE_ORIGIN_SUSPECT_COPY);
  EXPECT_TRUE(group.get_store(reference_id).get_value(keys[0]));
}

TEST_P(RaftDamageWithWrongCopy, ReferenceThatCrashesDuringTheFirstReplacementIsKept) {
  ASSERT_TRUE(wait_for_origin(old_repair_id, proto::STORE_ORIGIN_UNKNOWN));
  group.crash_member(reference_id);
  group.get_world().run_for(5s);
  EXPECT_FALSE(group.commit_batches(100, 1000));

  group.start_member(reference_id);
  expect_replaced_stores();
}

TEST_P(RaftDamageWithWrongCopy, CopySuppliesKeysAfterTheReferenceAndBeforeTheOldRepair) {
  group.set_message_filter(
      [](ServerId, proto::RaftMessage& message) { return !message.has_replacement_permit(); });
  ASSERT_TRUE(wait_for_origin(copy_id, proto::STORE_ORIGIN_SUSPECT_COPY));
  const auto repair_key = [&](ServerId member_id) {
    group.get_store(member_id).get_damage().add_interval({keys[0], keys[2]});
    return wait_for_damaged_count(0) && group.get_store(member_id).get_value(keys[0]);
  };
  EXPECT_TRUE(repair_key(old_repair_id));
  EXPECT_FALSE(repair_key(reference_id));  // Only the copy still lacks the key.
}

TEST_P(RaftDamageWithWrongCopy, CopyDoesNotHandOverToAnEarlierRelease) {
  ASSERT_TRUE(wait_for_origin(copy_id, proto::STORE_ORIGIN_SUSPECT_COPY));
  for (const bool is_health_sent : {true, false}) {
    group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
      if (!message.has_store_health() || message.sender_id() != reference_id) {
        return true;
      }
      message.mutable_store_health()->clear_origin();
      return is_health_sent;
    });
    group.crash_member(reference_id);
    ASSERT_TRUE(group.get_world().run_until([&] { return group.is_serving(copy_id); }));
    group.start_member(reference_id);
    group.get_world().run_for(15s);
    EXPECT_EQ(group.find_leader(), copy_id) << is_health_sent;
  }
}

TEST_F(RaftDamage, CopyOfAStoreWhoseOldRepairIsGoneIsReplaced) {
  proto::WriteBatch erasure;
  erasure.add_writes()->set_key(keys[0]);
  group.get_store(2).apply_batch(erasure);
  group.get_store(2).get_damage().set_origin(proto::STORE_ORIGIN_UNKNOWN);
  group.get_world().run_for(2min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(group.get_store(2).get_value(keys[0])) << "bug 3880",
                          "bug 3880");
}

TEST_F(RaftDamage, TwoStoresWithAnOldRepairAreReplaced) {
  for (const ServerId member_id : {0, 1}) {
    group.get_store(member_id).get_damage().set_origin(proto::STORE_ORIGIN_OLD_REPAIR);
  }
  group.get_world().run_for(3min);
  for (const ServerId member_id : {0, 1}) {
    EXPECT_EQ(group.get_store(member_id).get_damage().get_origin(), proto::STORE_ORIGIN_UNKNOWN);
  }
  EXPECT_EQ(group.find_leader(), 0);
  EXPECT_TRUE(group.wait_for_convergence());
}

TEST_F(RaftDamage, LeaderWithAnOldRepairOverwritesNoReference) {
  group.isolate_members({1});
  ASSERT_TRUE(group.commit_batches(100, 1000));
  const uint64_t batch_number = group.get_batch_number(1);
  for (const ServerId member_id : {0, 2}) {
    group.get_store(member_id).get_damage().set_origin(proto::STORE_ORIGIN_OLD_REPAIR);
  }
  group.isolate_members({});
  group.get_world().run_for(30s);
  EXPECT_EQ(group.get_batch_number(1), batch_number);

  group.crash_member(1);
  group.replace_disk(1, {});
  group.start_member(1);
  EXPECT_TRUE(group.wait_for_convergence());
}

TEST_F(RaftDamage, LeaderWithAnOldRepairFinishesNoCopyWhileAReferenceIsDown) {
  group.crash_member(1);
  group.replace_disk(1, {});
  ASSERT_TRUE(group.commit_batches(100, 1000));
  bool has_copy_started = false;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    has_copy_started = has_copy_started || message.has_snapshot_chunk();
    return !message.has_snapshot_chunk();
  });
  group.start_member(1);
  ASSERT_TRUE(group.get_world().run_until([&] { return has_copy_started; }));
  group.crash_member(2);
  group.get_store(0).get_damage().set_origin(proto::STORE_ORIGIN_OLD_REPAIR);
  group.get_world().run_for(5s);
  group.set_message_filter({});
  EXPECT_FALSE(group.commit_batches(100, 1000));

  group.start_member(2);
  EXPECT_TRUE(group.wait_for_convergence());
}

TEST_F(RaftDamage, LeaderWithAStalledStoreHandsOverToAnImpairedMember) {
  for (const ServerId member_id : {1, 2}) {
    group.get_store(member_id).get_damage().set_origin(proto::STORE_ORIGIN_OLD_REPAIR);
  }
  group.get_store(0).get_damage().set_origin(proto::STORE_ORIGIN_UNKNOWN);
  group.get_process(0).stall_background_work(1h);
  group.propose_batch(0, 10);
  group.get_world().run_for(1min);
  EXPECT_FALSE(group.is_serving(0));
  EXPECT_TRUE(group.commit_batches(1));
}

TEST_F(RaftDamage, ElectedOldRepairOnlyPassesItsLogToAReference) {
  group.get_store(0).get_damage().set_origin(proto::STORE_ORIGIN_UNKNOWN);
  group.get_store(1).get_damage().set_origin(proto::STORE_ORIGIN_OLD_REPAIR);
  group.isolate_members({2});
  ASSERT_TRUE(group.commit_batches(1));
  group.crash_member(0);
  group.isolate_members({});
  EXPECT_EQ(group.wait_for_leader(), 2);
}

// The disk of the leader, member 0, stalls. Member 1 has an old repair.
class RaftDamageBesideStalledLeader : public RaftDamage {
 protected:
  void SetUp() override {
    RaftDamage::SetUp();
    group.get_store(0).get_damage().set_origin(proto::STORE_ORIGIN_UNKNOWN);
    group.get_store(1).get_damage().set_origin(proto::STORE_ORIGIN_OLD_REPAIR);
    group.get_process(0).stall_background_work(1h);
    group.propose_batch(0, 10);
  }

  [[nodiscard]] std::optional<ServerId> wait_for_successor() {
    EXPECT_TRUE(group.get_world().run_until([&] { return group.find_leader().value_or(0) != 0; }));
    return group.find_leader();
  }
};

TEST_F(RaftDamageBesideStalledLeader, LaggingReferencePrecedesAnOldRepair) {
  group.get_world().run_for(6s);
  group.get_process(2).stall_background_work(8s);
  group.propose_batch(0, 10);
  EXPECT_EQ(wait_for_successor(), 2);
}

TEST_F(RaftDamageBesideStalledLeader, DamagedReferencePrecedesAnOldRepair) {
  group.get_store(2).get_damage().require_replacement();
  EXPECT_EQ(wait_for_successor(), 2);
}

TEST_F(RaftDamageBesideStalledLeader, OldRepairLeadsIfTheReferenceHasStalledToo) {
  group.get_world().run_for(6s);
  group.get_process(2).stall_background_work(1h);
  group.propose_batch(0, 10);
  EXPECT_EQ(wait_for_successor(), 1);
}

TEST_F(RaftDamageBesideStalledLeader, OldRepairLeadsIfTheReferenceIsDown) {
  group.crash_member(2);
  EXPECT_EQ(wait_for_successor(), 1);
}

TEST_F(RaftDamage, StoreIsNotReplacedWhileTheMajorityNeedsIt) {
  const uint64_t replacement_count = get_probe_counter("raft.store_replaced");
  group.get_store(1).get_damage().require_replacement();
  group.crash_member(2);
  group.get_world().run_for(15s);
  EXPECT_EQ(get_probe_counter("raft.store_replaced"), replacement_count);
  group.start_member(2);
  EXPECT_TRUE(wait_for_damaged_count(0));
}

TEST_F(RaftDamage, LeaderLearnsOfDamageBeforeThePeriodicReport) {
  const auto is_reported = [&] {
    const proto::ShardReport report = group.get_replica(0).make_report();
    return std::ranges::any_of(report.stores(), &proto::StoreHealth::damaged_interval_count);
  };
  bool has_reported = false;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    has_reported = has_reported || (message.has_store_health() && message.sender_id() == 1);
    return !message.has_repair_reply();
  });
  ASSERT_TRUE(group.get_world().run_until([&] { return has_reported; }));
  group.get_store(1).get_damage().add_interval({keys[0], keys[2]});
  EXPECT_TRUE(group.get_world().run_until(is_reported, 250ms));
}

TEST_F(RaftDamage, StoreWithAnOldRepairSuppliesKeysOnlyIfNoOtherCan) {
  group.get_store(2).get_damage().set_origin(proto::STORE_ORIGIN_OLD_REPAIR);
  group.get_store(0).get_damage().set_origin(proto::STORE_ORIGIN_UNKNOWN);
  group.set_message_filter([](ServerId, proto::RaftMessage& message) {
    return !message.has_repair_reply() || message.sender_id() != 0;
  });
  group.get_store(1).get_damage().add_interval({keys[0], keys[2]});
  group.get_world().run_for(30s);
  EXPECT_TRUE(group.get_store(1).has_damage());

  group.set_message_filter({});
  group.get_store(0).get_damage().add_interval({keys[0], keys[2]});
  ASSERT_TRUE(wait_for_damaged_count(0));
  EXPECT_TRUE(group.wait_for_convergence());
}

TEST_F(RaftDamage, StoreIsNoReferenceAfterARepairFromAnOlderRelease) {
  bool are_all_peers_old = false;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    if (message.has_repair_reply() && (are_all_peers_old || message.sender_id() == 2)) {
      message.mutable_repair_reply()->clear_origin();
    }
    return true;
  });
  storage::DamageRegistry& damage = group.get_store(1).get_damage();
  for (const proto::StoreOrigin origin : {proto::STORE_ORIGIN_LOG, proto::STORE_ORIGIN_UNKNOWN}) {
    damage.add_interval({keys[0], keys[2]});
    ASSERT_TRUE(wait_for_damaged_count(0));
    EXPECT_EQ(damage.get_origin(), origin);
    are_all_peers_old = true;
  }
}

TEST_F(RaftDamage, KeyWithoutAnIntactCopyDoesNotBlockTheRestOfItsInterval) {
  const storage::KeyInterval lost_key = storage::make_single_key_interval(keys[3]);
  group.get_store(0).get_damage().add_interval(lost_key);
  group.get_store(1).get_damage().add_interval(lost_key);
  group.get_store(2).get_damage().add_interval({keys[0], keys[8]});
  group.get_world().run_for(30s);

  EXPECT_TRUE(group.get_store(2).read_value(keys[2]));
  EXPECT_EQ(group.get_store(2).read_value(keys[3]).error().code, storage::kDamageErrorCode);
  EXPECT_TRUE(group.get_store(2).read_value(keys[4]));
}

TEST_F(RaftDamage, RetiredFilesAreKeptWhileTheirKeysAreDamagedOnAllOtherMembers) {
  group.crash_member(2);
  damage_keys(0, 0);
  damage_keys(1, 0);
  group.replace_disk(2, {.has_retired_files = true});
  group.start_member(2);
  const auto are_redundant = [&] {
    return group.get_store(2).get_damage().are_retired_files_redundant();
  };
  EXPECT_FALSE(group.get_world().run_until(are_redundant, 60s));
}

TEST_F(RaftDamage, RetiredFilesMayMakeRoomForACopyOnceTheLeaderHasVerifiedItsStore) {
  group.crash_member(2);
  group.replace_disk(2, {.has_retired_files = true});
  group.set_message_filter([](ServerId, proto::RaftMessage& message) {
    return message.snapshot_chunk().sequence() == 0;
  });
  group.start_member(2);
  EXPECT_TRUE(group.get_world().run_until(
      [&] { return group.get_store(2).get_damage().are_retired_files_redundant(); }, 60s));
}

// Member 1 needs a copy, and only member 2 has the keys that the leader cannot read.
class RaftDamageDuringCopy : public RaftDamage {
 protected:
  void SetUp() override {
    RaftDamage::SetUp();
    group.crash_member(1);
    ASSERT_TRUE(group.commit_batches(100, 1000));
    ASSERT_EQ(group.find_leader(), 0);
    group.set_message_filter([this](ServerId, proto::RaftMessage& message) {
      if (message.has_snapshot_chunk() && !std::exchange(has_copy_started, true)) {
        group.get_store(0).get_damage().add_interval({keys[7], keys[9]});
      }
      return !has_copy_started || message.sender_id() != 2;
    });
    group.start_member(1);
    ASSERT_TRUE(group.get_world().run_until([this] { return has_copy_started; }));
    group.crash_member(2);
    group.isolate_members({});
  }

  bool has_copy_started = false;
};

TEST_F(RaftDamageDuringCopy, LogDoesNotPassTheOnlyIntactMember) {
  EXPECT_FALSE(group.commit_batches(100, 1000));
  group.start_member(2);
  ASSERT_TRUE(wait_for_damaged_count(0));
  EXPECT_TRUE(group.wait_for_convergence());
}

TEST_F(RaftDamageDuringCopy, ShardContinuesOnceThatMemberIsDeclaredLost) {
  group.get_world().run_for(30s);
  ASSERT_TRUE(group.declare_members_lost({2}));
  EXPECT_TRUE(group.commit_batches(1));
}

TEST_F(RaftDamage, VoterStaysUntilTheRemainingOnesAreRepaired) {
  // Only member 2 has the keys, and it supplies them late.
  bool is_supplying = false;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    return is_supplying || message.sender_id() != 2 || !message.has_repair_reply();
  });
  group.move_replicas({0, 1, 3});
  ASSERT_TRUE(group.get_world().run_until(
      [&] { return group.get_replica(0).get_committed_membership().voter_ids_size() == 4; }));
  for (const ServerId member_id : {0, 1, 3}) {
    group.get_store(member_id).get_damage().add_interval({keys[0], keys[2]});
  }
  group.get_world().run_for(60s);
  ASSERT_FALSE(group.is_spare(2));

  is_supplying = true;
  ASSERT_TRUE(group.wait_for_placement());
  EXPECT_TRUE(group.wait_for_convergence());
}

TEST_F(RaftDamage, DamageOfAllMembersDoesNotPreventAMove) {
  for (const ServerId member_id : {0, 1, 2}) {
    group.get_store(member_id).get_damage().add_interval({keys[0], keys[2]});
  }
  group.move_replicas({0, 1, 3});
  EXPECT_TRUE(group.wait_for_placement());
}

TEST_F(RaftDamage, ScrubKeepsItsRate) {
  const auto get_health = [&] { return group.get_replica(1).get_store_health(); };
  ASSERT_TRUE(group.get_world().run_until([&] { return !get_health().is_scrubbing(); }));
  ASSERT_TRUE(group.get_world().run_until([&] { return get_health().is_scrubbing(); }));
  group.get_world().run_for(3s);
  EXPECT_NEAR(static_cast<double>(get_health().scrubbed_bytes()), 6144, 1200);
}

}  // namespace
}  // namespace epochfs::raft
