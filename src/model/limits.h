#pragma once

#include <cstdint>
#include <limits>

#include "base/units.h"

namespace epochfs {

// File data is stored, fetched and cached in aligned blocks of this size.
inline constexpr uint64_t kBlockBytes = 64 * kKiB;
// A file up to this size is stored with its attributes and arrives with its lease.
inline constexpr uint64_t kMaxInlineDataBytes = kKiB;

inline constexpr uint64_t kMaxNameBytes = 255;
inline constexpr uint64_t kMaxSymlinkTargetBytes = 4095;
// Of the serialized Access.former_ancestors of one orphan. No grant covers them.
inline constexpr uint64_t kMaxFormerAncestorBytes = kMiB;
inline constexpr int kMaxFormerAncestorCount = 32768;
inline constexpr uint64_t kMaxLinkCount = 65000;
inline constexpr uint64_t kMaxFileBytes = std::numeric_limits<int64_t>::max();
inline constexpr uint64_t kMaxReservedBytes = 1024 * kGiB;
// Limit on the holes that the Status of a file lists.
inline constexpr int kMaxHoleCount = 64;
// Sum of the names and values on one object.
inline constexpr uint64_t kMaxExtendedAttributeBytes = 128 * kKiB;
inline constexpr uint32_t kModeMask = 07777;

inline constexpr uint64_t kMaxChangeSetBytes = 48 * kMiB;
// Limit on ChangeSetSummary::record_count, which bounds the memory of a parsed change set.
inline constexpr uint64_t kMaxChangeSetRecordCount = 1U << 20U;
// A session may always have uncommitted batches of this total size in flight without a credit.
inline constexpr uint64_t kMinStandingCreditBytes = 64 * kKiB;
// Limit on the stored data that one ReadBlocksRequest may cover; a larger request fails.
inline constexpr uint64_t kMaxReadBytes = 16 * kMiB;
// Limit on the objects and entries in one grant.
inline constexpr uint32_t kMaxGrantRecordCount = 65536;
inline constexpr int kMaxTraversedDirectoryCount = 64;
inline constexpr int kMaxStatusReadCount = 64;
inline constexpr int kMaxEntryHintCount = 64;
inline constexpr uint32_t kMaxFreshInodeCount = 1U << 20U;

}  // namespace epochfs
