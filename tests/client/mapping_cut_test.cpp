// The write-back of mapped pages in a long cut of an office.
#include <algorithm>
#include <filesystem>

#include "base/probe.h"
#include "client/client_fixture.h"
#include "model/limits.h"
#include "support/temporary_directory.h"

namespace epochfs::client {
namespace {

class MappingCut : public testing::Test {
 protected:
  MappingCut() {
    file_id_ = mapper_.create_file("/d/mapped", content_).value();
    mapper_.get_client().add_reference(file_id_);
    EXPECT_THAT(mapper_.create_directory("/d/own"), Succeeds());
    EXPECT_THAT(mapper_.flush_mutations(), Succeeds());
  }

  Result<void> reserve_pages() {
    return mapper_.run_attempt([this](Operation& operation) {
      return operation.reserve_pages(file_id_, 0, content_.size());
    });
  }

  Result<uint64_t> write_back_page(uint64_t offset) {
    const std::string page(4 * kKiB, 'x');
    content_.replace(offset, page.size(), page);
    return mapper_.run_attempt([&](Operation& operation) {
      return operation.write_data(file_id_, offset, page, {.is_write_back = true});
    });
  }

  // Ends the edge backing of the file.
  void share_file() {
    for (int round = 0; round < 8; ++round) {
      for (TestClient* writer : {&mapper_, &other_}) {
        ASSERT_OK(writer->write_file("/d/mapped", 0, "shared"));
      }
    }
    ASSERT_OK(reserve_pages());
    ASSERT_OK(mapper_.create_file("/d/own/first"));
    cluster_.run_for(200ms);
  }

