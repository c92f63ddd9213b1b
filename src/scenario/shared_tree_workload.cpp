#include "scenario/shared_tree_workload.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <utility>

#include "base/file_descriptor.h"
#include "base/whole_file.h"
#include "local_cluster/process.h"
#include "scenario/latency_histogram.h"

namespace epochfs::scenario {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kHeaderCount = 200;
constexpr uint32_t kEditedHeaderCount = 8;
constexpr uint32_t kHeadersPerOutput = 10;
constexpr size_t kHeaderBytes = 256;
constexpr Duration kToolTimeout = std::chrono::hours(1);

enum class EditKind : uint8_t { kChangeMode, kOverwrite, kReplace };
constexpr uint64_t kEditKindCount = 3;

uint64_t get_version_after(uint32_t header_index, uint64_t edit_count) {
  return header_index < kEditedHeaderCount
             ? (edit_count + kEditedHeaderCount - 1 - header_index) / kEditedHeaderCount
             : 0;
}

uint64_t get_edit_number(uint32_t header_index, uint64_t version) {
  return version == 0 ? 0 : ((version - 1) * kEditedHeaderCount) + header_index + 1;
}

EditKind get_edit_kind(uint32_t header_index, uint64_t version) {
  return static_cast<EditKind>((header_index + version) % kEditKindCount);
}

// The bits of the group and of others count the edits of kind kChangeMode.
mode_t get_header_mode(uint32_t header_index, uint64_t version) {
  return S_IRUSR | S_IWUSR | (((header_index + version) / kEditKindCount) & (S_IRWXG | S_IRWXO));
}

std::string make_header(uint32_t header_index, uint64_t version) {
  return fmt::format("{:<{}}{:>{}}", version, kHeaderBytes / 2,
                     fmt::format("{} {}", header_index, version), kHeaderBytes / 2);
}

void raise_count(std::atomic<uint64_t>& count, uint64_t minimum) {
  for (uint64_t value = count; value < minimum && !count.compare_exchange_weak(value, minimum);) {
  }
}

}  // namespace

SharedTreeWorkload::SharedTreeWorkload(fs::path tree_path, uint32_t mount_index,
                                       std::atomic<uint64_t>& visible_edit_count,
                                       CallObserver on_call)
    : tree_path_(std::move(tree_path)),
      mount_index_(mount_index),
      visible_edit_count_(visible_edit_count),
      on_call_(std::move(on_call)),
      random_(mount_index),
      header_distribution_(kHeaderCount, 0.5, kHeaderCount + 0.5,
                           [](double rank) { return 1 / rank; }) {}

Result<void> SharedTreeWorkload::create_tree() {
  for (const fs::path& path : {tree_path_, tree_path_ / "include", tree_path_ / "build"}) {
    RETURN_IF_ERROR(time_system_call("mkdir", path, [&] { return mkdir(path.c_str(), S_IRWXU); }));
  }
  for (uint32_t index = 0; index < kHeaderCount; ++index) {
    RETURN_IF_ERROR(write_file(get_header_path(index), make_header(index, 0)));
    RETURN_IF_ERROR(set_mode(get_header_path(index), get_header_mode(index, 0)));
  }
  ASSIGN_OR_RETURN(const std::string program, read_whole_file("/bin/cp"));
  RETURN_IF_ERROR(write_file(tree_path_ / "cp", program));
  return set_mode(tree_path_ / "cp", S_IRWXU);
}

Result<void> SharedTreeWorkload::create_build_directory() {
  const fs::path directory = get_build_path(mount_index_);
  for (const fs::path& path : {directory, directory / "tmp"}) {
    RETURN_IF_ERROR(time_system_call("mkdir", path, [&] { return mkdir(path.c_str(), S_IRWXU); }));
  }
  return {};
}

Result<uint64_t> SharedTreeWorkload::build_output() {
  std::string source;
  for (uint32_t count = 0; count < kHeadersPerOutput; ++count) {
    ASSIGN_OR_RETURN(const std::string header, read_header(header_distribution_(random_)));
    source += header;
  }
  const fs::path directory = get_build_path(mount_index_);
  RETURN_IF_ERROR(write_file(directory / "source", source));
  RETURN_IF_ERROR(run_tool(directory / "source", directory / "tmp/output"));
  RETURN_IF_ERROR(rename_file(directory / "tmp/output", directory / "output"));
  const uint64_t hash = XXH3_64bits(source.data(), source.size());
  RETURN_IF_ERROR(verify_output(mount_index_, hash));
  return hash;
}

Result<void> SharedTreeWorkload::edit_header(uint64_t edit_number) {
  const uint32_t header_index = (edit_number - 1) % kEditedHeaderCount;
  const uint64_t version = get_version_after(header_index, edit_number);
  const EditKind kind = get_edit_kind(header_index, version);
  const fs::path path = kind == EditKind::kReplace ? get_build_path(mount_index_) / "header"
                                                   : get_header_path(header_index);
  if (kind == EditKind::kChangeMode) {
    RETURN_IF_ERROR(set_mode(path, get_header_mode(header_index, version)));
  }
  RETURN_IF_ERROR(write_file(path, make_header(header_index, version)));
  if (kind == EditKind::kReplace) {
    RETURN_IF_ERROR(set_mode(path, get_header_mode(header_index, version)));
    RETURN_IF_ERROR(rename_file(path, get_header_path(header_index)));
  }
  raise_count(visible_edit_count_, edit_number);
  return {};
}

