#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <random>
#include <string>

#include "base/result.h"

namespace epochfs::scenario {

// The calls of one process in a tree of common headers, one tool, and a directory per mount. Each
// method times its calls and checks their results.
//
// The edits are numbered from 1 and visit the most popular headers in turn. The version of one
// header therefore proves a minimum version of every other one (P2), also between load machines.
class SharedTreeWorkload {
 public:
  using CallObserver = std::function<void(std::string_view name, const std::filesystem::path& path,
                                          double latency_seconds)>;

  // `visible_edit_count` is shared by the processes of this machine. It counts the edits that have
  // returned, or that a read has observed.
  SharedTreeWorkload(std::filesystem::path tree_path, uint32_t mount_index,
                     std::atomic<uint64_t>& visible_edit_count, CallObserver on_call);

  Result<void> create_tree();
  Result<void> create_build_directory();

  // Concatenates headers chosen by Zipf's law, runs the tool on them, and publishes its output with
  // a rename between directories. Returns the hash of the output.
  Result<uint64_t> build_output();
  // Overwrites a header, replaces it with a rename, or changes its mode and then overwrites it.
  Result<void> edit_header(uint64_t edit_number);

  Result<void> verify_headers(uint64_t final_edit_count);
  Result<void> verify_output(uint32_t mount_index, uint64_t expected_hash);

 private:
  [[nodiscard]] std::filesystem::path get_header_path(uint32_t header_index) const;
  [[nodiscard]] std::filesystem::path get_build_path(uint32_t mount_index) const;
  Result<std::string> read_header(uint32_t header_index);
  Result<std::string> read_file(const std::filesystem::path& path);
  Result<void> write_file(const std::filesystem::path& path, std::string_view content);
  Result<void> set_mode(const std::filesystem::path& path, mode_t mode);
  Result<void> rename_file(const std::filesystem::path& source,
                           const std::filesystem::path& destination);
  Result<void> run_tool(const std::filesystem::path& input, const std::filesystem::path& output);
  // `call` returns -1 and sets errno if it fails.
  Result<void> time_system_call(std::string_view name, const std::filesystem::path& path,
                                absl::FunctionRef<int()> call);

  std::filesystem::path tree_path_;
  uint32_t mount_index_;
  std::atomic<uint64_t>& visible_edit_count_;
  CallObserver on_call_;
  std::mt19937_64 random_;
  std::discrete_distribution<uint32_t> header_distribution_;
};

}  // namespace epochfs::scenario
