#pragma once

namespace epochfs::server {

// The first byte of each record key. Part of the stored format.
enum class RecordPrefix : char {
  kShardState = 'c',      // Counters of the participant.
  kObject = 'o',          // Attributes, inline data and entries.
  kBlock = 'b',           // File data.
  kBlockLength = 'f',     // The length of each block.
  kBlockPatch = 'i',      // Small writes that are not merged into their block yet.
  kPartCursor = 'j',      // Parts that are partially applied.
  kStagedChunk = 'z',     // The content of large outbox parts.
  kGarbage = 'd',         // Runs of removed blocks that are not erased yet.
  kSecret = 'K',          // See derive_secret.
  kFormerAncestor = 'N',  // See FormerAncestorStore.
  kOrphan = 'n',          // Objects without a parent.
  kOpenFile = 'F',        // See OpenFileStore.

  kPack = 'A',           // The slots and copies of each pack.
  kPackReference = 'B',  // The slot of each packed content, by the content's key.
  kPackIndex = 'C',      // See PackIndex.

  kParticipant = 'p',  // Watermarks of the sessions that use the shard.
  kSession = 's',      // Sessions whose home is the shard.
  kOutcome = 'e',      // Committed sequences of ended sessions.
  kEdgeDiscard = 'q',  // Discards that an edge has yet to confirm.
  kPeerTerm = 't',     // The latest known term of each other shard.
  kOutbox = 'x',       // Committed parts that another shard has yet to apply.
  kCoordinator = 'k',  // Counters of the coordinator.
  kRevocations = 'v',  // The revoked credentials.
  kClusterMap = 'm',   // The latest map that a leader of the shard has used.
  kSpace = 'u',        // Usage and allowance.
  kSpaceGrant = 'g',   // Grants, by session.
  kSpacePool = 'a',    // Allowances of all shards. Only on the root shard.

  kHotObject = 'h',       // Directories whose entry changes the shard merges.
  kPreparedChange = 'V',  // Changes to hot objects that are validated but not applied.
  kLockDelegation = 'w',  // Byte ranges for advisory locks, by file and session.
  kLockCreator = 'y',     // The sessions that received fresh inode ids.
  kLockRetention = 'X',   // Ended sessions whose locks may be reclaimed.

  kSnapshot = 'S',        // The shard's snapshots. On the root shard also their catalog.
  kUndo = 'O',            // The values that snapshots retain.
  kReferenceCount = 'r',  // Of shared block contents and patches.
  kJob = 'J',             // Clones and removals. Only on the root shard.

  kHistory = 'H',      // The terms in which the shard has served.
  kPeerHistory = 'P',  // The latest state of each other shard that a session has used.

  kLeaseSegment = 'L',   // Leases, by key.
  kLeaseExtent = 'I',    // The key ranges in which each session may hold leases.
  kEndedLeases = 'E',    // Ended sessions whose leases are not erased yet.
  kLeaseRelease = 'R',   // Releases that are in progress.
  kLeaseBoundary = 'l',  // Leases by session, in format version 1.
  kWatch = 'W',          // Watches, by object and session.
  kPendingUpdate = 'U',  // Changes that their watchers may lack, by writer, object and kind.
};

// The compiler rejects a missing case, and two cases with one byte.
constexpr bool is_record_prefix(char byte) {
  switch (static_cast<RecordPrefix>(byte)) {
    case RecordPrefix::kShardState:
    case RecordPrefix::kObject:
    case RecordPrefix::kBlock:
    case RecordPrefix::kBlockLength:
    case RecordPrefix::kBlockPatch:
    case RecordPrefix::kPartCursor:
    case RecordPrefix::kStagedChunk:
    case RecordPrefix::kGarbage:
    case RecordPrefix::kSecret:
    case RecordPrefix::kFormerAncestor:
    case RecordPrefix::kOrphan:
    case RecordPrefix::kOpenFile:
    case RecordPrefix::kPack:
    case RecordPrefix::kPackReference:
    case RecordPrefix::kPackIndex:
    case RecordPrefix::kLeaseSegment:
    case RecordPrefix::kLeaseExtent:
    case RecordPrefix::kEndedLeases:
    case RecordPrefix::kLeaseRelease:
    case RecordPrefix::kLeaseBoundary:
    case RecordPrefix::kWatch:
    case RecordPrefix::kPendingUpdate:
    case RecordPrefix::kParticipant:
    case RecordPrefix::kSession:
    case RecordPrefix::kOutcome:
    case RecordPrefix::kEdgeDiscard:
    case RecordPrefix::kPeerTerm:
    case RecordPrefix::kOutbox:
    case RecordPrefix::kCoordinator:
    case RecordPrefix::kRevocations:
    case RecordPrefix::kClusterMap:
    case RecordPrefix::kSpace:
    case RecordPrefix::kSpaceGrant:
    case RecordPrefix::kSpacePool:
    case RecordPrefix::kHotObject:
    case RecordPrefix::kPreparedChange:
    case RecordPrefix::kLockDelegation:
    case RecordPrefix::kLockCreator:
    case RecordPrefix::kLockRetention:
    case RecordPrefix::kSnapshot:
    case RecordPrefix::kUndo:
    case RecordPrefix::kReferenceCount:
    case RecordPrefix::kJob:
    case RecordPrefix::kHistory:
    case RecordPrefix::kPeerHistory:
      return true;
  }
  return false;
}
static_assert(!is_record_prefix('\0'));

}  // namespace epochfs::server
