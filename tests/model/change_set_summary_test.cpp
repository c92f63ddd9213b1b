#include "model/change_set_summary.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/serialization.h"
#include "model/limits.h"

namespace epochfs {
namespace {

using testing::HasSubstr;

proto::ChangeSet make_change_set() {
  proto::ChangeSet change_set;
  change_set.set_first_sequence(3);
  change_set.set_last_sequence(5);
  return change_set;
}

TEST(ChangeSetSummary, CountsEachKindOfRecord) {
  proto::ChangeSet change_set = make_change_set();
  proto::ObjectChange& change = *change_set.add_objects();
  change.add_entries()->set_name("name");
  change.add_writes()->set_data("data");
  change.mutable_access()->add_extended_attributes()->set_name("user.name");
  change.mutable_status()->set_change_time_ns(1);
  change_set.add_charges();

  const ChangeSetSummary summary = summarize_change_set(serialize_message(change_set)).value();

  EXPECT_EQ(summary.first_sequence, 3);
  EXPECT_EQ(summary.last_sequence, 5);
  EXPECT_EQ(summary.record_count, 5);
  EXPECT_EQ(count_records(change), 4);
}

TEST(ChangeSetSummary, RefusesASmallChangeSetWithTooManyRecords) {
  proto::ChangeSet empty_object;
  empty_object.add_objects();
  const std::string object_bytes = serialize_message(empty_object);
  std::string bytes = serialize_message(make_change_set());
  for (uint64_t count = 0; count < kMaxChangeSetRecordCount; ++count) {
    bytes += object_bytes;
  }
  EXPECT_TRUE(summarize_change_set(bytes));
  EXPECT_THAT(summarize_change_set(bytes + object_bytes).error().message,
              HasSubstr("more than 1048576 objects"));
}

TEST(ChangeSetSummary, RefusesTruncatedInput) {
  proto::ChangeSet change_set = make_change_set();
  change_set.add_objects()->add_writes()->set_data("data");
  const std::string bytes = serialize_message(change_set);
  EXPECT_EQ(summarize_change_set(bytes.substr(0, bytes.size() - 1)).error().code,
            std::errc::bad_message);
}

}  // namespace
}  // namespace epochfs
