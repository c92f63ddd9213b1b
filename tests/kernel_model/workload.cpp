#include "kernel_model/workload.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <list>
#include <utility>

namespace epochfs::kernel_model {
namespace {

using namespace std::chrono_literals;

// Only the mode of "d1" and of the first file changes. Only the last file is appended to.
constexpr std::array kDirectories{"d0", "d1", ""};
constexpr std::array kFiles{"d0/a", "b", "d0/log"};
// The first two are files that are renamed, then a hard link, an empty directory, and the one
// directory that moves.
constexpr std::array kNames{"f0", "f1", "link", "empty", "moving"};
constexpr size_t kMaxDescriptorCount = 2;

std::string join_path(std::string_view directory, std::string_view name) {
  return fmt::format("{}{}{}", directory, directory.empty() ? "" : "/", name);
}

class Program {
 public:
  Program(SimulatedMount& mount, SharedState& state, const WorkloadOptions& options)
      : process_(mount, state),
        options_(options),
        is_read_only_(mount.is_read_only()),
        random_(mount.get_machine().scheduler.get_random()) {}

  void stat_name() { process_.stat_entry(draw_path(random_.draw_element(kNames))); }
  void stat_file() { process_.stat_entry(draw_file()); }
  void stat_directory() { process_.stat_entry(draw_directory()); }
  void stat_below_moving() { process_.stat_entry(draw_path("moving"), "child"); }
  void list_directory() { process_.list_entries(draw_directory(), {kNames.begin(), kNames.end()}); }
  void make_directory() { process_.create_directory(draw_path("empty")); }
  void remove_directory() { process_.remove_path(draw_path("empty"), /*is_directory=*/true); }
  void link_file() {
    const std::string source_path = draw_replaceable_file();  // Argument order is unspecified.
    process_.create_link(source_path, draw_path("link"));
  }
  void unlink_file() {
    process_.remove_path(draw_path(kNames.at(random_.draw_below(3))), /*is_directory=*/false);
  }

  void create_file() {
    const int flags = O_WRONLY | O_CREAT | draw_one_of(random_, {0, O_EXCL, O_TRUNC});
    if (auto descriptor = process_.open_descriptor(draw_replaceable_file(), flags)) {
      process_.write_cells(*descriptor, draw_range());
      process_.close_descriptor(std::move(*descriptor));
    }
  }

  void rename_file() {
    const std::string source_path = draw_replaceable_file();
    if (const std::string target_path = draw_replaceable_file(); target_path != source_path) {
      process_.rename_path(source_path, target_path,
                           draw_one_of(random_, {0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE}));
    }
  }

  // No other program uses the new name.
  void cycle_link() {
    process_.create_link(kFiles[0], get_own_path(), /*is_source_fixed=*/true);
    process_.stat_entry(get_own_path());
    process_.remove_path(get_own_path(), /*is_directory=*/false);
  }

  void replace_file() {
    const std::string path = get_own_path() + ".tmp";
    if (auto descriptor = process_.open_descriptor(path, O_WRONLY | O_CREAT)) {
      process_.write_cells(*descriptor, draw_range());
      process_.close_descriptor(std::move(*descriptor));
      process_.rename_path(path, draw_path(kNames[0]), 0);
    }
  }

  void move_directory() {
    const std::string source_path = draw_path("moving");
    if (const std::string target_path = draw_path("moving"); target_path != source_path) {
      process_.rename_path(source_path, target_path, 0);
    }
  }

  void touch_file() { process_.touch_file(kFiles[0]); }
  void change_mode() {
    mode_t mode = random_.draw_below(0100) << 3;
    mode |= draw_one_of(random_, {0, S_IRWXO});
    process_.set_mode(draw_one_of(random_, {kFiles[0], kDirectories[1]}), mode);
  }

  void probe_permission() {
    const bool uses_open = random_.draw_chance(50);
    process_.probe_permission(draw_one_of(random_, {kFiles[0], "d1/f0"}), uses_open);
  }

