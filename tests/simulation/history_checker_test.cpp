// Shows that the checker rejects a violation of each promise, and accepts its legal counterpart.
#include "simulation/history_checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

namespace epochfs {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr SessionId kWriter = 1;
constexpr SessionId kReader = 2;
constexpr SessionId kWriterSuccessor = 3;
constexpr InodeId kFileId = 10;
constexpr std::errc kAbsent = std::errc::no_such_file_or_directory;

class CheckHistory : public testing::Test {
 protected:
  void add_event(SessionId session_id, decltype(HistoryEvent::body) body) {
    history_.push_back({.client_name = session_id == kReader ? "reader" : "writer",
                        .session_id = session_id,
                        .body = std::move(body)});
  }

  void add_create(SessionId session_id, Sequence sequence, const std::string& name,
                  InodeId inode_id) {
    add_event(session_id,
              CallEvent{{.kind = CallKind::kCreate, .inode_id = kRootInodeId, .name = name},
                        {.inode_id = inode_id},
                        sequence});
  }

  // Makes the last call a pending mutation. `return_index` is SIZE_MAX if it never returns.
  void mark_pending(size_t return_index, bool is_repeated) {
    auto& call = std::get<CallEvent>(history_.back().body);
    call.is_pending = true;
    call.is_repeated = std::make_shared<bool>(is_repeated);
    call.outcome.return_index = std::make_shared<size_t>(return_index);
  }

  void add_lookup(SessionId session_id, const std::string& name, CallOutcome outcome) {
    add_event(session_id,
              CallEvent{{.kind = CallKind::kLookUp, .inode_id = kRootInodeId, .name = name},
                        std::move(outcome)});
  }

  void add_write(Sequence sequence, uint64_t size_bytes) {
    add_event(kWriter,
              CallEvent{{.kind = CallKind::kWrite, .inode_id = kFileId, .size_bytes = size_bytes},
                        {},
                        sequence});
  }

  // Returns an empty string if the history is legal.
  std::string find_violation(Sequence writer_committed_sequence, uint64_t capacity_bytes = 0) {
    const Result<void> result = check_history(
        history_, {{{kWriter, writer_committed_sequence}, {kReader, 9}, {kWriterSuccessor, 9}},
                   capacity_bytes});
    return result ? "" : result.error().message;
  }

  History history_;
};

TEST_F(CheckHistory, SavedMutationMustSurvive) {
  add_create(kWriter, 1, "a", kFileId);
  add_event(kWriter, SaveEvent{.start_index = 1});

  EXPECT_EQ(find_violation(1), "");
  EXPECT_THAT(find_violation(0), HasSubstr("P1"));
}

TEST_F(CheckHistory, CommittedMutationMustBeVisibleAtOnce) {
  add_create(kWriter, 1, "a", kFileId);
  add_lookup(kReader, "a", {.error = kAbsent});

  EXPECT_EQ(find_violation(0), "");
  EXPECT_THAT(find_violation(1), HasSubstr("expected success"));
}

TEST_F(CheckHistory, LostMutationIsVisibleOnlyToItsSession) {
  add_create(kWriter, 1, "a", kFileId);
  add_lookup(kWriter, "a", {.inode_id = kFileId});
  EXPECT_EQ(find_violation(0), "");

  add_lookup(kReader, "a", {.inode_id = kFileId});
  EXPECT_THAT(find_violation(0), HasSubstr("expected ENOENT"));
}

TEST_F(CheckHistory, PendingMutationMayReturnOnlyIfCommitted) {
  add_create(kWriter, 1, "a", kFileId);
  mark_pending(/*return_index=*/1, /*is_repeated=*/false);

  EXPECT_EQ(find_violation(1), "");
  EXPECT_THAT(find_violation(0), HasSubstr("P1"));
}

TEST_F(CheckHistory, PendingMutationMayBeRepeatedOnlyIfDropped) {
  add_create(kWriter, 1, "a", kFileId);
  mark_pending(SIZE_MAX, /*is_repeated=*/true);

  EXPECT_EQ(find_violation(0), "");
  EXPECT_THAT(find_violation(1), HasSubstr("repeated"));
}

TEST_F(CheckHistory, DroppedPendingMutationMustBeInvisibleEvenToItsSession) {
  add_create(kWriter, 1, "a", kFileId);
  mark_pending(SIZE_MAX, /*is_repeated=*/false);
  add_lookup(kWriter, "a", {.inode_id = kFileId});

  EXPECT_EQ(find_violation(1), "");
  EXPECT_THAT(find_violation(0), HasSubstr("expected ENOENT"));
}

TEST_F(CheckHistory, DataMustNotOvertakeAnEarlierChmod) {
  add_create(kWriter, 1, "a", kFileId);
  add_event(
      kWriter,
      CallEvent{{.kind = CallKind::kSetAttributes, .inode_id = kFileId, .changes = {.mode = 0600}},
                {},
                2});
  add_write(3, 6);
  ObjectAttributes attributes{kFileId};
  attributes.access.set_type(proto::FILE_TYPE_REGULAR);
  attributes.access.set_mode(0644);
  attributes.access.add_parent_ids(kRootInodeId);
  attributes.status.set_size_bytes(6);
  attributes.status.mutable_version()->set_session_id(kWriter);
  attributes.status.mutable_version()->set_sequence(1);
  add_lookup(kReader, "a", {.inode_id = kFileId, .attributes = attributes});

  for (const Sequence committed_sequence : {1, 2, 3}) {
    EXPECT_THAT(find_violation(committed_sequence), HasSubstr("expected"));
  }
  ObjectAttributes& answer = *std::get<CallEvent>(history_.back().body).outcome.attributes;
  answer.access.set_mode(0600);
  answer.status.mutable_version()->set_sequence(3);
  EXPECT_EQ(find_violation(3), "");
}

TEST_F(CheckHistory, SessionMustNotAnswerAfterItsLeaseWasTakenOver) {
  add_create(kWriter, 1, "a", kFileId);
  add_create(kReader, 1, "a", kFileId + 1);
  EXPECT_EQ(find_violation(0), "");

  add_lookup(kWriter, "a", {.inode_id = kFileId});
  EXPECT_THAT(find_violation(0), HasSubstr("P4"));
}

TEST_F(CheckHistory, MutationAfterALossNeedsAnAcknowledgement) {
  add_create(kWriter, 1, "a", kFileId);
  add_create(kWriterSuccessor, 1, "b", kFileId + 1);
  EXPECT_THAT(find_violation(0), HasSubstr("P3"));

  history_.pop_back();
  add_event(kWriterSuccessor, DiscardAcknowledgedEvent{{kWriter, 1, 1}});
  add_create(kWriterSuccessor, 1, "b", kFileId + 1);
  EXPECT_EQ(find_violation(0), "");
  EXPECT_THAT(find_violation(1), HasSubstr("no mutation was lost"));
}

TEST_F(CheckHistory, AcceptedStateMustFitTheCapacity) {
  add_create(kWriter, 1, "a", kFileId);
  add_write(2, 5000);

  EXPECT_EQ(find_violation(2, 8000), "");
  EXPECT_THAT(find_violation(2, 4000), HasSubstr("P5"));
}

TEST_F(CheckHistory, CreateMustWorkWhileMostSpaceIsFree) {
  add_event(kWriter, CallEvent{{.kind = CallKind::kCreate, .inode_id = kRootInodeId, .name = "a"},
                               {.error = std::errc::no_space_on_device}});

  EXPECT_EQ(find_violation(0, 2000), "");
  EXPECT_THAT(find_violation(0, 8000), HasSubstr("expected success"));
}

// The writer truncates a file that fills the capacity. Then a create of the reader gives ENOSPC.
class RefusalAfterTruncation : public CheckHistory {
 protected:
  static constexpr Sequence kTruncationSequence = 3;

