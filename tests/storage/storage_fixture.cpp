#include "storage_fixture.h"

#include <fcntl.h>

#include <algorithm>

#include "storage/file.h"

namespace epochfs::storage {

void StorageFixture::sync_log(AppendLog& log) {
  bool is_synced = false;
  log.sync_records([&] { is_synced = true; });
  ASSERT_TRUE(world.run_until([&] { return is_synced; }));
}

std::vector<std::string> replay_payloads(AppendLog& log) {
  std::vector<std::string> payloads;
  log.replay_records(
      [&](AppendLog::Position, std::string_view record) { payloads.emplace_back(record); });
  return payloads;
}

RecordMap read_range(const KeyValueReader& reader, std::string_view begin, std::string_view end) {
  RecordMap records;
  reader.scan_range(begin, end, [&](std::string_view key, std::string_view value) {
    EXPECT_TRUE(records.empty() || records.rbegin()->first < key);
    records.emplace(key, value);
    return true;
  });
  return records;
}

proto::WriteBatch make_batch(
    const std::vector<std::pair<std::string, std::optional<std::string>>>& writes) {
  proto::WriteBatch batch;
  for (const auto& [key, value] : writes) {
    proto::KeyValueWrite& write = *batch.add_writes();
    write.set_key(key);
    if (value) {
      write.set_value(*value);
    }
  }
  return batch;
}

std::string make_random_bytes(SeededRandom& random, uint64_t size_bytes) {
  std::string bytes(size_bytes, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(random.draw_number()); });
  return bytes;
}

std::vector<std::filesystem::path> list_files(const std::filesystem::path& directory,
                                              std::string_view name_part) {
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file() &&
        entry.path().filename().string().find(name_part) != std::string::npos) {
      paths.push_back(entry.path());
    }
  }
  std::ranges::sort(paths);
  return paths;
}

void overwrite_bytes(const std::filesystem::path& path, uint64_t offset, std::string_view bytes) {
  get_or_abort(get_or_abort(File::open_path(path, O_WRONLY)).write_range(offset, bytes));
}

void flip_bit(const std::filesystem::path& path, uint64_t offset) {
  const char byte = get_or_abort(read_file(path)).at(offset);
  overwrite_bytes(path, offset, std::string(1, static_cast<char>(byte ^ 1)));
}

}  // namespace epochfs::storage
