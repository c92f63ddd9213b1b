#include "client/attribute_conversion.h"

#include <algorithm>
#include <array>
#include <utility>

#include "model/file_allocation.h"
#include "model/limits.h"

namespace epochfs::client {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr uint64_t kStatBlockBytes = 512;

constexpr std::array<std::pair<proto::FileType, mode_t>, 7> kTypeBits{{
    {proto::FILE_TYPE_REGULAR, S_IFREG},
    {proto::FILE_TYPE_DIRECTORY, S_IFDIR},
    {proto::FILE_TYPE_SYMLINK, S_IFLNK},
    {proto::FILE_TYPE_FIFO, S_IFIFO},
    {proto::FILE_TYPE_SOCKET, S_IFSOCK},
    {proto::FILE_TYPE_CHARACTER_DEVICE, S_IFCHR},
    {proto::FILE_TYPE_BLOCK_DEVICE, S_IFBLK},
}};

}  // namespace

mode_t get_type_bits(proto::FileType type) {
  const auto* entry = std::ranges::find(kTypeBits, type, [](auto pair) { return pair.first; });
  return entry == kTypeBits.end() ? 0 : entry->second;
}

proto::FileType get_file_type(mode_t mode) {
  const auto* entry =
      std::ranges::find(kTypeBits, mode & S_IFMT, [](auto pair) { return pair.second; });
  return entry == kTypeBits.end() ? proto::FILE_TYPE_UNSPECIFIED : entry->first;
}

timespec make_timespec(int64_t time_ns) {
  timespec time{time_ns / kNanosecondsPerSecond, time_ns % kNanosecondsPerSecond};
  if (time.tv_nsec < 0) {
    --time.tv_sec;
    time.tv_nsec += kNanosecondsPerSecond;
  }
  return time;
}

int64_t get_time_ns(const timespec& time) {
  constexpr int64_t kMaxSeconds = INT64_MAX / kNanosecondsPerSecond - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * kNanosecondsPerSecond +
         time.tv_nsec;
}

struct stat make_stat(const InodeView& inode) {
  const uint64_t size_bytes = inode.get_size_bytes();
  const uint64_t allocated_bytes = inode.access->type() == proto::FILE_TYPE_REGULAR
                                       ? get_allocated_bytes(*inode.status)
                                       : size_bytes;
  struct stat attributes{};
  attributes.st_ino = inode.inode_id;
  attributes.st_mode = get_type_bits(inode.access->type()) | (inode.access->mode() & kModeMask);
  attributes.st_nlink = inode.get_link_count();
  attributes.st_uid = inode.access->user_id();
  attributes.st_gid = inode.access->group_id();
  attributes.st_rdev = inode.access->device_number();
  attributes.st_size = static_cast<off_t>(size_bytes);
  attributes.st_blksize = kBlockBytes;
  attributes.st_blocks =
      static_cast<blkcnt_t>((allocated_bytes + kStatBlockBytes - 1) / kStatBlockBytes);
  attributes.st_atim = make_timespec(inode.status->access_time_ns());
  attributes.st_mtim = make_timespec(inode.status->modification_time_ns());
  attributes.st_ctim = make_timespec(inode.status->change_time_ns());
  return attributes;
}

}  // namespace epochfs::client