  RefusalAfterTruncation() {
    add_create(kWriter, 1, "a", kFileId);
    add_write(2, 90'000);
    add_event(kWriter, CallEvent{{.kind = CallKind::kSetAttributes,
                                  .inode_id = kFileId,
                                  .changes = {.size_bytes = 0}},
                                 {},
                                 kTruncationSequence});
    add_event(kReader, CallEvent{{.kind = CallKind::kCreate, .inode_id = kRootInodeId, .name = "b"},
                                 {.error = std::errc::no_space_on_device}});
    std::get<CallEvent>(history_.back().body).outcome.start_index = history_.size() - 1;
  }

  // Both times count from the start of the create.
  bool is_legal(Duration refusal_time, Duration commit_time) {
    history_.back().time = refusal_time;
    facts_.commit_times[{kWriter, kTruncationSequence}] = commit_time;
    return check_history(history_, facts_).has_value();
  }

  HistoryFacts facts_{.committed_sequences = {{kWriter, kTruncationSequence}, {kReader, 0}},
                      .capacity_bytes = 100'000};
};

TEST_F(RefusalAfterTruncation, IsLegalOnlyAfterTheTimeoutOfASilentWriter) {
  EXPECT_TRUE(is_legal(5s, 60s));
  EXPECT_FALSE(is_legal(4s, 60s));
  EXPECT_FALSE(is_legal(60s, 4s));
  std::get<CallEvent>(history_.back().body).outcome.start_time = 6s;
  EXPECT_FALSE(is_legal(10s, 60s));
}

TEST_F(RefusalAfterTruncation, IsLegalOnlyBeforeTheRecoveryOfAnExpiredWriter) {
  facts_.expiry_sequences[kWriter] = kTruncationSequence - 1;
  facts_.expiry_times[kWriter] = 0s;
  EXPECT_TRUE(is_legal(1s, 60s));
  EXPECT_FALSE(is_legal(1s, 0s));
  facts_.expiry_times[kWriter] = 2s;
  EXPECT_FALSE(is_legal(1s, 60s));
}

TEST_F(RefusalAfterTruncation, IsNeverLegalForTheWriterItself) {
  history_.back().session_id = kWriter;
  EXPECT_FALSE(is_legal(5s, 60s));
}

TEST_F(RefusalAfterTruncation, IsLegalForAThreadOfTheWriterThatStartedBeforeIt) {
  history_.back().session_id = kWriter;
  history_[history_.size() - 2].time = 2s;
  std::get<CallEvent>(history_.back().body).outcome.start_time = 1s;
  EXPECT_TRUE(is_legal(3s, 60s));
  std::get<CallEvent>(history_.back().body).outcome.start_time = 2s;
  EXPECT_FALSE(is_legal(3s, 60s));
}

TEST_F(CheckHistory, DeletionMustWorkWithoutFreeSpace) {
  add_create(kWriter, 1, "a", kFileId);
  add_event(kWriter, CallEvent{{.kind = CallKind::kUnlink, .inode_id = kRootInodeId, .name = "a"},
                               {.error = std::errc::no_space_on_device}});

  EXPECT_THAT(find_violation(1, 8000), HasSubstr("expected success"));
}

}  // namespace
}  // namespace epochfs