  void read_file() {
    use_descriptor({O_RDONLY, O_RDWR},
                   [&](Descriptor& file) { return process_.read_cells(file, draw_range()); });
  }
  void write_file() {
    use_descriptor({O_WRONLY, O_RDWR},
                   [&](Descriptor& file) { return process_.write_cells(file, draw_range()); });
  }
  void truncate_file() {
    use_descriptor({O_WRONLY, O_RDWR}, [&](Descriptor& file) {
      return process_.truncate_descriptor(file, random_.draw_between(0, options_.cell_count));
    });
  }
  void query_size() {
    use_descriptor({O_RDONLY, O_WRONLY, O_RDWR}, [&](Descriptor& file) {
      return random_.draw_chance(50) ? process_.stat_descriptor(file)
                                     : process_.seek_descriptor(file);
    });
  }
  void sync_file() {
    use_descriptor({O_WRONLY, O_RDWR},
                   [&](Descriptor& file) { return process_.sync_descriptor(file); });
  }
  void load_cell() {
    use_descriptor({O_RDONLY, O_RDWR}, [&](Descriptor& file) {
      return process_.access_cell(file, draw_range().first_index, /*is_store=*/false);
    });
  }
  void store_cell() {
    use_descriptor({O_RDWR}, [&](Descriptor& file) {
      return process_.access_cell(file, draw_range().first_index, /*is_store=*/true);
    });
  }
  void update_under_lock() {
    use_descriptor({O_RDWR}, [&](Descriptor& file) {
      return process_.run_under_lock(file, [&] {
        return process_.access_cell(file, 0, /*is_store=*/false) &&
               process_.access_cell(file, 0, /*is_store=*/true);
      });
    });
  }

  void rewrite_file() {
    const int flags =
        O_TRUNC | draw_one_of(random_, {O_WRONLY, O_RDWR, O_WRONLY, O_RDWR, O_RDONLY});
    if (auto descriptor = process_.open_descriptor(draw_file(), flags)) {
      if ((flags & O_ACCMODE) != O_RDONLY) {
        process_.write_cells(*descriptor, draw_range());
      }
      process_.close_descriptor(std::move(*descriptor));
    }
  }

  void use_log() {
    const int flags = draw_one_of(random_, {O_RDONLY, O_WRONLY | O_APPEND, O_RDWR | O_APPEND});
    if (auto descriptor = process_.open_descriptor(kFiles.back(), flags)) {
      if (flags != O_RDONLY) {
        process_.write_cells(*descriptor, {});
      }
      if ((flags & O_ACCMODE) != O_WRONLY) {
        process_.read_cells(*descriptor, {0, kMaxCellCount});
      }
      process_.close_descriptor(std::move(*descriptor));
    }
  }

  void close_oldest_descriptor() {
    if (!descriptors_.empty()) {
      close_descriptor(descriptors_.begin());
    }
  }

  void close_all_descriptors() {
    while (!descriptors_.empty()) {
      close_oldest_descriptor();
    }
  }

 private:
  std::string get_own_path() {
    own_path_ = own_path_.empty() ? fmt::format("d0/own-{}", random_.draw_number()) : own_path_;
    return own_path_;
  }
  std::string draw_directory() {
    return kDirectories.at(random_.draw_below(options_.directory_count));
  }
  std::string draw_path(std::string_view name) { return join_path(draw_directory(), name); }
  std::string draw_replaceable_file() { return draw_path(kNames.at(random_.draw_below(2))); }
  std::string draw_file() {
    return options_.uses_replaceable_files && random_.draw_chance(50)
               ? draw_replaceable_file()
               : kFiles.at(random_.draw_below(options_.file_count));
  }

  CellRange draw_range() {
    const uint64_t first_index = random_.draw_below(options_.cell_count);
    return {first_index, random_.draw_between(1, options_.cell_count - first_index)};
  }

  void close_descriptor(std::list<Descriptor>::iterator descriptor) {
    process_.close_descriptor(std::move(*descriptor));
    descriptors_.erase(descriptor);
  }

  // Opens a descriptor if none has one of `access_modes`, and closes one whose use fails.
  void use_descriptor(std::vector<int> access_modes, const std::function<bool(Descriptor&)>& use) {
    if (is_read_only_) {
      access_modes = {O_RDONLY};
    }
    auto descriptor =
        std::ranges::find_first_of(descriptors_, access_modes, {}, &Descriptor::flags);
    if (descriptor == descriptors_.end()) {
      if (descriptors_.size() == kMaxDescriptorCount) {
        close_oldest_descriptor();
      }
      const int flags = random_.draw_element(access_modes);
      std::optional<Descriptor> opened = process_.open_descriptor(draw_file(), flags);
      if (!opened) {
        return;
      }
      descriptor = descriptors_.insert(descriptors_.end(), std::move(*opened));
    }
    if (!use(*descriptor) || random_.draw_chance(5)) {
      close_descriptor(descriptor);
    }
  }