Result<void> SharedTreeWorkload::verify_headers(uint64_t final_edit_count) {
  raise_count(visible_edit_count_, final_edit_count);
  for (uint32_t index = 0; index < kHeaderCount; ++index) {
    RETURN_IF_ERROR(read_header(index));
  }
  if (visible_edit_count_ != final_edit_count) {
    return make_error(std::errc::bad_message, "a read observed edit_number={} of edit_count={}",
                      visible_edit_count_.load(), final_edit_count);
  }
  return {};
}

Result<void> SharedTreeWorkload::verify_output(uint32_t mount_index, uint64_t expected_hash) {
  const fs::path path = get_build_path(mount_index) / "output";
  ASSIGN_OR_RETURN(const std::string output, read_file(path));
  if (XXH3_64bits(output.data(), output.size()) != expected_hash) {
    return make_error(std::errc::bad_message, "{:?} is not the last output", path.string());
  }
  return {};
}

fs::path SharedTreeWorkload::get_header_path(uint32_t header_index) const {
  return tree_path_ / "include" / fmt::format("{}.h", header_index);
}

fs::path SharedTreeWorkload::get_build_path(uint32_t mount_index) const {
  return tree_path_ / "build" / std::to_string(mount_index);
}

Result<std::string> SharedTreeWorkload::read_header(uint32_t header_index) {
  const fs::path path = get_header_path(header_index);
  const uint64_t min_version = get_version_after(header_index, visible_edit_count_);
  struct stat attributes{};
  RETURN_IF_ERROR(time_system_call("stat", path, [&] { return stat(path.c_str(), &attributes); }));
  ASSIGN_OR_RETURN(std::string content, read_file(path));
  uint64_t version = 0;
  if (!absl::SimpleAtoi(content.substr(0, kHeaderBytes / 2), &version) || version < min_version ||
      content != make_header(header_index, version)) {
    return make_error(std::errc::bad_message, "{:?} has content={:?}; expected min_version={}",
                      path.string(), content, min_version);
  }
  raise_count(visible_edit_count_, get_edit_number(header_index, version));
  // The change of a mode precedes the write of its version.
  for (uint64_t candidate = min_version; candidate <= version + 1; ++candidate) {
    if ((attributes.st_mode & ALLPERMS) == get_header_mode(header_index, candidate)) {
      return content;
    }
  }
  return make_error(std::errc::bad_message, "{:?} has mode={:o} between versions {} and {}",
                    path.string(), attributes.st_mode, min_version, version);
}

Result<std::string> SharedTreeWorkload::read_file(const fs::path& path) {
  const Stopwatch call;
  Result<std::string> content = read_whole_file(path);
  on_call_("read", path, call.get_seconds());
  return content;
}

// Each file keeps its size, so it needs no truncation, and no reader finds it empty.
Result<void> SharedTreeWorkload::write_file(const fs::path& path, std::string_view content) {
  return time_system_call("write", path, [&] {
    const FileDescriptor file(
        open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    return file.is_valid() && write(file.get(), content.data(), content.size()) == ssize(content)
               ? fsync(file.get())
               : -1;
  });
}

Result<void> SharedTreeWorkload::set_mode(const fs::path& path, mode_t mode) {
  return time_system_call("chmod", path, [&] { return chmod(path.c_str(), mode); });
}

Result<void> SharedTreeWorkload::rename_file(const fs::path& source, const fs::path& destination) {
  return time_system_call("rename", source,
                          [&] { return ::rename(source.c_str(), destination.c_str()); });
}

Result<void> SharedTreeWorkload::run_tool(const fs::path& input, const fs::path& output) {
  const Stopwatch call;
  ASSIGN_OR_RETURN(const local_cluster::Process tool,
                   local_cluster::Process::spawn({tree_path_ / "cp", input, output}, "/dev/null"));
  const std::optional<std::string> failure =
      tool.wait_for_exit(kToolTimeout) ? tool.get_failure() : "timed out";
  on_call_("tool", input, call.get_seconds());
  if (failure) {
    return make_error(std::errc::io_error, "the tool failed on {:?}: {}", input.string(), *failure);
  }
  return {};
}

Result<void> SharedTreeWorkload::time_system_call(std::string_view name, const fs::path& path,
                                                  absl::FunctionRef<int()> call) {
  const Stopwatch stopwatch;
  if (call() != 0) {
    return make_system_error(fmt::format("cannot {} {:?}", name, path.string()));
  }
  on_call_(name, path, stopwatch.get_seconds());
  return {};
}

}  // namespace epochfs::scenario
