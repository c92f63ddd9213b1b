#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "storage/append_log.h"
#include "storage/key_value_store.h"
#include "support/simulated_world.h"
#include "support/temporary_directory.h"

namespace epochfs::storage {

using RecordMap = std::map<std::string, std::string>;

// A simulated runtime and an empty directory on the real disk.
class StorageFixture : public testing::Test {
 protected:
  void sync_log(AppendLog& log);

  SimulatedWorld world{1};
  SimulatedProcess& process = world.add_process({.address = "node:1"});
  TemporaryDirectory temporary_directory;
  std::filesystem::path root_directory = temporary_directory.get_path();
};

[[nodiscard]] std::vector<std::string> replay_payloads(AppendLog& log);
[[nodiscard]] RecordMap read_range(const KeyValueReader& reader, std::string_view begin = {},
                                   std::string_view end = {});
[[nodiscard]] proto::WriteBatch make_batch(
    const std::vector<std::pair<std::string, std::optional<std::string>>>& writes);
[[nodiscard]] std::string make_random_bytes(SeededRandom& random, uint64_t size_bytes);

// Returns the files under `directory` whose names contain `name_part`, in ascending order.
[[nodiscard]] std::vector<std::filesystem::path> list_files(const std::filesystem::path& directory,
                                                            std::string_view name_part);
void overwrite_bytes(const std::filesystem::path& path, uint64_t offset, std::string_view bytes);
void flip_bit(const std::filesystem::path& path, uint64_t offset);

}  // namespace epochfs::storage
