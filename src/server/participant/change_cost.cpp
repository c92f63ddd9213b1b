#include "server/participant/change_cost.h"

namespace epochfs::server {

void measure_attribute_change(const ShardBlockStore& blocks, const proto::Object& record,
                              const proto::ObjectChange& change, UsageChange& usage) {
  if (change.has_access()) {
    usage.added += get_object_cost(change.access());
    if (change.has_expected_version()) {
      usage.removed += get_object_cost(record.access());
    }
  }
  usage.added += get_reservation_cost(change.status());
  usage.removed += get_reservation_cost(record.status());
  measure_truncation(blocks, record, change, usage);
}

void measure_entry_change(const proto::EntryChange& entry, UsageChange& usage) {
  if (entry.expected_child_id() == 0) {
    usage.added += get_entry_cost(entry.name());
  } else if (entry.child_id() == 0) {
    usage.removed += get_entry_cost(entry.name());
  }
}

Space get_part_charge(const proto::ChangeSet& part) {
  return part.charges().empty() ? Space{} : decode_space(part.charges(0).space());
}

}  // namespace epochfs::server
