// Lookups that wait for long, as for a tree of a cut office.
//
// A LOOKUP without a dentry holds the lock of its directory in shared mode. Each change of the
// directory queues behind it, and each further lookup behind that change. So the call is restarted,
// and waits in its permission check instead, which holds no lock; see confirm_moved_entry. Only a
// stat is, because the kernel restarts other calls only once, and a later race may need that.

#include <chrono>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kBlockedLookupTimeout = std::chrono::seconds(2);

}  // namespace

void Coherence::watch_blocked_lookup(Request& request, InodeId parent_id, std::string_view name) {
  const auto restart_call = [this, weak_request = request.weak_from_this(), parent_id,
                             name = std::string(name)] {
    const RequestPointer lookup = weak_request.lock();
    // An error in the revalidation of a dentry would detach the mounts beneath it.
    if (lookup == nullptr || !hold_start_times_.contains(lookup->arrival_sequence) ||
        inodes_.find_inode(parent_id) == nullptr ||
        inodes_.get_dentry_child(parent_id, name) != 0 ||
        client_->get_remaining_lease_duration() == Duration::zero() ||
        kernel_.is_own_thread(lookup->thread_id)) {
      return;
    }
    const SystemCall call = kernel_.read_system_call(lookup->thread_id);
    if (call.is_stat && claim_restart(*lookup, call.registers)) {
      PROBE("fuse.blocked_lookup_restarted");
      add_moved_entry(parent_id, name, call);
      invalidate_attributes(parent_id);
      resume_request_(lookup, std::errc{ESTALE});
    }
  };
  runtime_.start_timer(kBlockedLookupTimeout, lifetime_.guard_callback(restart_call));
}

}  // namespace epochfs::fuse
