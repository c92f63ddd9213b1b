#pragma once

#include <string>
#include <string_view>

// The encoding of physical values (docs/formats.md). A leader compresses each value once, for the
// network, the logs and the stores of all replicas.
namespace epochfs::storage {

[[nodiscard]] std::string compress_value(std::string_view value);
// Terminates the process if `encoding` is malformed: the store has verified its checksum.
[[nodiscard]] std::string decompress_value(std::string_view encoding);

}  // namespace epochfs::storage
