#include "kernel_model/history_checker.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "base/probe.h"

namespace epochfs::kernel_model {
namespace {

using Kind = Register::Kind;

struct Write {
  const Call* call = nullptr;  // Null for the initial value.
  Access access;
  bool is_durable = false;
  Instant remote_end = 0;  // From then on, other mounts than that of `call` must see it.
  bool is_unordered = false;

  [[nodiscard]] Instant get_start() const { return call == nullptr ? 0 : call->start; }
  // A call that has failed can take effect on its own mount after it has returned.
  [[nodiscard]] Instant get_end(const Call& reader) const {
    if (call == nullptr || call->mount_index != reader.mount_index) {
      return remote_end;
    }
    return call->has_failed && reader.writes.empty() && reader.kind != Call::Kind::kFinalRead
               ? kNever
               : call->end;
  }
  [[nodiscard]] bool is_replaced_by(const Write& other) const {
    if (other.call == nullptr || is_unordered) {
      return false;
    }
    const bool may_repeat = call != nullptr && call->kind == Call::Kind::kCachedWrite;
    return (may_repeat ? call->end : get_end(*other.call)) < other.call->start;
  }
};

template <typename... Arguments>
tl::unexpected<Error> make_violation(fmt::format_string<Arguments...> format,
                                     Arguments&&... arguments) {
  return make_error(std::errc::io_error, format, std::forward<Arguments>(arguments)...);
}

std::string describe_register(const Register& target) {
  constexpr std::array kNames{"entry", "content", "existence", "mode", "permission"};
  return fmt::format("{} {:x}/{}", kNames.at(static_cast<size_t>(target.kind)), target.inode_id,
                     target.kind == Kind::kEntry ? target.name : std::to_string(target.cell_index));
}

const Access* find_access(const std::vector<Access>& accesses, const Register& target) {
  const auto access = std::ranges::find(accesses, target, &Access::target);
  return access == accesses.end() ? nullptr : &*access;
}

class HistoryChecker {
 public:
  explicit HistoryChecker(const History& history) : calls_(history.calls) {
    for (const Call& call : calls_) {
      if (call.kind == Call::Kind::kLoss) {
        losses_.push_back(&call);
      } else if (call.kind == Call::Kind::kSave) {
        saves_.push_back(&call);
      }
    }
  }

  Result<void> check_calls() {
    for (const Call& call : calls_) {
      RETURN_IF_ERROR(add_writes(call));
    }
    add_failed_truncations();
    exempt_unordered_writes();
    apply_observations();
    for (const Call& call : calls_) {
      for (const Access& read : call.reads) {
        RETURN_IF_ERROR(check_read(call, read));
        RETURN_IF_ERROR(check_hole(call, read));
      }
      RETURN_IF_ERROR(check_modification_time(call));
      RETURN_IF_ERROR(check_locked_section(call));
    }
    return {};
  }

 private:
  [[nodiscard]] bool has_loss(uint32_t mount_index, Instant start, Instant end) const {
    return std::ranges::any_of(losses_, [&](const Call* loss) {
      return loss->mount_index == mount_index && start < loss->end && loss->end < end;
    });
  }

  // Whether `call` is durable if `later` is. An epoch is lost only with all its successors.
  [[nodiscard]] bool is_covered_by(const Call& call, const Call& later) const {
    return !call.has_failed && call.mount_index == later.mount_index && call.end < later.start &&
           !has_loss(call.mount_index, call.start, later.end) &&
           (call.kind != Call::Kind::kStore ||
            (later.kind == Call::Kind::kSave && later.inode_id == call.inode_id));
  }

  [[nodiscard]] bool is_durable(const Call& call) const {
    return (!call.has_failed && !has_loss(call.mount_index, call.start, kNever)) ||
           std::ranges::any_of(saves_,
                               [&](const Call* save) { return is_covered_by(call, *save); });
  }

  std::vector<Write>& get_writes(const Register& target) {
    std::vector<Write>& writes = writes_[target];
    if (writes.empty()) {
      const uint64_t value =
          target.kind == Kind::kMode ? DEFFILEMODE : (target.kind == Kind::kPermission ? 1 : 0);
      writes.push_back({.access = {target, value}, .is_durable = true});
    }
    return writes;
  }

  void add_write(const Call& call, const Access& access, bool is_write_durable) {
    get_writes(access.target).push_back({&call, access, is_write_durable, call.end});
  }

  [[nodiscard]] std::optional<uint64_t> find_final_cell(uint64_t value) const {
    for (const Call& call : calls_) {
      for (const Access& read : call.reads) {
        if (call.kind == Call::Kind::kFinalRead && read.target.kind == Kind::kContent &&
            read.value == value) {
          return read.target.cell_index;
        }
      }
    }
    return std::nullopt;
  }

