#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "scenario/load_client.h"

namespace epochfs::scenario {

struct BuildMixOptions {
  uint64_t seed = 0;  // Selects the content of the files.
  uint64_t file_bytes = 0;
  // Also makes a temporary file per output, and removes the outputs beyond `retained_file_count`.
  bool has_deletions = false;
  uint64_t retained_file_count = 0;
};

// What a BuildMix has left in its directory: the outputs in [first_index, end_index).
struct BuildResult {
  InodeId directory_id = 0;
  uint64_t first_index = 0;
  uint64_t end_index = 0;
  uint64_t mutation_count = 0;
  uint64_t temporary_mutation_count = 0;  // Those on temporary files, which folding can remove.
};

// The mutations of a compiler: each output is created under a temporary name, written, made
// read-only and renamed, in directories of 64.
class BuildMix {
 public:
  BuildMix(LoadClient& client, const BuildMixOptions& options)
      : client_(client), options_(options) {}

  // Must precede the first output.
  Result<void> create_root_directory(InodeId parent_id, std::string_view name);
  Result<void> add_output();
  Result<void> add_outputs_until(uint64_t mutation_count);
  [[nodiscard]] const BuildResult& get_result() const { return result_; }

 private:
  Result<void> unlink_file(InodeId directory_id, const std::string& name);
  Result<void> remove_oldest_output();

  LoadClient& client_;
  BuildMixOptions options_;
  BuildResult result_;
  std::deque<InodeId> subdirectory_ids_;
  std::string content_;
};

// Fails unless the directory holds exactly the outputs of `result`, with their modes and contents.
Result<void> verify_build(LoadClient& client, const BuildMixOptions& options,
                          const BuildResult& result);

}  // namespace epochfs::scenario
