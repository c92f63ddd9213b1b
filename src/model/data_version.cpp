#include "model/data_version.h"

#include <algorithm>

namespace epochfs {
namespace {

void set_data_version(proto::Status& status, const DataVersion& version) {
  if (version == DataVersion{status.version().session_id(), status.version().sequence()}) {
    status.clear_data_version();
  } else {
    status.mutable_data_version()->set_session_id(version.session_id);
    status.mutable_data_version()->set_sequence(version.sequence);
  }
}

}  // namespace

void advance_version(proto::Status& status, SessionId session_id, Sequence sequence) {
  const DataVersion data_version = get_data_version(status);
  status.mutable_version()->set_session_id(session_id);
  status.mutable_version()->set_sequence(sequence);
  if (status.size_bytes() != 0) {
    set_data_version(status, data_version);
  }
}

bool changes_data(const proto::Status& stored_status, const proto::ObjectChange& change) {
  return !change.writes().empty() || change.has_truncation_offset() ||
         !change.punched_blocks().empty() ||
         change.status().size_bytes() != stored_status.size_bytes() ||
         change.status().reserved_bytes() != stored_status.reserved_bytes() ||
         !std::ranges::equal(change.status().reserved_ranges(), stored_status.reserved_ranges()) ||
         change.status().has_unpaid_ranges() != stored_status.has_unpaid_ranges() ||
         !std::ranges::equal(change.status().holes(), stored_status.holes());
}

void assign_data_version(const proto::Status& stored_status, Sequence first_sequence,
                         proto::ObjectChange& change) {
  proto::Status& status = *change.mutable_status();
  const DataVersion claimed = get_data_version(status);
  const bool is_within_change_set = claimed.session_id == status.version().session_id() &&
                                    claimed.sequence >= first_sequence &&
                                    claimed.sequence <= status.version().sequence();
  if (status.size_bytes() == 0 || (!is_within_change_set && changes_data(stored_status, change))) {
    status.clear_data_version();
  } else {
    set_data_version(status, is_within_change_set ? claimed : get_data_version(stored_status));
  }
}

}  // namespace epochfs
