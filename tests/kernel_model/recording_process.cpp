#include "kernel_model/recording_process.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <utility>

#include "base/probe.h"
#include "client/attribute_conversion.h"
#include "kernel_model/linux/dentry_cache.h"
#include "kernel_model/linux/page_cache.h"
#include "kernel_model/linux/path_calls.h"

namespace epochfs::kernel_model {
namespace {

using Kind = Register::Kind;

static_assert(kCellsPerPage * kCellBytes == kPageBytes);

constexpr uid_t kOtherUserId = 1000;
constexpr int64_t kPageFault = -1;  // The number that /proc shows outside a system call.

template <typename Value>
int get_error(const Result<Value>& result) {
  return result ? 0 : static_cast<int>(result.error().code);
}

std::string encode_cell(uint64_t value) {
  std::string cell(kCellBytes, '\0');
  for (size_t offset = 0; offset < kCellBytes; offset += sizeof(value)) {
    std::memcpy(&cell[offset], &value, sizeof(value));
  }
  return cell;
}

void record_size(Call& call, uint64_t size_bytes) {
  const uint64_t cell_count = size_bytes / kCellBytes;
  call.reads.push_back({{Kind::kExistence, call.inode_id, cell_count}, 0});
  if (cell_count != 0) {
    call.reads.push_back({{Kind::kExistence, call.inode_id, cell_count - 1}, 1});
  }
}

void record_attributes(Call& call, const struct stat& attributes) {
  call.inode_id = attributes.st_ino;
  call.modification_time_ns = client::get_time_ns(attributes.st_mtim);
  call.reads.push_back({{Kind::kMode, call.inode_id}, attributes.st_mode & DEFFILEMODE});
  if (S_ISREG(attributes.st_mode)) {
    record_size(call, attributes.st_size);
  }
}

void record_truncation(Call& call, uint64_t cell_count) {
  for (uint64_t index = 0; index < kMaxCellCount; ++index) {
    call.writes.push_back({{Kind::kExistence, call.inode_id, index}, index < cell_count ? 1U : 0U});
    if (index >= cell_count) {
      call.writes.push_back({{Kind::kContent, call.inode_id, index}, 0});
    }
  }
}

bool is_withdrawn(const Page& page) { return page.has_withdrawn_write && !page.is_valid; }

}  // namespace

Register RecordingProcess::find_entry(std::string_view path) const {
  const size_t name_index = path.rfind('/') + 1;
  const std::string parent_path(path.substr(0, std::max<size_t>(name_index, 1) - 1));
  return {Kind::kEntry, state_.fixed_ids.at(parent_path), 0, std::string(path.substr(name_index))};
}

// The arguments in /proc differ between two calls, and stay the same across a restart.
Call RecordingProcess::start_call(int64_t number, std::string_view description, int flags) {
  Call call = mount_.start_call(description);
  call.kind = is_final_ ? Call::Kind::kFinalRead : Call::Kind::kOther;
  machine_.scheduler.get_current_thread().paths.clear();
  machine_.scheduler.get_current_thread().system_call =
      fmt::format("{} 0 {:x} {:x} 0 0", number, call.start, flags);
  return call;
}

Call RecordingProcess::start_call(int64_t number, std::string_view name,
                                  const Descriptor& descriptor) {
  const InodeId inode_id = descriptor.file.get_inode().id;
  Call call = start_call(number, fmt::format("{} of {} ({:x}, flags={:o})", name, descriptor.path,
                                             inode_id, descriptor.flags));
  call.inode_id = inode_id;
  return call;
}

template <typename Value>
bool RecordingProcess::finish_call(Call call, const Result<Value>& result,
                                   std::initializer_list<int> expected_errors,
                                   const Descriptor* descriptor) {
  const Thread& thread = machine_.scheduler.get_current_thread();
  const int error = get_error(result);
  machine_.scheduler.log_event("end #{}: {}", call.start, std::strerror(error));
  const bool is_mapping = thread.is_in_page_fault();
  const bool is_excluded = mount_.may_have_stale_caches(call.start, is_mapping) && !is_final_;
  if (is_excluded && !call.reads.empty()) {
    PROBE("check.excluded_call");
    call.reads.clear();
    call.modification_time_ns.reset();
  }
  call.has_failed =
      error != 0 || !mount_.is_running() || (is_excluded && call.kind == Call::Kind::kOpenOrCreate);
  if (std::ranges::count(expected_errors, error) != 0) {
    call.writes.clear();
  } else if (error != 0) {
    ++get_probe_counter(fmt::format("error.{}", strerrorname_np(error)));
    const bool is_explained =
        !mount_.is_running() ||
        ((error == EINTR || error == ECANCELED) && thread.signal == Signal::kFatal) ||
        // The daemon ends a killed write by failing a REMOVEXATTR, which the device withdraws.
        (error == ENODATA && thread.signal == Signal::kFatal && machine_.connection.uses_ring) ||
        (error == ENOSPC && state_.may_lack_space && (is_mapping || !call.writes.empty())) ||

        result.error().message == kUnannouncedWriteMessage ||
        result.error().message == kWriteBackErrorMessage ||  // See SimulatedMount::check_losses.
        ((error == EIO || error == ESTALE || is_mapping) &&
         mount_.has_failed_since(descriptor ? descriptor->open_instant : call.start));
    if (!is_explained) {
      state_.history.violations.push_back(
          fmt::format("unexpected error: {} in {}", strerrorname_np(error), call.description));
    }
  }
  if (!result && call.kind == Call::Kind::kSave) {
    call.kind = Call::Kind::kOther;
  }
  mount_.finish_call(std::move(call));
  return result.has_value();
}

void RecordingProcess::record_data(Call& call, uint64_t first_index, std::string_view data) {
  for (uint64_t index = 0; index * kCellBytes < data.size(); ++index) {
    const std::string_view cell = data.substr(index * kCellBytes, kCellBytes);
    uint64_t value = 0;
    std::memcpy(&value, cell.data(), std::min(sizeof(value), cell.size()));
    if (cell != encode_cell(value)) {
      state_.history.violations.push_back(fmt::format("torn cell: {}", call.description));
    }
    machine_.scheduler.log_event("cell {} is {:x}", first_index + index, value);
    call.reads.push_back({{Kind::kContent, call.inode_id, first_index + index}, value});
  }
}

void RecordingProcess::stat_entry(const std::string& path, std::string_view child_name) {
  const std::string full_path = child_name.empty() ? path : fmt::format("{}/{}", path, child_name);
  Call call = start_call(SYS_statx, fmt::format("stat {}", full_path));
  const Result<struct stat> result = stat_path(machine_, full_path);
  if (result) {
    record_attributes(call, *result);
  }
  if (!path.empty() && (result || get_error(result) == ENOENT)) {
    call.reads.push_back(
        {find_entry(path), result && !child_name.empty() ? kAnyValue : call.inode_id});
  }
  finish_call(std::move(call), result, {ENOENT});
}

void RecordingProcess::list_entries(const std::string& path,
                                    const std::vector<std::string>& names) {
  Call call = start_call(SYS_openat, fmt::format("list {}/", path));
  const Result<std::vector<ListedEntry>> result = list_directory(machine_, path);
  for (const std::string& name : result ? names : std::vector<std::string>()) {
    const auto entry = std::ranges::find(*result, name, &ListedEntry::name);
    call.reads.push_back({{Kind::kEntry, state_.fixed_ids.at(path), 0, name},
                          entry == result->end() ? 0 : entry->parameters.attr.st_ino});
  }
  finish_call(std::move(call), result);
}

void RecordingProcess::touch_file(const std::string& path) {
  Call call = start_call(SYS_utimensat, "utimensat " + path);
  const Result<void> result = set_current_times(machine_, path);
  finish_call(std::move(call), result);
}

void RecordingProcess::set_mode(const std::string& path, mode_t mode) {
  Call call = start_call(SYS_fchmodat, fmt::format("chmod {:o} {}", mode, path));
  const Result<InodeId> result = change_mode(machine_, path, mode);
  const InodeId inode_id = state_.fixed_ids.at(path);
  call.writes = {{{Kind::kMode, inode_id}, mode & DEFFILEMODE},
                 {{Kind::kPermission, inode_id}, (mode & S_IROTH) != 0 ? 1U : 0U}};
  finish_call(std::move(call), result);
}

void RecordingProcess::probe_permission(const std::string& path, bool uses_open) {
  Thread& thread = machine_.scheduler.get_current_thread();
  const bool is_search = !state_.fixed_ids.contains(path);
  Call call = start_call(uses_open ? SYS_openat : SYS_faccessat,
                         fmt::format("{} {} as another user", uses_open ? "open" : "access", path));
  thread.user_id = kOtherUserId;
  const Result<void> result = uses_open
                                  ? open_file(machine_, path, O_RDONLY).map([](const File&) {})
                                  : check_access(machine_, path, R_OK).map([](InodeId) {});
  thread.user_id = 0;
  if (const int error = get_error(result); error == 0 || error == ENOENT || error == EACCES) {
    const InodeId inode_id = is_search ? find_entry(path).inode_id : state_.fixed_ids.at(path);
    call.reads.push_back({{Kind::kPermission, inode_id}, error == EACCES ? 0U : 1U});
  }
  finish_call(std::move(call), result, {ENOENT, EACCES});
}

std::optional<InodeId> RecordingProcess::create_directory(const std::string& path) {
  Call call = start_call(SYS_mkdirat, fmt::format("mkdir {}", path));
  const Result<InodeId> result = make_directory(machine_, path);
  call.writes.push_back({find_entry(path), result.value_or(kAnyValue)});
  if (result || get_error(result) == EEXIST) {
    call.reads.push_back({find_entry(path), result ? 0 : kAnyValue});
  }
  return finish_call(std::move(call), result, {EEXIST}) ? std::optional(*result) : std::nullopt;
}

// A file whose last link is removed during the call also gives ENOENT.
void RecordingProcess::create_link(const std::string& source_path, const std::string& target_path,
                                   bool is_source_fixed) {
  Call call = start_call(SYS_linkat, fmt::format("link {} {}", source_path, target_path));
  const Result<InodeId> result = link_file(machine_, source_path, target_path);
  call.writes.push_back({find_entry(target_path), result.value_or(kAnyValue)});
  if (result) {
    call.reads = {{find_entry(source_path), *result}, {find_entry(target_path), 0}};
  } else if (get_error(result) == EEXIST) {
    call.reads.push_back({find_entry(target_path), kAnyValue});
  }
  finish_call(std::move(call), result, {EEXIST, is_source_fixed ? EEXIST : ENOENT});
}

void RecordingProcess::remove_path(const std::string& path, bool is_directory) {
  Call call = start_call(SYS_unlinkat, fmt::format("remove {}", path));
  const Result<void> result = remove_entry(machine_, path, is_directory);
  if (get_error(result) == ENOSPC) {
    state_.history.violations.push_back("unexpected error: ENOSPC in " + call.description);
  }
  call.writes.push_back({find_entry(path), 0});
  if (result || get_error(result) == ENOENT) {
    call.reads.push_back({find_entry(path), result ? kAnyValue : 0});
  }
  finish_call(std::move(call), result, {ENOENT});
}

// The two names must differ, and must never be links to one file.
void RecordingProcess::rename_path(const std::string& source_path, const std::string& target_path,
                                   unsigned flags) {
  Call call = start_call(SYS_renameat2,
                         fmt::format("rename {} {} flags={}", source_path, target_path, flags));
  const Result<void> result = rename_entry(machine_, source_path, target_path, flags);
  const Register source = find_entry(source_path);
  const Register target = find_entry(target_path);
  const bool is_exchange = flags == RENAME_EXCHANGE;
  call.writes = {{.target = target, .source = source},
                 {.target = source, .source = is_exchange ? std::optional(target) : std::nullopt}};
  if (result || (get_error(result) == ENOENT && !is_exchange)) {
    call.reads.push_back({source, result ? kAnyValue : 0});
  } else if (get_error(result) == EEXIST) {
    call.reads.push_back({target, kAnyValue});
  }
  finish_call(std::move(call), result, {ENOENT, EEXIST});
}

std::optional<Descriptor> RecordingProcess::open_descriptor(const std::string& path, int flags) {
  Call call = start_call(SYS_openat, fmt::format("open {} flags={:o}", path, flags), flags);
  const Instant start = call.start;
  if ((flags & O_TRUNC) != 0) {
    state_.resizing_mounts.emplace(0, call.mount_index);
  }
  Result<File> result = open_file(machine_, path, flags);
  call.inode_id = result ? result->get_inode().id : 0;
  const Register entry = find_entry(path);
  if ((flags & O_CREAT) != 0) {
    call.kind = (flags & O_EXCL) != 0 ? call.kind : Call::Kind::kOpenOrCreate;
    call.writes.push_back({entry, result ? call.inode_id : kAnyValue});
  } else if (result || get_error(result) == ENOENT) {
    call.reads.push_back({entry, call.inode_id});
  }
  if ((flags & O_EXCL) != 0 && (result || get_error(result) == EEXIST)) {
    call.reads.push_back({entry, result ? 0 : kAnyValue});
  }
  if (result && (flags & O_TRUNC) != 0) {
    record_truncation(call, 0);
  } else if ((flags & O_TRUNC) != 0 && get_error(result) != ENOENT) {
    call.truncated_entry = entry;
  }
  if (!finish_call(std::move(call), result, {(flags & O_CREAT) != 0 ? EEXIST : ENOENT})) {
    return std::nullopt;
  }
  return Descriptor{std::move(*result), path, flags, start, (flags & (O_EXCL | O_TRUNC)) != 0};
}

void RecordingProcess::close_descriptor(Descriptor descriptor) {
  Call call = start_call(SYS_close, "close", descriptor);
  call.kind = descriptor.has_changed_file ? Call::Kind::kSave : call.kind;
  finish_call(std::move(call), flush_file(descriptor.file), {}, &descriptor);
  unmap_file(descriptor.file);
}

bool RecordingProcess::sync_descriptor(Descriptor& descriptor) {
  Call call = start_call(SYS_fsync, "fsync", descriptor);
  call.kind = Call::Kind::kSave;
  return finish_call(std::move(call), sync_file(descriptor.file), {}, &descriptor);
}

bool RecordingProcess::stat_descriptor(const Descriptor& descriptor) {
  Call call = start_call(SYS_fstat, "fstat", descriptor);
  const Result<struct stat> result = stat_file(descriptor.file);
  if (result) {
    record_attributes(call, *result);
  }
  return finish_call(std::move(call), result, {}, &descriptor);
}

bool RecordingProcess::seek_descriptor(const Descriptor& descriptor) {
  Call call = start_call(SYS_lseek, "lseek", descriptor);
  const Result<uint64_t> result = seek_to_end(descriptor.file);
  if (result) {
    record_size(call, *result);
  }
  return finish_call(std::move(call), result, {}, &descriptor);
}

bool RecordingProcess::truncate_descriptor(Descriptor& descriptor, uint64_t cell_count) {
  Call call =
      start_call(SYS_ftruncate, fmt::format("truncate to {} cells", cell_count), descriptor);
  record_truncation(call, cell_count);
  state_.resizing_mounts.emplace(call.inode_id, call.mount_index);
  Result<void> result = truncate_file(descriptor.file, cell_count * kCellBytes);
  descriptor.has_changed_file |= result.has_value();
  return finish_call(std::move(call), result, {}, &descriptor);
}

bool RecordingProcess::read_cells(const Descriptor& descriptor, const CellRange& range) {
  Call call = start_call(
      SYS_pread64, fmt::format("read {} cells at {}", range.count, range.first_index), descriptor);
  const Result<std::string> result =
      read_file(descriptor.file, range.first_index * kCellBytes, range.count * kCellBytes);
  call.has_read_padding = descriptor.file.get_inode().padding_reader_ids.erase(
                              machine_.scheduler.get_current_thread().id) != 0;
  if (result) {
    record_data(call, range.first_index, *result);
    const uint64_t count = result->size() / kCellBytes;
    for (uint64_t index = 0; index < std::min(count + 1, range.count); ++index) {
      call.reads.push_back(
          {{Kind::kExistence, call.inode_id, range.first_index + index}, index < count ? 1U : 0U});
    }
  }
  return finish_call(std::move(call), result, {}, &descriptor);
}

// Whether another mount has started a call that can change the size of the file of `call`, or a
// fault may have discarded such a change.
bool RecordingProcess::may_be_resized(const Call& call) const {
  return mount_.has_failed_since(0) ||
         std::ranges::any_of(state_.resizing_mounts, [&](const auto& entry) {
           return (entry.first == call.inode_id || entry.first == 0) &&
                  entry.second != call.mount_index;
         });
}

bool RecordingProcess::write_cells(Descriptor& descriptor, const CellRange& range) {
  const bool is_append = (descriptor.flags & O_APPEND) != 0;
  if (is_append && ++state_.append_count >= kMaxCellCount) {
    return false;
  }
  const uint64_t value = ++state_.last_value;
  const uint64_t end_index = range.first_index + (is_append ? 1 : range.count);
  Call call = start_call(SYS_pwrite64,
                         is_append ? fmt::format("append {:x}", value)
                                   : fmt::format("write {:x} to {} cells at {}", value, range.count,
                                                 range.first_index),
                         descriptor);
  if (is_append || descriptor.file.handle->info.direct_io == 0) {
    call.kind = is_append ? Call::Kind::kAppend : Call::Kind::kCachedWrite;
  }
  std::string data;
  for (uint64_t index = range.first_index; index < end_index; ++index) {
    data += encode_cell(value);
    call.writes.push_back({{Kind::kContent, call.inode_id, index}, value});
  }
  for (uint64_t index = 0; index < end_index; ++index) {
    call.writes.push_back({{Kind::kExistence, call.inode_id, index}, 1});
  }
  state_.resizing_mounts.emplace(call.inode_id, call.mount_index);
  const uint64_t no_space_count = get_probe_counter("client.no_space");
  uint64_t written_bytes = 0;
  Result<void> result =
      write_file(descriptor.file, range.first_index * kCellBytes, data, written_bytes);
  call.may_be_split =
      get_probe_counter("client.no_space") != no_space_count || mount_.has_failed_since(call.start);
  descriptor.has_changed_file |= result.has_value();
  // These errors refuse a write that may append, before it has any effect.
  if (const Thread& thread = machine_.scheduler.get_current_thread();
      thread.interface == CallInterface::kIoUring && !is_append && !result && written_bytes == 0 &&
      mount_.is_running() && may_be_resized(call) &&
      (get_error(result) == EINTR ? thread.signal != Signal::kFatal
                                  : !mount_.has_failed_since(call.start))) {
    return finish_call(std::move(call), result, {EINTR, ESTALE}, &descriptor);
  }
  return finish_call(std::move(call), result, {}, &descriptor);
}

// filemap_fault compares the kernel's size without a request, so its SIGBUS counts as no read.
bool RecordingProcess::access_cell(Descriptor& descriptor, uint64_t cell_index, bool is_store) {
  if (descriptor.file.mapping_id == 0 && !map_file(descriptor.file)) {
    return false;
  }
  const uint64_t value = is_store ? ++state_.last_value : 0;
  Call call = start_call(kPageFault,
                         is_store ? fmt::format("store {:x} to cell {}", value, cell_index)
                                  : fmt::format("load cell {}", cell_index),
                         descriptor);
  const uint64_t offset = cell_index * kCellBytes;
  const Result<PagePointer> page = access_mapping(descriptor.file, offset / kPageBytes, is_store);
  if (page && is_store) {
    (*page)->data.replace(offset % kPageBytes, kCellBytes, encode_cell(value));
    call.kind = Call::Kind::kStore;
    Inode& inode = descriptor.file.get_inode();
    const auto exclude_store = [&calls = state_.history.calls, start = call.start] {
      PROBE("check.excluded_discard");
      std::ranges::find(calls, start, &Call::start)->is_unordered = true;
    };
    if (is_withdrawn(**page)) {
      inode.unprotected_stores.push_back({(*page)->stores, exclude_store});
    }
    call.writes.push_back({{Kind::kContent, call.inode_id, cell_index}, value});
  } else if (page && is_withdrawn(**page) && (*page)->is_locked) {
    PROBE("check.excluded_load");
  } else if (page) {
    record_data(call, cell_index, (*page)->data.substr(offset % kPageBytes, kCellBytes));
  }
  return finish_call(std::move(call), page, {ENXIO}, &descriptor) || get_error(page) == ENXIO;
}

// A section counts only if the session, and with it the lock, has outlived it.
bool RecordingProcess::run_under_lock(const Descriptor& descriptor,
                                      const std::function<bool()>& section) {
  Call lock = start_call(SYS_flock, "lock", descriptor);
  if (!finish_call(std::move(lock), lock_file(descriptor.file, LOCK_EX), {EINTR}, &descriptor)) {
    return false;
  }
  Call call = start_call(SYS_flock, "locked section", descriptor);
  const bool has_succeeded = section();
  if (has_succeeded && !mount_.has_failed_since(descriptor.open_instant) &&
      mount_.get_client().get_status().is_lease_valid) {
    call.kind = Call::Kind::kLockedSection;
    mount_.finish_call(std::move(call));
  }
  Call unlock = start_call(SYS_flock, "unlock", descriptor);
  return finish_call(std::move(unlock), lock_file(descriptor.file, LOCK_UN), {}, &descriptor) &&
         has_succeeded;
}

}  // namespace epochfs::kernel_model
