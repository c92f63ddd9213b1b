#include "fuse/process/entry_calls.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>

namespace epochfs::fuse {
namespace {

constexpr auto kEntryCalls = std::to_array<EntryCall>({
#ifdef SYS_link  // Newer architectures have only the calls that take a directory descriptor.
    {.number = SYS_creat},
    {.number = SYS_link, .second_path_index = 1, .is_creation = true},
    {.number = SYS_mkdir, .is_creation = true},
    {.number = SYS_mknod, .is_creation = true},
    {.number = SYS_rename, .second_path_index = 1, .is_rename = true},
    {.number = SYS_rmdir},
    {.number = SYS_symlink, .path_index = 1, .is_creation = true},
    {.number = SYS_unlink},
#endif
#ifdef SYS_renameat
    {.number = SYS_renameat,
     .has_descriptors = true,
     .path_index = 1,
     .second_path_index = 3,
     .is_rename = true},
#endif
    {.number = SYS_linkat,
     .has_descriptors = true,
     .path_index = 1,
     .second_path_index = 3,
     .is_creation = true},
    {.number = SYS_mkdirat, .has_descriptors = true, .path_index = 1, .is_creation = true},
    {.number = SYS_mknodat, .has_descriptors = true, .path_index = 1, .is_creation = true},
    {.number = SYS_renameat2,
     .has_descriptors = true,
     .path_index = 1,
     .second_path_index = 3,
     .is_rename = true},
    {.number = SYS_symlinkat, .has_descriptors = true, .path_index = 2, .is_creation = true},
    {.number = SYS_unlinkat, .has_descriptors = true, .path_index = 1},
});

}  // namespace

const EntryCall* find_entry_call(int64_t number) {
  const auto* call = std::ranges::find(kEntryCalls, number, &EntryCall::number);
  return call == kEntryCalls.end() ? nullptr : call;
}

}  // namespace epochfs::fuse
