#include "read_faults.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <mutex>
#include <string>
#include <vector>

#include "storage/file.h"

namespace epochfs::storage {
namespace {

struct FaultyByte {
  ino_t inode_number = 0;
  uint64_t offset = 0;
  ReadFault fault = ReadFault::kWrongByte;
  File file;  // Keeps a later file from getting `inode_number`.
  char value = 0;
  uint64_t read_count = 0;
};

std::atomic<bool> has_faults = false;
std::mutex fault_mutex;
std::vector<FaultyByte> faulty_bytes;
std::string outage_directory;
std::atomic<bool> is_read_blocked = false;

ssize_t read_with_faults(int descriptor, char* buffer, size_t size_bytes, uint64_t offset) {
  const ssize_t result = syscall(SYS_pread64, descriptor, buffer, size_bytes, offset);
  struct stat status{};
  if (result <= 0 || !has_faults || fstat(descriptor, &status) != 0) {
    return result;
  }
  std::unique_lock lock(fault_mutex);
  if (!outage_directory.empty() &&
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor))
          .string()
          .starts_with(outage_directory)) {
    errno = EIO;
    return -1;
  }
  for (FaultyByte& byte : faulty_bytes) {
    if (byte.inode_number != status.st_ino || byte.offset < offset ||
        byte.offset >= offset + result || buffer[byte.offset - offset] != byte.value) {
      continue;
    }
    if (byte.fault == ReadFault::kIoError) {
      errno = EIO;
      return -1;
    }
    ++byte.read_count;
    if (byte.fault == ReadFault::kBlocking) {
      if (byte.read_count == 1) {
        is_read_blocked = true;
        lock.unlock();
        is_read_blocked.wait(true);
        return result;
      }
      continue;
    }
    uint64_t mask = byte.fault == ReadFault::kIntermittent ? byte.read_count % 2 : 1;
    mask += byte.fault == ReadFault::kChangingByte ? byte.read_count % UINT8_MAX : 0;
    buffer[byte.offset - offset] = static_cast<char>(buffer[byte.offset - offset] ^ mask);
  }
  return result;
}

}  // namespace

void add_read_fault(const std::filesystem::path& path, uint64_t offset, ReadFault fault) {
  Result<File> file = File::open_path(path, O_RDONLY);
  const Result<std::string> bytes =
      file.and_then([&](const File& opened) { return opened.read_range(offset, 1); });
  if (struct stat status{}; bytes && !bytes->empty() && stat(path.c_str(), &status) == 0) {
    const std::scoped_lock lock(fault_mutex);
    faulty_bytes.push_back({status.st_ino, offset, fault, std::move(*file), bytes->front()});
    has_faults = true;
  }
}

void add_disk_outage(const std::filesystem::path& directory) {
  const std::scoped_lock lock(fault_mutex);
  outage_directory = std::filesystem::canonical(directory);
  has_faults = true;
}

bool has_blocked_read() { return is_read_blocked; }

void clear_read_faults() {
  const std::scoped_lock lock(fault_mutex);
  outage_directory.clear();
  is_read_blocked = false;
  is_read_blocked.notify_all();
  faulty_bytes.clear();
  has_faults = false;
}

}  // namespace epochfs::storage

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): those of glibc are reserved.
extern "C" ssize_t pread(int descriptor, void* buffer, size_t size_bytes, off_t offset) {
  return epochfs::storage::read_with_faults(descriptor, static_cast<char*>(buffer), size_bytes,
                                            offset);
}

extern "C" ssize_t pread64(int descriptor, void* buffer, size_t size_bytes, off64_t offset) {
  return pread(descriptor, buffer, size_bytes, offset);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