  // An append that is not in the final file may have been in any cell until it was lost.
  Result<void> add_writes(const Call& call) {
    const bool is_call_durable = !call.writes.empty() && is_durable(call);
    if (call.kind != Call::Kind::kAppend) {
      for (const Access& access : call.writes) {
        add_write(call, access, is_call_durable);
      }
      return {};
    }
    const uint64_t value = call.writes.at(0).value;
    const std::optional<uint64_t> final_index = find_final_cell(value);
    if (!final_index && is_call_durable) {
      return make_violation("lost append: {}", call.description);
    }
    for (uint64_t index = 0; index <= final_index.value_or(kMaxCellCount); ++index) {
      add_write(call, {{Kind::kExistence, call.inode_id, index}, 1}, final_index.has_value());
      if (index == final_index.value_or(index)) {
        add_write(call, {{Kind::kContent, call.inode_id, index}, value}, final_index.has_value());
      }
    }
    return {};
  }

  void add_failed_truncations() {
    for (const Call& call : calls_) {
      for (auto& [target, writes] : writes_) {
        if (call.truncated_entry &&
            (target.kind == Kind::kContent || target.kind == Kind::kExistence) &&
            !find_sources(call, {*call.truncated_entry, target.inode_id}).empty()) {
          add_write(call, {target, 0}, /*is_write_durable=*/false);
        }
      }
    }
  }

  // POSIX leaves open whether a store beyond the end of the file is kept, and for how long.
  void exempt_unordered_writes() {
    visit_writes([&](Write& write) {
      const Register& cell = write.access.target;
      if (write.call->is_unordered ||
          (write.call->kind == Call::Kind::kStore &&
           !find_sources(*write.call, {{Kind::kExistence, cell.inode_id, cell.cell_index}, 0})
                .empty())) {
        write.is_durable = false;
        write.is_unordered = true;
      }
    });
  }

  // A mount that has reported a loss must not see a lost write either.
  void apply_observations() {
    std::set<const Call*> observed_calls;
    for (const Call& reader : calls_) {
      for (const Access& read : reader.reads) {
        const std::vector<Write*> sources = find_sources(reader, read);
        const Call* writer = sources.size() == 1 ? sources[0]->call : nullptr;
        if (writer == nullptr || writer->kind == Call::Kind::kOpenOrCreate) {
          continue;
        }
        if (writer->mount_index != reader.mount_index) {
          sources[0]->remote_end = std::min(sources[0]->remote_end, reader.end);
        } else if (writer->has_failed || writer->kind == Call::Kind::kStore ||
                   !has_loss(reader.mount_index, writer->end, reader.start) ||
                   has_loss(reader.mount_index, reader.start, kNever)) {
          continue;
        }
        sources[0]->is_durable = !writer->is_unordered;
        observed_calls.insert(writer);
      }
    }
    visit_writes([&](Write& write) {
      write.is_durable = write.is_durable || std::ranges::any_of(observed_calls, [&](auto* call) {
                           return !write.is_unordered && is_covered_by(*write.call, *call);
                         });
    });
  }

  void visit_writes(const std::function<void(Write&)>& visitor) {
    for (auto& entry : writes_) {
      for (Write& write : entry.second) {
        if (write.call != nullptr) {
          visitor(write);
        }
      }
    }
  }

  // Returns the durable write that started last among those that `reader` must see.
  const Write& find_latest_write(const Call& reader, const Register& target) {
    const std::vector<Write>& writes = get_writes(target);
    const Write* latest = writes.data();
    for (const Write& write : writes) {
      if (write.is_durable && write.get_end(reader) < reader.start &&
          write.get_start() > latest->get_start()) {
        latest = &write;
      }
    }
    return *latest;
  }

  // Returns the writes that `reader` may have seen in `target`.
  std::vector<Write*> find_candidates(const Call& reader, const Register& target) {
    const Write& latest = find_latest_write(reader, target);
    std::vector<Write*> candidates;
    for (Write& write : get_writes(target)) {
      if (write.get_start() < reader.end && !write.is_replaced_by(latest)) {
        candidates.push_back(&write);
      }
    }
    return candidates;
  }

  // Returns those that may have had the value of `read`.
  std::vector<Write*> find_sources(const Call& reader, const Access& read) {
    std::vector<Write*> sources = find_candidates(reader, read.target);
    std::erase_if(sources, [&](const Write* write) {
      std::set<const Write*> visited_writes;
      return !may_write_value(*write, read.value, visited_writes);
    });
    return sources;
  }

  bool may_write_value(const Write& write, uint64_t value, std::set<const Write*>& visited_writes) {
    const Access& access = write.access;
    if (!access.source) {
      return access.value == value ||
             (value != 0 && access.value != 0 && std::max(value, access.value) == kAnyValue);
    }
    return value != 0 && visited_writes.insert(&write).second &&
           std::ranges::any_of(
               find_candidates(*write.call, *access.source),
               [&](const Write* other) { return may_write_value(*other, value, visited_writes); });
  }

