// An office is cut off while it changes objects that another office needs.
#include <memory>
#include <optional>
#include <vector>

#include "client/client_fixture.h"

namespace epochfs {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

constexpr Duration kLease = 5s;

template <typename Value>
using Outcome = std::shared_ptr<std::optional<Result<Value>>>;

// Records what the client tells its upper cache to drop.
class RecordingUpperCache final : public client::UpperCache {
 public:
  void invalidate_ranges(std::vector<KeyRange> ranges, Task on_done) override {
    dropped_ranges.insert(dropped_ranges.end(), ranges.begin(), ranges.end());
    if (is_blocked) {
      blocked_callbacks.push_back(std::move(on_done));
    } else {
      runtime->post_task(std::move(on_done));
    }
  }
  bool write_back_ranges(const std::vector<KeyRange>& /*ranges*/, Task /*on_done*/) override {
    return false;
  }
  bool wait_for_mutations(const std::vector<KeyRange>& /*ranges*/, const Task& on_done) override {
    if (lacks_mutations) {
      blocked_callbacks.push_back(on_done);
    }
    return lacks_mutations;
  }

  [[nodiscard]] bool has_dropped(Key key) const {
    return std::ranges::any_of(dropped_ranges,
                               [&](const KeyRange& range) { return range.contains(key); });
  }

  Runtime* runtime = nullptr;
  std::vector<KeyRange> dropped_ranges;
  bool is_blocked = false;
  bool lacks_mutations = false;
  std::vector<Task> blocked_callbacks;
};

// `builder_` in site 0 and `other_` in site 1 each work in a subdirectory of /builds.
class OfficeCut : public testing::Test {
 protected:
  OfficeCut() {
    upper_cache_.runtime = &builder_.get_process();
    EXPECT_THAT(other_.create_directory("/builds/other"), Succeeds());
    EXPECT_THAT(other_.create_file("/builds/other/main.c", "source"), Succeeds());
    EXPECT_THAT(builder_.create_directory("/builds/own"), Succeeds());
    EXPECT_THAT(builder_.create_file("/builds/own/first"), Succeeds());
    builds_id_ = builder_.get_attributes("/builds")->inode_id;
    own_id_ = builder_.get_attributes("/builds/own")->inode_id;
  }

  Outcome<InodeId> start_creation(InodeId parent_id, std::string name,
                                  proto::FileType type = proto::FILE_TYPE_REGULAR) {
    return builder_.start_attempt([=](client::Operation& operation) {
      return operation.create_object(parent_id, name, {.type = type})
          .map([](const client::InodeView& view) { return view.inode_id; });
    });
  }

  // Returns a file that both clients have written in turn, and that `builder_` holds.
  InodeId make_contended_file(const std::string& path) {
    const InodeId inode_id = other_.create_file(path).value();
    for (int round = 0; round < 3; ++round) {
      EXPECT_THAT(other_.write_file(path, 0, "-"), Succeeds());
      EXPECT_THAT(builder_.write_file(path, 0, "-"), Succeeds());
    }
    return inode_id;
  }

  // Returns whether the edges have saved a new file in the builder's own tree.
  bool save_own_file(const std::string& name) {
    const Outcome<InodeId> creation = start_creation(own_id_, name);
    const auto save = builder_.start_attempt(
        [](client::Operation& operation) { return operation.save_mutations(); });
    cluster_.run_for(10ms);
    return creation->has_value() && save->has_value() && save->value().has_value();
  }

  void heal_after_expiry() {
    cluster_.run_for(3 * kLease);
    cluster_.heal_all_cuts();
    cluster_.run_for(3 * kLease);
    EXPECT_EQ(builder_.get_client().get_discard_count(), 0);
  }

