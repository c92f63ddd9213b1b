#include "storage/rocksdb_damage.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/units.h"
#include "storage/rocksdb_database.h"

namespace epochfs::storage {
namespace {

// Exceeds the length of every key.
constexpr size_t kMaxKeyBytes = 2 * kKiB;

// Returns the greatest string for which `predicate` holds. It must hold for all smaller strings.
std::string find_last_key(absl::FunctionRef<bool(const std::string&)> predicate) {
  std::string key;
  while (key.size() < kMaxKeyBytes && key < kKeyLimit && predicate(key + '\0')) {
    unsigned byte = 0;
    for (unsigned bit = 0x80; bit != 0; bit /= 2) {
      byte |= predicate(key + static_cast<char>(byte | bit)) ? bit : 0;
    }
    key.push_back(static_cast<char>(byte));
  }
  return key;
}

}  // namespace

std::optional<LiveFile> find_named_table(rocksdb::DB& database, const std::string& error_message) {
  const std::vector<LiveFile> files = list_live_files(database);
  const auto table = std::ranges::find_if(files, [&](const LiveFile& file) {
    return file.is_table() && error_message.find("/" + file.get_name()) != std::string::npos;
  });
  return table == files.end() ? std::nullopt : std::optional(*table);
}

// An iterator fails without naming its key, but reads no value at or above its upper bound.
std::optional<std::string> find_unreadable_value(rocksdb::DB& database,
                                                 const rocksdb::ReadOptions& options,
                                                 std::string_view begin) {
  std::string key = find_last_key([&](const std::string& end) {
    if (end <= begin) {
      return true;
    }
    const rocksdb::Slice upper_bound(end);
    const auto iterator = create_iterator(database, options, &upper_bound);
    iterator->Seek(begin);
    return iterator->status().ok();
  });
  std::string value;
  return is_damage(database.Get(options, key, &value)) ? std::optional(std::move(key))
                                                       : std::nullopt;
}

}  // namespace epochfs::storage