  RecordingProcess process_;
  const WorkloadOptions& options_;
  bool is_read_only_;
  SeededRandom& random_;
  std::list<Descriptor> descriptors_;
  std::string own_path_;
};

enum class ActionGroup : uint8_t { kNames, kData, kPermissions };

struct Action {
  std::string_view name;
  void (Program::*run)();
  ActionGroup group;
  int weight = 1;
  bool is_cacheable = false;  // The kernel can answer it without a request.
};

constexpr auto kActions = std::to_array<Action>({
    {"stat_name", &Program::stat_name, ActionGroup::kNames, 6, true},
    {"stat_directory", &Program::stat_directory, ActionGroup::kNames, 1, true},
    {"stat_below_moving", &Program::stat_below_moving, ActionGroup::kNames, 1, true},
    {"list", &Program::list_directory, ActionGroup::kNames, 2, true},
    {"mkdir", &Program::make_directory, ActionGroup::kNames},
    {"rmdir", &Program::remove_directory, ActionGroup::kNames},
    {"link", &Program::link_file, ActionGroup::kNames},
    {"unlink", &Program::unlink_file, ActionGroup::kNames},
    {"create", &Program::create_file, ActionGroup::kNames, 2},
    {"rename", &Program::rename_file, ActionGroup::kNames, 2},
    {"move_directory", &Program::move_directory, ActionGroup::kNames},
    {"chmod", &Program::change_mode, ActionGroup::kPermissions},
    {"probe_permission", &Program::probe_permission, ActionGroup::kPermissions, 4, true},
    {"stat_file", &Program::stat_file, ActionGroup::kData, 2, true},
    {"read", &Program::read_file, ActionGroup::kData, 6, true},
    {"write", &Program::write_file, ActionGroup::kData, 2},
    {"truncate", &Program::truncate_file, ActionGroup::kData},
    {"query_size", &Program::query_size, ActionGroup::kData, 2, true},
    {"fsync", &Program::sync_file, ActionGroup::kData},
    {"load", &Program::load_cell, ActionGroup::kData, 3, true},
    {"store", &Program::store_cell, ActionGroup::kData, 2},
    {"update_under_lock", &Program::update_under_lock, ActionGroup::kData},
    {"rewrite", &Program::rewrite_file, ActionGroup::kData},
    {"log", &Program::use_log, ActionGroup::kData},
    {"close", &Program::close_oldest_descriptor, ActionGroup::kData},
    {"touch", &Program::touch_file, ActionGroup::kPermissions, 0},  // See add_time_changes.
    {"cycle_link", &Program::cycle_link, ActionGroup::kPermissions, 0},
    {"replace", &Program::replace_file, ActionGroup::kPermissions, 0},
});

}  // namespace

WorkloadOptions draw_workload_options(SeededRandom& random) {
  WorkloadOptions options{.directory_count = random.draw_between(1, kDirectories.size()),
                          .file_count = random.draw_between(1, kFiles.size() - 1),
                          .cell_count = draw_one_of<uint64_t>(random, {3, 8, 14}),
                          .call_count = 60,
                          .max_short_delay = draw_one_of<Duration>(random, {50us, 2ms, 30ms}),
                          .max_long_delay = draw_one_of<Duration>(random, {20ms, 500ms})};
  while (options.action_indexes.empty()) {
    const std::array is_enabled{random.draw_chance(50), random.draw_chance(60),
                                random.draw_chance(30)};
    options.uses_replaceable_files = is_enabled[0];
    for (size_t index = 0; index < kActions.size(); ++index) {
      const Action& action = kActions.at(index);
      if (is_enabled.at(static_cast<size_t>(action.group)) &&
          (action.group == ActionGroup::kPermissions || random.draw_chance(65))) {
        options.action_indexes.insert(options.action_indexes.end(), action.weight, index);
      }
    }
  }
  return options;
}

void add_time_changes(WorkloadOptions& options) {
  std::vector<size_t>& indexes = options.action_indexes;
  const auto* const action = std::ranges::find(kActions, "touch", &Action::name);
  indexes.insert(indexes.end(), indexes.size(), static_cast<size_t>(action - kActions.begin()));
}

void concentrate_on_resizes(WorkloadOptions& options, SeededRandom& random) {
  options.file_count = 1;
  options.uses_replaceable_files = false;
  options.cell_count = draw_one_of<uint64_t>(random, {3, 3, 6});
  options.action_indexes.clear();
  for (const std::string_view name : {"truncate", "write", "rewrite", "read", "load", "store",
                                      "stat_file", "query_size", "chmod", "touch"}) {
    const auto* const action = std::ranges::find(kActions, name, &Action::name);
    options.action_indexes.insert(options.action_indexes.end(),
                                  random.draw_between(name == "truncate" ? 1 : 0,
                                                      action->group == ActionGroup::kData ? 3 : 1),
                                  static_cast<size_t>(action - kActions.begin()));
  }
}

void concentrate_on_links(WorkloadOptions& options, SeededRandom& random) {
  options.directory_count = 1;
  options.file_count = 1;
  options.uses_replaceable_files = true;
  options.action_indexes.resize(random.draw_between(0, 3));
  for (const auto& [name, max_weight] : {std::pair("cycle_link", 20),
                                         {"replace", 30},
                                         {"stat_name", 10},
                                         {"read", 10},
                                         {"close", 5},
                                         {"touch", 3},
                                         {"list", 1},
                                         {"write", 1},
                                         {"rename", 1},
                                         {"link", 1},
                                         {"unlink", 1}}) {
    const auto* const action = std::ranges::find(kActions, name, &Action::name);
    options.action_indexes.insert(
        options.action_indexes.end(),
        random.draw_between(name == std::string_view("replace") ? 1 : 0, max_weight),
        static_cast<size_t>(action - kActions.begin()));
  }
}

std::string describe_workload(const WorkloadOptions& options) {
  std::string text = "actions:";
  for (size_t index = 0; index < kActions.size(); ++index) {
    if (std::ranges::count(options.action_indexes, index) != 0) {
      text += fmt::format(" {}", kActions.at(index).name);
    }
  }
  return text;
}

void create_initial_objects(SimulatedMount& mount, SharedState& state,
                            const WorkloadOptions& options) {
  RecordingProcess process(mount, state);
  process.set_mode("", ACCESSPERMS);
  for (const std::string path : {"d0", "d1", "d0/moving", "d0/moving/child"}) {
    state.fixed_ids[path] = process.create_directory(path).value();
  }
  for (const std::string path : kFiles) {
    Descriptor descriptor = process.open_descriptor(path, O_WRONLY | O_CREAT | O_EXCL).value();
    state.fixed_ids[path] = descriptor.file.get_inode().id;
    if (path != kFiles.back()) {
      process.write_cells(descriptor, {0, options.cell_count});
    }
    process.close_descriptor(std::move(descriptor));
  }
}

WorkloadOptions make_reader_options(WorkloadOptions options) {
  std::vector<size_t> indexes = options.action_indexes;
  std::erase_if(indexes, [](size_t index) { return !kActions.at(index).is_cacheable; });
  if (!indexes.empty()) {
    options.action_indexes = std::move(indexes);
    options.call_count *= 3;
    options.max_long_delay /= 2;
  }
  return options;
}

void run_program(SimulatedMount& mount, SharedState& state, const WorkloadOptions& options) {
  Scheduler& scheduler = mount.get_machine().scheduler;
  SeededRandom& random = scheduler.get_random();
  Program program(mount, state, options);
  for (uint64_t count = 0; count < options.call_count && mount.is_running(); ++count) {
    scheduler.sleep_for(random.draw_duration(
        1us, random.draw_chance(10) ? options.max_long_delay : options.max_short_delay));
    const Action& action = kActions.at(random.draw_element(options.action_indexes));
    if (action.is_cacheable || !mount.is_read_only()) {
      (program.*action.run)();
    }
    if (std::exchange(scheduler.get_current_thread().signal, Signal::kNone) == Signal::kFatal) {
      program.close_all_descriptors();
      ++scheduler.get_current_thread().start_ticks;
    }
  }
  program.close_all_descriptors();
}

void read_all_objects(SimulatedMount& mount, SharedState& state) {
  RecordingProcess process(mount, state);
  process.set_final();
  std::vector<std::string> file_paths(kFiles.begin(), kFiles.end());
  for (const std::string directory : kDirectories) {
    process.stat_entry(directory);
    process.list_entries(directory, {kNames.begin(), kNames.end()});
    for (const std::string_view name : kNames) {
      process.stat_entry(join_path(directory, name));
    }
    file_paths.insert(file_paths.end(), {join_path(directory, "f0"), join_path(directory, "f1")});
  }
  for (const std::string& path : file_paths) {
    if (auto descriptor = process.open_descriptor(path, O_RDONLY)) {
      process.read_cells(*descriptor, {0, kMaxCellCount});
      process.close_descriptor(std::move(*descriptor));
    }
  }
}

}  // namespace epochfs::kernel_model