  Result<void> check_read(const Call& reader, const Access& read) {
    PROBE("check.read");
    if (!find_sources(reader, read).empty()) {
      return {};
    }
    const Write& latest = find_latest_write(reader, read.target);
    return make_violation("stale read: {} was {:x} in {}, after {}", describe_register(read.target),
                          read.value, reader.description,
                          latest.call == nullptr ? "no write" : latest.call->description);
  }

  // filemap_read copies a page without its lock, while a truncation zeroes the rest of the new last
  // page. So a concurrent read returns these zeros on ext4 too.
  static bool may_zero_during_copy(const Write& truncation, const Call& reader) {
    Register first_cell = truncation.access.target;
    first_cell.cell_index -= first_cell.cell_index % kCellsPerPage;
    return truncation.call != nullptr && truncation.get_end(reader) > reader.start &&
           find_access(truncation.call->writes, first_cell) == nullptr &&
           !truncation.call->truncated_entry;
  }

  // If a cached write outlasts its session or waits for space, another mount can truncate the
  // file.
  static bool may_split_write(const Write& truncation, const Call& write) {
    Register next_cell = truncation.access.target;
    next_cell.cell_index += kCellsPerPage - (next_cell.cell_index % kCellsPerPage);
    return truncation.call != nullptr && truncation.call->mount_index != write.mount_index &&
           truncation.remote_end > write.start && write.kind == Call::Kind::kCachedWrite &&
           write.may_be_split && find_access(write.writes, next_cell) != nullptr;
  }

  // A cell that exists and is 0 needs an extension that skipped it, after the cell became 0.
  Result<void> check_hole(const Call& reader, const Access& read) {
    if (read.target.kind != Kind::kExistence || read.value == 0) {
      return {};
    }
    const Register cell{Kind::kContent, read.target.inode_id, read.target.cell_index};
    const Access* content = find_access(reader.reads, cell);
    if (content == nullptr || content->value != 0) {
      return {};
    }
    PROBE("check.hole");
    for (const Write* zeroing : find_sources(reader, *content)) {
      const auto creates_hole = [&](const Write& extension) {
        return extension.access.value != 0 && extension.get_start() < reader.end &&
               extension.call->kind != Call::Kind::kAppend && !extension.is_replaced_by(*zeroing) &&
               (find_access(extension.call->writes, cell) == nullptr ||
                may_split_write(*zeroing, *extension.call));
      };
      if (zeroing->is_unordered || may_zero_during_copy(*zeroing, reader) ||
          std::ranges::any_of(get_writes(read.target), creates_hole)) {
        return {};
      }
    }
    if (reader.has_read_padding) {
      PROBE("check.excluded_padding");
      return {};
    }
    return make_violation("false hole: {} was 0 in {}, but no extension has skipped it",
                          describe_register(cell), reader.description);
  }

  Result<void> check_modification_time(const Call& reader) {
    if (!reader.modification_time_ns) {
      return {};
    }
    for (const Kind kind : {Kind::kEntry, Kind::kContent}) {
      for (auto entry = writes_.lower_bound({kind, reader.inode_id});
           entry != writes_.lower_bound({kind, reader.inode_id + 1}); ++entry) {
        const Call* change = find_latest_write(reader, entry->first).call;
        if (change == nullptr || change->kind == Call::Kind::kStore ||
            change->kind == Call::Kind::kOpenOrCreate) {
          continue;
        }
        const auto earlier = std::ranges::find_if(calls_, [&](const Call& call) {
          return call.modification_time_ns == reader.modification_time_ns &&
                 call.inode_id == reader.inode_id && call.end < change->start;
        });
        if (earlier != calls_.end()) {
          return make_violation("stale time: {} returned the time of {}, after {}",
                                reader.description, earlier->description, change->description);
        }
      }
    }
    return {};
  }

  [[nodiscard]] Result<void> check_locked_section(const Call& section) const {
    if (section.kind != Call::Kind::kLockedSection) {
      return {};
    }
    PROBE("check.locked_section");
    const auto other = std::ranges::find_if(calls_, [&](const Call& call) {
      return call.kind == section.kind && call.inode_id == section.inode_id &&
             section.start < call.start && call.start < section.end;
    });
    if (other != calls_.end()) {
      return make_violation("lock: {} overlaps {}", section.description, other->description);
    }
    return {};
  }

  const std::vector<Call>& calls_;
  std::vector<const Call*> losses_;
  std::vector<const Call*> saves_;
  std::map<Register, std::vector<Write>> writes_;
};

}  // namespace

Result<void> check_history(const History& history) { return HistoryChecker(history).check_calls(); }

}  // namespace epochfs::kernel_model
