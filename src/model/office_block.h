#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

// A block in the office cache is a value under its own digest: a salt, and the data without its
// trailing zeros. The salt is specific to one data version of one file, and a shard reveals salts
// and digests only to readers of the file. So no other client can address a value, not even to
// confirm a guess of its data.
namespace epochfs {

inline constexpr size_t kBlockSaltBytes = 16;

// Returns nullopt for data that is too short to be worth a lookup.
[[nodiscard]] inline std::optional<std::string> make_office_value(std::string_view salt,
                                                                  std::string_view data) {
  constexpr size_t kMinDataBytes = 64;
  data = data.substr(0, data.find_last_not_of('\0') + 1);
  if (data.size() < kMinDataBytes) {
    return std::nullopt;
  }
  std::string value(salt);
  value.append(data);
  return value;
}

}  // namespace epochfs
