#include "storage/file_pack_store.h"

#include <gmock/gmock.h>

#include "base/directory_size.h"
#include "storage/file.h"
#include "storage_fixture.h"

namespace epochfs::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kSlotBytes = 64 * kKiB;

class FilePackStoreTest : public StorageFixture {
 protected:
  static PackStore::Ranges make_ranges(std::initializer_list<uint32_t> slot_indexes) {
    PackStore::Ranges ranges;
    for (const uint32_t slot_index : slot_indexes) {
      proto::PackRange& range = *ranges.Add();
      range.set_offset(slot_index * kSlotBytes);
      range.set_size_bytes(kSlotBytes);
      range.set_data(std::string(kSlotBytes, static_cast<char>('a' + slot_index)));
    }
    return ranges;
  }

  void write_pack(uint64_t pack_id, const PackStore::Ranges& ranges) const {
    get_or_abort(store->write_ranges(pack_id, ranges));
    get_or_abort(store->sync_pack(pack_id));
  }

  // Returns the last byte of each of the first three slots that can be read.
  [[nodiscard]] std::string read_slots(uint64_t pack_id) const {
    std::string bytes;
    for (const std::string& data :
         get_or_abort(store->read_ranges(pack_id, make_ranges({0, 1, 2})))) {
      bytes += data.empty() ? "" : data.substr(kSlotBytes - 1);
    }
    return bytes;
  }

  const std::filesystem::path directory = root_directory / "packs";
  std::shared_ptr<PackStore> store = get_or_abort(open_file_pack_store(directory));
};

TEST_F(FilePackStoreTest, ReopeningKeepsOnlyTheSyncedPacks) {
  write_pack(0x1a, make_ranges({0, 1, 2}));
  write_pack(0x1b, make_ranges({0}));
  get_or_abort(store->write_ranges(0x1c, make_ranges({0})));

  store = get_or_abort(open_file_pack_store(directory));
  EXPECT_THAT(store->list_pack_ids(0, 1), ElementsAre(0x1a));
  EXPECT_THAT(store->list_pack_ids(0x1b, 9), ElementsAre(0x1b));
  EXPECT_EQ(read_slots(0x1a), "abc");
  EXPECT_EQ(read_slots(0x1c), "");
  EXPECT_EQ(list_files(directory, "").size(), 2);
}

TEST_F(FilePackStoreTest, WriteToAnExistingPackKeepsItsOtherSlots) {
  write_pack(1, make_ranges({0, 2}));
  write_pack(1, make_ranges({1}));
  EXPECT_EQ(read_slots(1), "abc");
}

TEST_F(FilePackStoreTest, PunchFreesSpaceUnlessACopySharesTheFile) {
  write_pack(1, make_ranges({0, 1, 2}));
  const uint64_t size_bytes = measure_allocated_bytes(directory);
  std::filesystem::create_hard_link(list_files(directory, "").at(0), root_directory / "copy");
  get_or_abort(store->punch_ranges(1, make_ranges({1})));
  EXPECT_EQ(read_slots(1), "abc");

  std::filesystem::remove(root_directory / "copy");
  get_or_abort(store->punch_ranges(1, make_ranges({1})));
  EXPECT_EQ(read_slots(1), std::string("a\0c", 3));
  EXPECT_EQ(measure_allocated_bytes(directory), size_bytes - kSlotBytes);
}

TEST_F(FilePackStoreTest, DeletionIsIdempotent) {
  write_pack(1, make_ranges({0}));
  EXPECT_TRUE(store->delete_pack(1));
  EXPECT_TRUE(store->delete_pack(1));
  EXPECT_TRUE(store->punch_ranges(1, make_ranges({0})));
  EXPECT_THAT(store->list_pack_ids(0, 9), IsEmpty());
  EXPECT_THAT(list_files(directory, ""), IsEmpty());
}

}  // namespace
}  // namespace epochfs::storage
