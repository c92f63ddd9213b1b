#include "import/import_state.h"

#include <spdlog/spdlog.h>

namespace epochfs {

bool ImportState::claim_file(LinkKey key) {
  const std::scoped_lock lock(mutex_);
  return copy_ids_.emplace(key, 0).second;
}

void ImportState::record_copy(LinkKey key, InodeId inode_id) {
  const std::scoped_lock lock(mutex_);
  copy_ids_[key] = inode_id;
}

InodeId ImportState::find_copy(LinkKey key) {
  const std::scoped_lock lock(mutex_);
  return copy_ids_[key];
}

void ImportState::report_failure(const std::string& source_path, const Error& error) {
  const std::scoped_lock lock(mutex_);
  ++failure_count_;
  on_failure_(source_path, error);
}

void ImportState::report_unsupported_attribute(const std::string& source_path,
                                               const std::string& name) {
  const std::scoped_lock lock(mutex_);
  if (unsupported_attribute_names_.insert(name).second) {
    spdlog::warn("omitting extended attribute name={:?}, first at path={:?}: unknown namespace",
                 name, source_path);
  }
}

}  // namespace epochfs
