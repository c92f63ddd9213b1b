#include "import/import_state.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>

namespace epochfs::tree_import {

Result<bool> ImportState::claim_file(const PendingLink& link, size_t worker_index) {
  const std::scoped_lock lock(mutex_);
  const auto [claim, is_first] = claims_.try_emplace(
      link.key, Claim{.worker_index = worker_index, .change_time_ns = link.change_time_ns});
  if (!link.is_same_file(link.key, claim->second.change_time_ns)) {
    return make_error(std::errc::resource_unavailable_try_again,
                      "it has several names, and was changed or replaced during the import");
  }
  if (!is_first) {
    ++link.parent->unfinished_count;
    links_by_worker_[claim->second.worker_index].push_back(link);
  }
  return is_first;
}

bool ImportState::claim_existing_copy(InodeId inode_id) {
  const std::scoped_lock lock(mutex_);
  return reused_inode_ids_.insert(inode_id).second;
}

void ImportState::record_copy(const PendingLink& link, Copy copy) {
  const std::scoped_lock lock(mutex_);
  Claim& claim = claims_[link.key];
  claim.copy = copy;
  if (copy.is_reused) {
    ++link.parent->unfinished_count;
    links_by_worker_[claim.worker_index].emplace_back(link).is_counted = true;
  }
}

ImportState::Copy ImportState::find_copy(const FileKey& key) {
  const std::scoped_lock lock(mutex_);
  return claims_[key].copy;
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

void ImportState::defer_access(DeferredAccess access) {
  const std::scoped_lock lock(mutex_);
  deferred_accesses_.push_back(std::move(access));
}

std::vector<DeferredAccess> ImportState::take_deferred_accesses() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(deferred_accesses_, {});
}

void ImportState::record_difference(const std::string& source_path) {
  const std::scoped_lock lock(mutex_);
  different_paths_.insert(std::filesystem::path(source_path) / "");
}

std::optional<std::string> ImportState::find_difference(const std::string& source_path) {
  const std::string prefix = std::filesystem::path(source_path) / "";
  const std::scoped_lock lock(mutex_);
  const auto path = different_paths_.lower_bound(prefix);
  if (path == different_paths_.end() || !path->starts_with(prefix)) {
    return std::nullopt;
  }
  return std::filesystem::path(*path).parent_path();
}

bool ImportState::is_recently_changed(const SourceObject& source) const {
  constexpr time_t kMaxClockSkewSeconds = 3600;  // Of a file server that holds the source.
  return source.attributes.st_ctime >= start_time_ - kMaxClockSkewSeconds;
}

void ImportState::report_failure(const std::string& source_path, const Error& error) {
  record_difference(source_path);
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
