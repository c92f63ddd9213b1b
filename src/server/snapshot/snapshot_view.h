#pragma once

#include <utility>
#include <vector>

#include "server/snapshot/undo_records.h"
#include "storage/forwarding_record_store.h"

namespace epochfs::server {

// The inode, entry, block header and garbage records of one snapshot. Other keys read as they are
// now, which includes the immutable values of blocks. A scan must stay within one prefix.
//
// A view is valid until the end of the task. It must not be written to.
class SnapshotView final : public storage::ForwardingRecordStore {
 public:
  // `numbers` are the snapshots from the viewed one on that may have undo records, ascending.
  SnapshotView(storage::RecordStore& records, std::vector<SnapshotNumber> numbers)
      : ForwardingRecordStore(records), records_(records), numbers_(std::move(numbers)) {}

  [[nodiscard]] std::optional<std::string> get_value(std::string_view key) const override;
  [[nodiscard]] Result<std::optional<std::string>> read_value(std::string_view key) const override;
  void scan_range(std::string_view begin, std::string_view end,
                  const storage::KeyValueVisitor& visitor) const override;
  void scan_keys(std::string_view begin, std::string_view end,
                 const std::function<bool(std::string_view key)>& visitor) const override;
  void put_record(std::string_view key, std::string value) override;
  void erase_record(std::string_view key) override;

 private:
  // These two include the records of objects that were created after the snapshot.
  [[nodiscard]] std::optional<std::string> find_version(std::string_view key) const;
  void scan_versions(std::string begin, std::string_view end,
                     const storage::KeyValueVisitor& visitor) const;
  [[nodiscard]] bool has_owner(std::string_view key) const;

  const storage::RecordStore& records_;
  std::vector<SnapshotNumber> numbers_;
  mutable std::pair<InodeId, bool> last_owner_;  // The latest result of has_owner.
};

}  // namespace epochfs::server