  RecordingUpperCache upper_cache_;
  SimulatedCluster cluster_{{.site_count = 2, .lease_duration = kLease}};
  TestClient& other_ = add_writer(cluster_, "/builds", {.site_index = 1});
  TestClient& builder_ = cluster_.add_client({.callbacks = {.upper_cache = &upper_cache_}});
  InodeId builds_id_ = 0;
  InodeId own_id_ = 0;
};

// The parameter is the time from the start of the call to the cut, in milliseconds.
class OfficeCutDuringCall : public OfficeCut, public testing::WithParamInterface<int> {
 protected:
  void cut_office() {
    cluster_.run_for(GetParam() * 1ms);
    cluster_.cut_site(0);
  }
};

TEST_P(OfficeCutDuringCall, AMkdirInASharedParentTakesEffectOnceAndLosesNothing) {
  const Outcome<InodeId> mkdir = start_creation(builds_id_, "tree", proto::FILE_TYPE_DIRECTORY);
  cut_office();
  EXPECT_TRUE(save_own_file("second"));
  other_.set_timeout(2 * kLease);
  ASSERT_OK(other_.create_directory("/builds/later"));
  heal_after_expiry();

  ASSERT_TRUE(mkdir->has_value());
  ASSERT_OK(**mkdir);
  EXPECT_EQ(other_.get_attributes("/builds/tree")->inode_id, mkdir->value().value());
  EXPECT_THAT(other_.list_directory("/builds/own").value(), ElementsAre("first", "second"));
  EXPECT_THAT(other_.check_file_system()->defects, testing::IsEmpty());
}

TEST_P(OfficeCutDuringCall, AnAppendToAContendedFileTakesEffectOnce) {
  const InodeId log_id = make_contended_file("/builds/log");
  const Outcome<uint64_t> append = builder_.start_attempt([log_id](client::Operation& operation) {
    return operation.write_data(log_id, 0, "record", {.is_append = true});
  });
  cut_office();
  EXPECT_TRUE(save_own_file("second"));
  other_.set_timeout(2 * kLease);
  ASSERT_OK(other_.write_file("/builds/log", 0, "+"));
  heal_after_expiry();

  EXPECT_EQ(*append, 1);
  EXPECT_EQ(other_.read_file("/builds/log"), "+record");
  EXPECT_THAT(other_.list_directory("/builds/own").value(), SizeIs(2));
}

TEST_P(OfficeCutDuringCall, ARenameOutOfTheOwnTreeTakesEffectOnce) {
  // The attempt resolves the source again after the commit, when it no longer exists.
  const auto rename = builder_.start_attempt([this](client::Operation& operation) -> Result<void> {
    RETURN_IF_ERROR(resolve_path(operation, "/builds/own/first"));
    return operation.rename_entry(own_id_, "first", builds_id_, "result",
                                  client::RenameMode::kNoReplace);
  });
  cut_office();
  const Outcome<InodeId> creation = start_creation(own_id_, "second");
  heal_after_expiry();

  ASSERT_TRUE(rename->has_value() && creation->has_value());
  ASSERT_OK(**rename);
  ASSERT_OK(**creation);
  EXPECT_THAT(other_.list_directory("/builds").value(), ElementsAre("other", "own", "result"));
  EXPECT_THAT(other_.list_directory("/builds/own").value(), ElementsAre("second"));
}

INSTANTIATE_TEST_SUITE_P(Instants, OfficeCutDuringCall, testing::Range(0, 140, 10));

TEST_F(OfficeCut, ARepeatedCallSeesWhatTheOtherOfficeDidMeanwhile) {
  ASSERT_OK(builder_.create_directory("/builds/earlier"));
  cluster_.cut_site(0);
  const Outcome<InodeId> creation = start_creation(builds_id_, "lock");
  ASSERT_OK(other_.create_file("/builds/lock", "other"));
  heal_after_expiry();

  ASSERT_TRUE(creation->has_value());
  EXPECT_THAT(**creation, FailsWith(std::errc::file_exists));
  EXPECT_EQ(builder_.read_file("/builds/lock"), "other");
}

TEST_F(OfficeCut, NoCallSeesAMutationThatMayStillBeLost) {
  const InodeId log_id = make_contended_file("/builds/log");
  cluster_.cut_site(0);
  builder_.start_attempt([log_id](client::Operation& operation) {
    return operation.write_data(log_id, 0, "lost", {});
  });
  builder_.set_timeout(1s);
  EXPECT_THAT(builder_.read_file("/builds/log"), FailsWith(std::errc::timed_out));
  EXPECT_THAT(builder_.get_attributes("/builds/log"), FailsWith(std::errc::timed_out));
  ASSERT_OK(builder_.read_file("/builds/own/first"));
}

TEST_F(OfficeCut, ClosingAFileWhoseUnlinkIsPendingLosesNoLaterWork) {
  const InodeId file_id = builder_.create_file("/builds/temporary").value();
  builder_.get_client().add_reference(file_id);
  cluster_.cut_site(0);
  const auto unlink = builder_.start_attempt([this](client::Operation& operation) {
    return operation.unlink_file(builds_id_, "temporary");
  });
  ASSERT_FALSE(unlink->has_value());
  builder_.get_client().drop_references(file_id, 1);
  EXPECT_TRUE(save_own_file("second"));
  heal_after_expiry();

  EXPECT_THAT(other_.list_directory("/builds").value(), ElementsAre("other", "own"));
  EXPECT_THAT(other_.list_directory("/builds/own").value(), SizeIs(2));
}

TEST_F(OfficeCut, AFileInASharedParentBlocksNoSiblingTree) {
  ASSERT_OK(builder_.create_file("/builds/job.log", "started"));
  ASSERT_OK(builder_.create_file("/builds/job.err"));
  cluster_.cut_site(0);
  other_.set_timeout(2 * kLease);
  EXPECT_EQ(other_.read_file("/builds/other/main.c"), "source");
  ASSERT_OK(other_.create_file("/builds/other.log"));
}

TEST_F(OfficeCut, AnEarlierFileInASharedParentDelaysNoPathWalk) {
  ASSERT_OK(builder_.create_file("/builds/job.log", "started"));
  cluster_.run_for(2s);
  cluster_.cut_site(0);
  other_.set_timeout(1s);
  EXPECT_EQ(other_.read_file("/builds/other/main.c"), "source");
}

TEST_F(OfficeCut, ATreeThatIsFilledRightAfterItsMkdirSurvivesACut) {
  for (int index = 0; index < 5; ++index) {
    ASSERT_OK(other_.create_directory(fmt::format("/builds/other-{}", index)));
    own_id_ = builder_.create_directory(fmt::format("/builds/own-{}", index)).value();
  }
  cluster_.cut_site(0);
  EXPECT_TRUE(save_own_file("output"));
  other_.set_timeout(2 * kLease);
  ASSERT_OK(other_.create_directory("/builds/later"));
  heal_after_expiry();
  EXPECT_THAT(other_.list_directory("/builds/own-4").value(), ElementsAre("output"));
}

TEST_F(OfficeCut, WhatWasJustPublishedInASharedDirectoryBlocksNoOtherOffice) {
  ASSERT_OK(builder_.write_file("/builds/own/first", 0, "result"));
  ASSERT_OK(builder_.rename_path("/builds/own/first", "/builds/result"));
  ASSERT_OK(builder_.create_object("/builds/latest",
                                   {.type = proto::FILE_TYPE_SYMLINK, .symlink_target = "result"}));
  cluster_.cut_site(0);
  // The edges must not save a change that the other office's write would invalidate.
  builder_.set_timeout(1s);
  EXPECT_THAT(builder_.write_file("/builds/result", 0, "lost"), FailsWith(std::errc::timed_out));
  other_.set_timeout(2 * kLease);
  EXPECT_EQ(other_.read_file("/builds/result"), "result");
  ASSERT_OK(other_.unlink_file("/builds/latest"));
  heal_after_expiry();
}

TEST_F(OfficeCut, AListingByAnotherOfficeLeavesTheWriterItsEdges) {
  ASSERT_OK(builder_.create_directory("/builds/own/objects"));
  ASSERT_OK(builder_.create_file("/builds/own/objects/main.o"));
  ASSERT_OK(other_.list_directory("/builds/own"));
  ASSERT_OK(builder_.create_file("/builds/own/second"));
  ASSERT_OK(builder_.create_file("/builds/own/third"));
  EXPECT_GT(builder_.get_status().accepted_sequence, builder_.get_status().committed_sequence + 1);
}

TEST_F(OfficeCut, AFileThatAnotherOfficeOnlyPollsCostsNoRoundTripPerWrite) {
  ASSERT_OK(builder_.create_file("/builds/own/log"));
  const auto count_uncommitted_writes = [&] {
    for (int index = 0; index < 10; ++index) {
      EXPECT_THAT(builder_.write_file("/builds/own/log", index, "-"), Succeeds());
    }
    return builder_.get_status().accepted_sequence - builder_.get_status().committed_sequence;
  };
  for (int round = 0; round < 8; ++round) {
    count_uncommitted_writes();
    ASSERT_OK(other_.read_file("/builds/own/log"));
  }
  EXPECT_GE(count_uncommitted_writes(), 10);

  ASSERT_OK(other_.write_file("/builds/own/log", 0, "+"));
  EXPECT_LE(count_uncommitted_writes(), 1);
}

TEST_F(OfficeCut, ADirectoryIsNoLongerSharedOnceTheOtherWriterIsIdle) {
  cluster_.run_for(40s);
  for (int index = 0; index < 10; ++index) {
    ASSERT_OK(builder_.create_directory(fmt::format("/builds/{}", index)));
  }
  EXPECT_GE(builder_.get_status().accepted_sequence, builder_.get_status().committed_sequence + 9);
}

TEST_F(OfficeCut, TakingOverAFinishedTreeCostsNoRoundTripPerFile) {
  constexpr int kFileCount = 300;
  ASSERT_OK(builder_.create_directory("/builds/own/objects"));
  ASSERT_OK(builder_.create_file("/builds/own/objects/main.o"));
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(builder_.create_file(fmt::format("/builds/own/{}", index)));
  }
  const Duration start_time = cluster_.get_world().get_elapsed_time();
  const std::vector<std::string> names = other_.list_directory("/builds/own").value();
  for (const std::string& name : names) {
    if (name != "objects") {
      ASSERT_OK(other_.unlink_file("/builds/own/" + name));
    }
  }
  EXPECT_LT(cluster_.get_world().get_elapsed_time() - start_time, kFileCount * 40ms / 4);
}

