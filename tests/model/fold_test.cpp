#include "model/fold.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/change_set_writer.h"
#include "model/limits.h"

namespace epochfs {
namespace {

// Writes and truncations stay near this block boundary, so that they often overlap.
constexpr uint64_t kWindowOffset = kBlockBytes - 20;
constexpr uint64_t kWindowBytes = 40;

struct ObjectState {
  Sequence version = 0;
  uint32_t mode = 0;
  std::map<std::string, InodeId> entries;
  std::map<uint64_t, char> bytes;

  bool operator==(const ObjectState&) const = default;
};
using State = std::map<InodeId, ObjectState>;

void apply_writes(const proto::ObjectChange& change, ObjectState& object) {
  if (change.has_truncation_offset()) {
    object.bytes.erase(object.bytes.lower_bound(change.truncation_offset()), object.bytes.end());
  }
  uint64_t previous_end = 0;
  for (const proto::DataWrite& write : change.writes()) {
    RC_ASSERT(!write.data().empty());
    RC_ASSERT(write.offset() >= previous_end);
    previous_end = write.offset() + write.data().size();
    RC_ASSERT(write.offset() / kBlockBytes == (previous_end - 1) / kBlockBytes);
    for (size_t index = 0; index < write.data().size(); ++index) {
      object.bytes[write.offset() + index] = write.data()[index];
    }
  }
}

// Checks the expectations of `change_set` against `state`, as a shard does, and applies it.
void apply_change_set(const proto::ChangeSet& change_set, State& state) {
  for (const proto::ObjectChange& change : change_set.objects()) {
    RC_ASSERT(state.contains(change.inode_id()) == change.has_expected_version());
    ObjectState& object = state[change.inode_id()];
    RC_ASSERT(object.version == change.expected_version().sequence());
    object.version = change.status().version().sequence();
    if (change.has_access()) {
      object.mode = change.access().mode();
    }
    for (const proto::EntryChange& entry : change.entries()) {
      RC_ASSERT(entry.child_id() != entry.expected_child_id());
      RC_ASSERT(object.entries[entry.name()] == entry.expected_child_id());
      object.entries[entry.name()] = entry.child_id();
    }
    std::erase_if(object.entries, [](const auto& entry) { return entry.second == 0; });
    apply_writes(change, object);
    if (change.is_unreferenced()) {
      state.erase(change.inode_id());
    }
  }
}

uint64_t draw_number(uint64_t limit) {
  return *rc::gen::resize(100, rc::gen::inRange<uint64_t>(0, limit));
}

void add_random_content_change(const ObjectState& object, proto::ObjectChange& change) {
  const std::string name(1, static_cast<char>('a' + draw_number(3)));
  const InodeId expected_id = object.entries.contains(name) ? object.entries.at(name) : 0;
  if (const InodeId child_id = draw_number(3); child_id != expected_id) {
    proto::EntryChange& entry = *change.add_entries();
    entry.set_name(name);
    entry.set_expected_child_id(expected_id);
    entry.set_child_id(child_id);
  }
  if (draw_number(4) == 0) {
    change.set_truncation_offset(kWindowOffset + draw_number(kWindowBytes));
  }
  const uint64_t offset = kWindowOffset + draw_number(kWindowBytes);
  proto::DataWrite& write = *change.add_writes();
  write.set_offset(offset);
  write.mutable_data()->assign(std::min(1 + draw_number(12), kBlockBytes - (offset % kBlockBytes)),
                               static_cast<char>('A' + draw_number(26)));
}

proto::ChangeSet make_random_epoch(const State& state, Sequence sequence) {
  proto::ChangeSet epoch;
  epoch.set_first_sequence(sequence);
  epoch.set_last_sequence(sequence);
  proto::ObjectChange& change = *epoch.add_objects();
  change.mutable_status()->mutable_version()->set_sequence(sequence);
  if (state.size() < 2) {
    change.set_inode_id(sequence);
    change.mutable_access()->set_mode(0644);
    return epoch;
  }
  const auto& [inode_id, object] = draw_number(2) == 0 ? *state.begin() : *state.rbegin();
  change.set_inode_id(inode_id);
  change.mutable_expected_version()->set_sequence(object.version);
  if (draw_number(3) == 0) {
    change.mutable_access()->set_mode(static_cast<uint32_t>(draw_number(0777)));
  }
  add_random_content_change(object, change);
  change.set_is_unreferenced(draw_number(15) == 0);
  return epoch;
}

RC_GTEST_PROP(ChangeSetFolder, FoldedReplayEqualsUnfoldedReplay, ()) {
  State unfolded_state;
  State folded_state;
  Sequence sequence = 0;
  for (int batch_index = 0; batch_index < 4; ++batch_index) {
    std::deque<std::string> epochs;
    ChangeSetFolder folder;
    for (uint64_t epoch_count = 1 + draw_number(40); epoch_count > 0; --epoch_count) {
      const proto::ChangeSet epoch = make_random_epoch(unfolded_state, ++sequence);
      apply_change_set(epoch, unfolded_state);
      folder.append_change_set(epochs.emplace_back(epoch.SerializeAsString()));
    }
    const proto::ChangeSet batch = std::move(folder).take_result();
    RC_ASSERT(batch.last_sequence() == sequence);
    apply_change_set(batch, folded_state);
    RC_ASSERT(folded_state == unfolded_state);
  }
}

TEST(ChangeSetFolder, CreationAndDestructionCancelButKeepTheirCharge) {
  std::deque<std::string> epochs;
  ChangeSetFolder folder;
  for (const Sequence sequence : {1U, 2U}) {
    proto::ChangeSet epoch;
    epoch.set_first_sequence(sequence);
    epoch.set_last_sequence(sequence);
    proto::ObjectChange& change = *epoch.add_objects();
    change.set_inode_id(7);
    change.add_writes()->set_data("temporary");
    if (sequence == 2) {
      change.mutable_expected_version()->set_sequence(1);
      change.set_is_unreferenced(true);
    }
    epoch.add_charges()->mutable_space()->set_bytes(100);
    folder.append_change_set(epochs.emplace_back(epoch.SerializeAsString()));
  }
  const proto::ChangeSet batch = std::move(folder).take_result();
  EXPECT_EQ(batch.objects_size(), 0);
  ASSERT_EQ(batch.charges_size(), 1);
  EXPECT_EQ(batch.charges(0).space().bytes(), 200);
}

// Recovery folds epochs that any client may have encoded.
TEST(ChangeSetFolder, ReadsUnknownAndRepeatedFieldsAsTheParserDoes) {
  proto::ObjectChange change;
  change.set_inode_id(3);
  change.set_is_unreferenced(true);
  // inode_id=7 and is_unreferenced=false, then a group and a fixed32 under known field numbers.
  const std::string overrides("\x08\x07\x40\x00\x13\x08\x01\x14\x0d\x01\x02\x03\x04", 13);
  ChangeSetWriter writer(1, 1, 0);
  writer.append_serialized_object(change.SerializeAsString() + overrides);
  const std::string epoch = std::move(writer).take_result({});

  ChangeSetFolder folder;
  folder.append_change_set(epoch);
  const proto::ChangeSet batch = std::move(folder).take_result();
  ASSERT_EQ(batch.objects_size(), 1);
  EXPECT_EQ(batch.objects(0).inode_id(), 7);
  EXPECT_FALSE(batch.objects(0).is_unreferenced());
}

}  // namespace
}  // namespace epochfs
