#include "mount/disk_cache_settings.h"

#include <algorithm>

#include "base/whole_file.h"
#include "disk_cache/segment_files.h"

namespace epochfs::mount {

Result<disk_cache::DiskCacheOptions> make_disk_cache_options(
    const std::filesystem::path& path, const std::filesystem::path& credential_path,
    std::optional<uint64_t> capacity_bytes) {
  std::error_code error;
  if (capacity_bytes == 0U) {
    disk_cache::SegmentFiles(path).remove_all_segments();
  }
  const uint64_t disk_bytes = std::filesystem::space(path.parent_path(), error).capacity;
  ASSIGN_OR_RETURN(std::string certificates, read_whole_file(credential_path));
  // The private key precedes the certificates of the credential and of the cluster's authority.
  certificates.erase(0, certificates.find("-----BEGIN CERTIFICATE"));
  return disk_cache::DiskCacheOptions{
      .path = path,
      .identity = std::move(certificates),
      .capacity_bytes = capacity_bytes.value_or(std::min(8 * kGiB, disk_bytes / 10)),
      .min_free_bytes = std::min(2 * kGiB, disk_bytes / 20),
      .synchronous_reads = disk_cache::SynchronousReads::kResident,
      .read_timeout = std::chrono::seconds(5),
      .renews_read_records = false};
}

}  // namespace epochfs::mount