TEST_F(OfficeCut, AnEmptySubdirectoryOfAnotherOfficeDoesNotShareItsParent) {
  cluster_.run_for(40s);  // The conflict on /builds expires.
  ASSERT_OK(other_.create_directory("/builds/other/tree"));
  ASSERT_OK(other_.create_directory("/builds/other/tree/empty"));
  // The directory is shared for these, because the other office has changed its entries last.
  for (int index = 0; index < 4; ++index) {
    ASSERT_OK(builder_.create_file(fmt::format("/builds/other/tree/{}", index)));
  }
  ASSERT_OK(builder_.create_file("/builds/other/tree/first"));
  ASSERT_OK(builder_.create_file("/builds/other/tree/second"));
  EXPECT_GT(builder_.get_status().accepted_sequence, builder_.get_status().committed_sequence + 1);
}

TEST_F(OfficeCut, ACancelledPendingCallInvalidatesTheUpperCache) {
  ASSERT_OK(builder_.create_directory("/builds/earlier"));
  const Key name_key{builds_id_, get_entry_position("tree")};
  upper_cache_.dropped_ranges.clear();
  builder_.set_timeout(10ms);
  ASSERT_THAT(builder_.create_directory("/builds/tree"), FailsWith(std::errc::timed_out));
  cluster_.run_for(1ms);
  EXPECT_TRUE(upper_cache_.has_dropped(name_key));
  builder_.set_timeout(1s);
  ASSERT_OK(builder_.get_attributes("/builds/tree"));
}

