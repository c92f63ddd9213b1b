#include "import/import_state.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace epochfs::tree_import {

bool ImportState::claim_file(const PendingLink& link, size_t worker_index) {
  const std::scoped_lock lock(mutex_);
  const auto [copy, is_first] = copies_.try_emplace(link.key, Copy{.worker_index = worker_index});
  if (!is_first) {
    ++link.parent->unfinished_count;
    links_by_worker_[copy->second.worker_index].push_back(link);
  }
  return is_first;
}

void ImportState::record_copy(LinkKey key, InodeId inode_id) {
  const std::scoped_lock lock(mutex_);
  copies_[key].inode_id = inode_id;
}

InodeId ImportState::find_copy(LinkKey key) {
  const std::scoped_lock lock(mutex_);
  return copies_[key].inode_id;
}

std::vector<ImportState::PendingLink> ImportState::take_links(size_t worker_index) {
  std::unique_lock lock(mutex_);
  std::vector<PendingLink> links = std::exchange(links_by_worker_[worker_index], {});
  lock.unlock();
  std::ranges::sort(links, {}, [](const PendingLink& link) {
    return std::pair(link.parent->inode_id, link.key);
  });
  return links;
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

}  // namespace epochfs::tree_import