  std::string content_ = make_content(2 * kBlockBytes);
  SimulatedCluster cluster_{{.site_count = 2}};
  TestClient& mapper_ = add_writer(cluster_, "/d", {.client = {.memory_limit_bytes = 8 * kMiB}});
  TestClient& other_ = cluster_.add_client({.site_index = 1});
  InodeId file_id_ = 0;
};

TEST_F(MappingCut, AWriteBackNeedsNeitherTheLeaseNorItsEvictedBlock) {
  ASSERT_OK(reserve_pages());
  ASSERT_OK(mapper_.create_file("/d/own/large", make_content(2 * kMiB)));
  ASSERT_OK(mapper_.flush_mutations());
  cluster_.cut_site(0);
  cluster_.run_for(40s);
  for (const uint64_t offset : {4 * kKiB, 20 * kKiB, kBlockBytes}) {
    ASSERT_OK(write_back_page(offset));
  }
  cluster_.run_for(1s);
  cluster_.heal_all_cuts();
  EXPECT_EQ(other_.read_file("/d/mapped"), content_);
  EXPECT_EQ(mapper_.read_file("/d/mapped"), content_);
  EXPECT_EQ(mapper_.get_client().get_discard_count(), 0);
}

TEST_F(MappingCut, AReadSeesAWriteBackToAnEvictedBlockAfterAShortCut) {
  ASSERT_OK(reserve_pages());
  ASSERT_OK(mapper_.create_file("/d/own/large", make_content(2 * kMiB)));
  ASSERT_OK(mapper_.flush_mutations());
  const SessionId session_id = mapper_.get_status().session_id;
  cluster_.cut_site(0);
  ASSERT_OK(write_back_page(4 * kKiB));
  cluster_.heal_all_cuts();
  EXPECT_EQ(mapper_.read_file("/d/mapped"), content_);
  EXPECT_EQ(mapper_.get_status().session_id, session_id);
}

TEST_F(MappingCut, ALostWriteBackDiscardsNoOtherMutationThatHasReturned) {
  share_file();
  cluster_.cut_site(0);
  ASSERT_OK(mapper_.create_file("/d/own/earlier"));
  ASSERT_OK(write_back_page(0));
  EXPECT_THAT(mapper_.create_file("/d/own/later"), FailsWith(std::errc::timed_out));
  ASSERT_OK(other_.write_file("/d/mapped", 0, "other"));
  cluster_.heal_all_cuts();
  EXPECT_THAT(other_.list_directory("/d/own").value(), testing::ElementsAre("earlier", "first"));
}

TEST_F(MappingCut, ALostWriteBackLeavesNoRejectedSession) {
  share_file();
  const SessionId session_id = mapper_.get_status().session_id;
  cluster_.cut_site(0);
  ASSERT_OK(write_back_page(0));
  ASSERT_OK(other_.write_file("/d/mapped", 0, "other"));
  cluster_.heal_all_cuts();
  cluster_.run_for(20s);
  EXPECT_EQ(mapper_.get_client().get_discard_count(), 1);
  EXPECT_FALSE(cluster_.query_session(session_id)->has_rejected_epoch());
}

TEST_F(MappingCut, AWriteBackBeneathAPendingRenameIsSavedOnTheEdges) {
  for (int round = 0; round < 8; ++round) {
    ASSERT_OK(other_.create_directory(fmt::format("/other-{}", round)));
    ASSERT_OK(mapper_.rename_path("/d", "/e"));
    ASSERT_OK(mapper_.rename_path("/e", "/d"));
  }
  ASSERT_OK(reserve_pages());
  cluster_.cut_site(0);
  const Sequence previous_sequence = mapper_.get_status().accepted_sequence;
  const auto rename = mapper_.start_attempt([](Operation& operation) {
    return operation.rename_entry(kRootInodeId, "d", kRootInodeId, "e", RenameMode::kReplace);
  });
  ASSERT_EQ(mapper_.get_status().accepted_sequence, previous_sequence + 1);
  ASSERT_OK(write_back_page(0));
  cluster_.run_for(40s);
  ASSERT_FALSE(rename->has_value());
  cluster_.heal_all_cuts();
  cluster_.run_for(20s);
  EXPECT_THAT(*rename, testing::Optional(Succeeds()));
  EXPECT_EQ(other_.read_file("/e/mapped"), content_);
  EXPECT_EQ(mapper_.get_client().get_discard_count(), 0);
}

TEST_F(MappingCut, AWriteBackWaitsForAPendingChangeOfItsFileOnlyWithinTheLease) {
  share_file();
  const SessionId session_id = mapper_.get_status().session_id;
  cluster_.cut_site(0);
  const auto change = mapper_.start_attempt([this](Operation& operation) {
    return operation.set_attributes(file_id_, {.access_time_ns = 1}).map([](const InodeView&) {});
  });
  ASSERT_OK(write_back_page(0));
  EXPECT_TRUE(mapper_.get_status().is_lease_valid);
  ASSERT_FALSE(change->has_value());
  cluster_.heal_all_cuts();
  EXPECT_EQ(other_.read_file("/d/mapped"), content_);
  EXPECT_THAT(*change, testing::Optional(Succeeds()));
  EXPECT_EQ(mapper_.get_status().session_id, session_id);
}

// The parameter is the duration of the cut after the write-backs.
class SpilledEpochs : public testing::TestWithParam<Duration> {
 protected:
  void SetUp() override {
    const InodeId file_id =
        mapper_.create_file("/d/mapped", std::string(content_.size(), 'x')).value();
    mapper_.get_client().add_reference(file_id);
    ASSERT_OK(mapper_.flush_mutations());
    for (uint64_t offset = 0; offset < content_.size(); offset += kBlockBytes) {
      ASSERT_OK(mapper_.run_attempt([&](Operation& operation) {
        return operation.reserve_pages(file_id, offset, kBlockBytes);
      }));
    }
    const uint64_t spill_count = get_probe_counts()["client.epoch_spilled"];
    cluster_.cut_site(0);
    cluster_.run_for(17s);
    if (is_mapper_isolated_) {
      cluster_.isolate_host(mapper_.get_address());
    }
    for (uint64_t offset = 0; offset < content_.size(); offset += kBlockBytes) {
      ASSERT_OK(mapper_.run_attempt([&](Operation& operation) {
        return operation.write_data(file_id, offset, content_.substr(offset, kBlockBytes),
                                    {.is_write_back = true});
      }));
    }
    cluster_.run_for(GetParam());
    EXPECT_GT(get_probe_counts()["client.epoch_spilled"], spill_count);
  }