TEST_F(OfficeCut, OtherClientsSeeAMutationOnlyAfterTheUpperCache) {
  ASSERT_OK(builder_.create_file("/builds/own/second"));
  upper_cache_.lacks_mutations = true;
  other_.set_timeout(2s);
  EXPECT_THAT(other_.get_attributes("/builds/own/second"), FailsWith(std::errc::timed_out));
  upper_cache_.lacks_mutations = false;
  for (Task& on_done : upper_cache_.blocked_callbacks) {
    upper_cache_.runtime->post_task(std::move(on_done));
  }
  ASSERT_OK(other_.get_attributes("/builds/own/second"));
}

TEST_F(OfficeCut, ACancelledPendingCallIsHiddenUntilTheUpperCacheIsInvalidated) {
  ASSERT_OK(builder_.create_directory("/builds/earlier"));
  upper_cache_.is_blocked = true;
  builder_.set_timeout(10ms);
  ASSERT_THAT(builder_.create_directory("/builds/tree"), FailsWith(std::errc::timed_out));
  builder_.set_timeout(1s);
  EXPECT_THAT(builder_.get_attributes("/builds/tree"), FailsWith(std::errc::timed_out));
  upper_cache_.is_blocked = false;
  for (Task& on_done : upper_cache_.blocked_callbacks) {
    upper_cache_.runtime->post_task(std::move(on_done));
  }
  ASSERT_OK(builder_.get_attributes("/builds/tree"));
}

// The file's creation lacks an edge-backed lease, but could read the entry under the exclusive one.
TEST_F(OfficeCut, ACreationDoesNotFailBecauseOfAPendingOne) {
  TestClient& writer = cluster_.add_client();
  const InodeId parent_id = writer.get_attributes("/builds/other")->inode_id;
  const auto start_writer_creation = [&](proto::FileType type) {
    return writer.start_attempt([=](client::Operation& operation) {
      return operation.create_object(parent_id, "name", {.type = type}).map([](const auto&) {});
    });
  };
  const Outcome<void> directory = start_writer_creation(proto::FILE_TYPE_DIRECTORY);
  ASSERT_TRUE(
      cluster_.get_world().run_until([&] { return writer.get_status().accepted_sequence != 0; }));
  const Outcome<void> file = start_writer_creation(proto::FILE_TYPE_REGULAR);
  ASSERT_FALSE(directory->has_value());
  EXPECT_FALSE(file->has_value());

  cluster_.run_for(1s);
  EXPECT_THAT(directory->value(), Succeeds());
  EXPECT_THAT(file->value(), FailsWith(std::errc::file_exists));
}

}  // namespace
}  // namespace epochfs
