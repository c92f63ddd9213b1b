#pragma once

#include "base/result.h"
#include "client/cache/lease_needs.h"
#include "client/session.h"

namespace epochfs::client {

// Collects the leases that one call needs. A call names all that it can before it waits, so that
// one round trip obtains them together.
class LeaseCheck {
 public:
  LeaseCheck(Session& session, LeaseNeeds& needs, TimePoint start_time)
      : session_(session), needs_(needs), start_time_(start_time) {}

  // `directory_id` is the directory through which the object was reached, if that is known.
  void require_access(InodeId inode_id, InodeId directory_id = 0);
  // Returns the snapshot that replaces the cached status, or null.
  const proto::Status* require_attributes(InodeId inode_id, InodeId directory_id = 0,
                                          const StatusOptions& options = {});
  // For a read of the size and data of a file.
  void require_data(InodeId inode_id);
  // Waits for the pending mutations that have changed a key in `range`. The other methods imply it.
  void require_committed(const KeyRange& range);
  // The keys of `directory_id` in `range`, which are entries.
  void require_entries(InodeId directory_id, const KeyRange& range);

  // For a change to the object's status or data, and optionally to its access record.
  void require_object_change(InodeId inode_id, bool is_access_changed, InodeId directory_id = 0);
  // The same for a file with reserved pages. It requires only leases that the session holds,
  // because a recall may be waiting for the change. Only edge saves need the others.
  void require_write_back(InodeId inode_id, bool is_access_changed);
  // For the write-back of pages, which arrives one page at a time and has no caller to inform. Call
  // it first. The write-back then waits for no pending change of an ancestor: that call has not
  // returned, so the stores may precede it, and the pins hold with or without it.
  void skip_commit_wait() { skips_commit_wait_ = true; }
  // Makes the mutation pending if it resizes a file that another session watches.
  void record_new_size(const Inode& file, uint64_t size_bytes);
  // Returns that file, or 0.
  [[nodiscard]] InodeId get_watched_file_id() const { return watched_file_id_; }
  // For a change to the owner of `inode`, or to its name if it is a directory. The mutation waits
  // for its save if another session watches `inode`, so that an expiry can repeat it.
  void record_owner_or_path_change(const Inode& inode);
  void require_save() { is_save_required_ = true; }

  // For a change to one name. It pins the directory and its ancestors.
  void require_entry_change(InodeId directory_id, const EntryName& name, bool is_adding);

  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] bool is_satisfied() const { return is_satisfied_; }
  // Whether the cached state of a required key may still be lost.
  [[nodiscard]] bool is_blocked() const { return is_blocked_; }
  // Whether the mutation is pending (PendingMutations), so that its call waits for the commit.
  [[nodiscard]] bool must_wait_for_commit() const {
    return changes_hot_object_ || watched_file_id_ != 0 ||
           (!is_edge_backed_ && !skips_commit_wait_ && session_.pipeline.has_edges());
  }
  // Whether the call waits at least until the mutation is saved. A cut can discard a write-back
  // that is not edge-backed, together with all later mutations, so none of those may have returned.
  [[nodiscard]] bool must_wait_for_save() const {
    return must_wait_for_commit() || is_save_required_ ||
           (!skips_commit_wait_ && (session_.context.options.saves_each_mutation ||
                                    session_.pipeline.has_unbacked_mutations()));
  }
  // Fails with EACCES if the credential may not search a directory above a changed object. Requires
  // is_satisfied().
  [[nodiscard]] Result<void> authorize_ancestors() const;
  // Whether all exclusive leases and pins that were required survive expiry.
  [[nodiscard]] bool is_edge_backed() const { return is_edge_backed_; }
  // Whether a write-back proceeds without a pin on some ancestor.
  [[nodiscard]] bool lacks_pin() const { return lacks_pin_; }
  // Whether the credential is known to reach `file` without its link in `directory_id`.
  [[nodiscard]] bool has_other_searchable_link(const Inode& file, InodeId directory_id) const;

 private:
  void require_mode(const LeaseNeed& need, LeaseMiss miss);
  void require_shared(const KeyRange& range, const LeaseMiss& miss);
  void require_exclusive(Key key, const LeaseMiss& miss);
  LeaseNeed make_exclusive_need(Key key, InodeId directory_id);
  void require_pins(InodeId directory_id);
  void require_reachable_link(const Inode& file);
  [[nodiscard]] bool is_hot(InodeId inode_id) const;
  [[nodiscard]] bool should_request_backing(InodeId inode_id) const;

  Session& session_;
  LeaseNeeds& needs_;
  TimePoint start_time_;
  InodeId closed_ancestor_id_ = 0;
  InodeId watched_file_id_ = 0;
  bool is_satisfied_ = true;
  bool is_blocked_ = false;
  bool skips_missing_leases_ = false;
  bool skips_commit_wait_ = false;
  bool lacks_pin_ = false;
  bool is_edge_backed_ = true;
  bool changes_shared_object_ = false;  // No further lease then needs edge backing.
  bool changes_hot_object_ = false;
  bool is_save_required_ = false;
};

}  // namespace epochfs::client
