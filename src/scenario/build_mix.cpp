#include "scenario/build_mix.h"

#include <fmt/compile.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "model/key.h"

namespace epochfs::scenario {
namespace {

constexpr uint64_t kFilesPerDirectory = 64;
constexpr uint32_t kOutputMode = 0444;

// The content is incompressible.
void generate_content(const BuildMixOptions& options, uint64_t index, std::string& content) {
  content.resize(options.file_bytes);
  uint64_t word = index;
  for (size_t offset = 0; offset < content.size(); offset += sizeof(word)) {
    word = XXH3_64bits_withSeed(&word, sizeof(word), options.seed);
    std::memcpy(&content[offset], &word, std::min(sizeof(word), content.size() - offset));
  }
}

std::string get_output_name(uint64_t index) { return fmt::format(FMT_COMPILE("unit{}.o"), index); }

std::string get_directory_name(uint64_t index) {
  return fmt::to_string(index / kFilesPerDirectory);
}

uint64_t get_directory_end_index(uint64_t index) {
  return ((index / kFilesPerDirectory) + 1) * kFilesPerDirectory;
}

}  // namespace

Result<void> BuildMix::create_root_directory(InodeId parent_id, std::string_view name) {
  ASSIGN_OR_RETURN(result_.directory_id, client_.create_directory(parent_id, name));
  return {};
}

Result<void> BuildMix::add_outputs_until(uint64_t mutation_count) {
  while (result_.mutation_count < mutation_count) {
    RETURN_IF_ERROR(add_output());
  }
  return {};
}

Result<void> BuildMix::add_output() {
  const uint64_t index = result_.end_index++;
  if (index % kFilesPerDirectory == 0) {
    ASSIGN_OR_RETURN(subdirectory_ids_.emplace_back(),
                     client_.create_directory(result_.directory_id, get_directory_name(index)));
    ++result_.mutation_count;
  }
  const InodeId directory_id = subdirectory_ids_.back();
  const uint64_t creation_count = options_.file_bytes == 0 ? 1 : 2;
  generate_content(options_, index, content_);
  ASSIGN_OR_RETURN(const InodeId inode_id,
                   client_.create_file(directory_id, "output.tmp", content_));
  RETURN_IF_ERROR(client_.set_attributes(inode_id, {.mode = kOutputMode}));
  const std::string name = get_output_name(index);
  RETURN_IF_ERROR(client_.run_attempt([&](client::Operation& operation) {
    return operation.rename_entry(directory_id, "output.tmp", directory_id, name,
                                  client::RenameMode::kReplace);
  }));
  result_.mutation_count += creation_count + 2;
  if (!options_.has_deletions) {
    return {};
  }
  RETURN_IF_ERROR(client_.create_file(directory_id, "output.d", content_));
  RETURN_IF_ERROR(unlink_file(directory_id, "output.d"));
  result_.mutation_count += creation_count;
  result_.temporary_mutation_count += creation_count + 1;
  return result_.end_index - result_.first_index > options_.retained_file_count
             ? remove_oldest_output()
             : Result<void>();
}

Result<void> BuildMix::unlink_file(InodeId directory_id, const std::string& name) {
  ++result_.mutation_count;
  return client_.unlink_file(directory_id, name);
}

Result<void> BuildMix::remove_oldest_output() {
  const uint64_t index = result_.first_index++;
  RETURN_IF_ERROR(unlink_file(subdirectory_ids_.front(), get_output_name(index)));
  if (result_.first_index % kFilesPerDirectory != 0) {
    return {};
  }
  subdirectory_ids_.pop_front();
  ++result_.mutation_count;
  return client_.remove_directory(result_.directory_id, get_directory_name(index));
}

Result<void> verify_build(LoadClient& client, const BuildMixOptions& options,
                          const BuildResult& result) {
  // Each directory's first output, in the order of readdir, which the prefetch expects.
  std::vector<uint64_t> first_indexes;
  for (uint64_t index = result.first_index; index < result.end_index;
       index = get_directory_end_index(index)) {
    first_indexes.push_back(index);
  }
  std::ranges::sort(first_indexes, {},
                    [](uint64_t index) { return get_entry_position(get_directory_name(index)); });
  std::string expected_content;
  for (uint64_t index : first_indexes) {
    const uint64_t end_index = std::min(result.end_index, get_directory_end_index(index));
    ASSIGN_OR_RETURN(const InodeId directory_id,
                     client.look_up_entry(result.directory_id, get_directory_name(index)));
    RETURN_IF_ERROR(client.verify_entry_count(directory_id, end_index - index));
    for (; index < end_index; ++index) {
      generate_content(options, index, expected_content);
      RETURN_IF_ERROR(client.run_attempt([&](client::Operation& operation) -> Result<void> {
        ASSIGN_OR_RETURN(const client::InodeView file,
                         operation.look_up_entry(directory_id, get_output_name(index)));
        ASSIGN_OR_RETURN(const std::string content,
                         operation.read_data(file.inode_id, 0, client::kMaxTransferBytes));
        if (file.access->mode() != kOutputMode || content != expected_content) {
          return make_error(std::errc::bad_message, "output {} has the wrong mode or content",
                            index);
        }
        return {};
      }));
    }
  }
  return client.verify_entry_count(result.directory_id, first_indexes.size());
}

}  // namespace epochfs::scenario