  // The file has no name, so only its descriptor leads to it.
  void truncate_spill_file() const {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      if (std::error_code error;
          read_symlink(entry.path(), error).parent_path() == directory_.get_path()) {
        resize_file(entry.path(), 0);
        return;
      }
    }
    FAIL() << "no descriptor of the spill file";
  }

  std::string read_from_other_site() {
    return cluster_.add_client({.site_index = 1}).read_file("/d/mapped").value();
  }

  bool is_mapper_isolated_ = false;
  const TemporaryDirectory directory_;
  const std::string content_ = make_content(2 * kMiB);
  SimulatedCluster cluster_{{.site_count = 2}};
  TestClient& mapper_ = add_writer(
      cluster_, "/d",
      {.client = {.memory_limit_bytes = 2 * kMiB, .spill_directory_path = directory_.get_path()}});
};

TEST_P(SpilledEpochs, ReachTheServersAfterTheCut) {
  cluster_.heal_all_cuts();
  EXPECT_TRUE(read_from_other_site() == content_);
  EXPECT_EQ(mapper_.get_client().get_discard_count(), 0);
}

TEST_P(SpilledEpochs, AreRecoveredFromTheEdgesIfTheirFileIsDamaged) {
  truncate_spill_file();
  cluster_.heal_all_cuts();
  EXPECT_TRUE(read_from_other_site() == content_);
  ASSERT_OK(mapper_.create_directory("/d/later"));
  EXPECT_EQ(mapper_.get_client().get_discard_count(), 0);
}

// The edges have received none of the epochs.
class UnsavedSpilledEpochs : public SpilledEpochs {
 protected:
  UnsavedSpilledEpochs() { is_mapper_isolated_ = true; }
};

TEST_P(UnsavedSpilledEpochs, ReachTheServersAfterTheCut) {
  cluster_.heal_all_cuts();
  EXPECT_TRUE(read_from_other_site() == content_);
  EXPECT_EQ(mapper_.get_client().get_discard_count(), 0);
}

TEST_P(UnsavedSpilledEpochs, AreDiscardedIfTheirFileIsDamaged) {
  truncate_spill_file();
  cluster_.heal_all_cuts();
  const std::string data = read_from_other_site();
  cluster_.run_for(5s);
  const size_t saved_bytes = std::ranges::mismatch(data, content_).in1 - data.begin();
  EXPECT_GT(saved_bytes, 0);
  EXPECT_LT(saved_bytes, content_.size());
  EXPECT_TRUE(data.substr(saved_bytes) == std::string(content_.size() - saved_bytes, 'x'));
  const auto report = mapper_.get_client().acknowledge_discarded_epochs();
  ASSERT_TRUE(report);
  EXPECT_THAT(report->paths, testing::ElementsAre("d/mapped"));
  ASSERT_OK(mapper_.create_directory("/d/later"));
}

INSTANTIATE_TEST_SUITE_P(CutDurations, UnsavedSpilledEpochs,
                         testing::Values(Duration(1s), Duration(30s)));
INSTANTIATE_TEST_SUITE_P(CutDurations, SpilledEpochs, testing::Values(Duration(1s), Duration(30s)));

TEST(SavedMutations, AWriteBackIsSavedWithoutACaller) {
  SimulatedCluster cluster;
  TestClient& mapper = add_writer(
      cluster, "/d",
      {.client = {.saves_each_mutation = true, .fold_duration = 1h, .epoch_duration = 1h}});
  const InodeId file_id = mapper.create_file("/d/mapped", "old").value();
  mapper.get_client().add_reference(file_id);
  ASSERT_OK(mapper.run_attempt(
      [&](Operation& operation) { return operation.reserve_pages(file_id, 0, 3); }));
  cluster.run_for(1s);
  ASSERT_OK(mapper.run_attempt([&](Operation& operation) {
    return operation.write_data(file_id, 0, "new", {.is_write_back = true});
  }));
  cluster.run_for(100ms);
  mapper.crash_client();
  EXPECT_EQ(cluster.add_client({}).read_file("/d/mapped"), "new");
}

}  // namespace
}  // namespace epochfs::client
