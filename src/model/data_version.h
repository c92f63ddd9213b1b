#pragma once

#include <cstdint>

#include "model/identifiers.h"
#include "proto/model.pb.h"

// The data version of a file changes with its content or size, and survives its other changes.
// With the inode id it identifies immutable bytes, so caches keep them across leases and sessions.
namespace epochfs {

// Release 0.1.0 rejects a change whose status has `data_version`.
inline constexpr uint32_t kDataVersionFormatVersion = 2;

// Fields of a proto::Version.
struct DataVersion {
  SessionId session_id = 0;
  Sequence sequence = 0;

  bool operator==(const DataVersion&) const = default;
};

[[nodiscard]] inline DataVersion get_data_version(const proto::Status& status) {
  const proto::Version& version =
      status.has_data_version() ? status.data_version() : status.version();
  return {version.session_id(), version.sequence()};
}

// Sets the version, and keeps the data version unless the size is 0. A mutation that changes the
// content or the size must then call clear_data_version.
void advance_version(proto::Status& status, SessionId session_id, Sequence sequence);

// Whether `change` alters the content, size or allocation of an object with `stored_status`.
[[nodiscard]] bool changes_data(const proto::Status& stored_status,
                                const proto::ObjectChange& change);

// Replaces the writer's data version in `change` by the one that the shard stores. `first_sequence`
// is that of the validated change set. The writer's value is kept only if it lies within that
// change set, so no writer can give new content a version that other content has had.
void assign_data_version(const proto::Status& stored_status, Sequence first_sequence,
                         proto::ObjectChange& change);

}  // namespace epochfs
