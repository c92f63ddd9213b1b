#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "fuse/coherence/coherence_context.h"

namespace epochfs::fuse {

struct AttributeReply {
  client::InodeView inode;
  Duration timeout{};
  std::optional<uint64_t> kernel_size_bytes;  // Replaces the size of `inode`.
};

// The committed state of a file that another client has shrunk.
struct ShrunkFile {
  proto::Object object;
  bool has_block_request = false;  // See read_last_page.
  bool has_block_reply = false;
  std::optional<std::string> last_page;
};

// The updates of the kernel's copy of one inode's attributes, during one activity.
struct Refresh {
  std::vector<RequestPointer> waiters;
  bool is_running = false;
  bool is_answered = false;  // The refresh then waits for no lease.
  uint32_t call_count = 0;   // The refreshes whose system call may not have returned.
  std::shared_ptr<ShrunkFile> shrunk_file;  // Answers the refresh; see start_shrink.
  bool is_raising_size = false;
  bool has_raised_size = false;  // The last refresh began with raise_size.
};

[[nodiscard]] bool would_drop_pages(const KernelInode& inode, const client::InodeView& view);
void record_size(KernelInode& inode, uint64_t size_bytes);

// Makes the kernel's attributes follow the leases: replies, their timeouts, and refreshes.
class AttributeCoherence : CoherenceContext {
 public:
  explicit AttributeCoherence(const CoherenceContext& context) : CoherenceContext(context) {}

  // attributes.cpp
  [[nodiscard]] bool is_file_open(InodeId inode_id);
  Result<AttributeReply> get_attributes(Request& request, client::Operation& operation,
                                        InodeId inode_id, bool has_file_handle);
  // Makes the change of a SETATTR, whose reply then comes from make_setattr_reply.
  Result<client::InodeView> set_attributes(Request& request, client::Operation& operation,
                                           InodeId inode_id,
                                           const client::AttributeChanges& changes);
  AttributeReply make_setattr_reply(const Request& request, const client::InodeView& view);
  // Must precede the reply to a mutation that changes attributes which that reply does not carry.
  void record_implicit_change(const Request& request, InodeId inode_id);
  // Must succeed before the reply to a GETXATTR for an ACL, which the kernel caches without a
  // timeout.
  Result<void> prepare_acl_reply(Request& request, const client::Operation& operation,
                                 InodeId inode_id, const proto::Access& access);
  // Succeeds once the kernel's copy of the owner is current, if the request belongs to a chown.
  Result<void> confirm_owner(Request& request, client::Operation& operation, InodeId inode_id);
  // Whether the kernel's copy of the permissions of the inode may be outdated.
  [[nodiscard]] bool has_uncertain_access(InodeId inode_id);
  // Whether the kernel may have checked `request` against other permissions than `access`.
  [[nodiscard]] bool has_access_changed(const Request& request, InodeId inode_id,
                                        const proto::Access& access);
  // Must succeed between get_attributes and the reply to a GETATTR without a file handle.
  // `is_granted` tells whether the caller has the access in a mask.
  Result<void> check_unconfirmed_permissions(Request& request, InodeId inode_id,
                                             absl::FunctionRef<bool(uint32_t mask)> is_granted);
  [[nodiscard]] bool may_be_open(const KernelInode& inode) const;
  [[nodiscard]] bool is_size_in_use(InodeId inode_id);
  [[nodiscard]] bool would_resize(const client::InodeView& view);
  Result<void> confirm_found_owner(Request& lookup, const client::InodeView& view);
  // Must succeed before an UNLINK or RENAME removes a link of `view`.
  Result<void> confirm_link_count(Request& removal, const client::InodeView& view);
  void record_attributes(KernelInode& inode, const client::InodeView& view);
  void compare_attributes(client::Operation& operation, InodeId inode_id);
  // Whether the kernel must not store the modification time of `view`, because it would drop pages.
  [[nodiscard]] bool must_withhold_time(const Request& request, const client::InodeView& view);
  [[nodiscard]] Duration choose_attribute_timeout(const Request& request,
                                                  const client::InodeView& view,
                                                  Duration lease_timeout);

  // refreshes.cpp
  // Must succeed before a reply with the attributes of an existing inode, in the same attempt.
  Result<void> confirm_size(Request& request, client::Operation& operation, InodeId inode_id);
  [[nodiscard]] bool has_refresh(const std::vector<KeyRange>& ranges, bool Refresh::* flag) const;
  Result<void> confirm_attributes(Request& request, const client::InodeView& view,
                                  bool has_file_handle = false, uint32_t min_link_count = 0);
  void raise_size(InodeId inode_id, uint64_t size_bytes, const Task& on_done);
  [[nodiscard]] bool is_raising_size(InodeId inode_id);
  void start_refresh(InodeId inode_id, pid_t thread_id, uint32_t min_link_count = 0);
  [[nodiscard]] const Refresh& get_refresh(InodeId inode_id) const;
  void forget_refresh(InodeId inode_id) { refreshes_.erase(inode_id); }
  tl::unexpected<Error> wait_for_refresh(Request& request, InodeId inode_id);

  // shrinks.cpp
  void start_shrink(InodeId inode_id, const proto::Status& status, const Task& on_done);
  Result<std::optional<std::string>> fill_beyond_shrink(Request& fill);

 private:
  // attributes.cpp
  [[nodiscard]] bool may_check_permission(const SystemCall& call, const KernelInode& inode) const;
  [[nodiscard]] bool has_unapplied_extension(InodeId inode_id);
  Result<bool> is_status_lease_optional(Request& request, client::Operation& operation,
                                        InodeId inode_id);
  Result<AttributeReply> get_placeholder_attributes(client::Operation& operation,
                                                    InodeId placeholder_id);

  // refreshes.cpp
  [[nodiscard]] bool needs_shrink(const KernelInode& inode) const;
  Result<bool> withhold_smaller_size(Request& request, const client::InodeView& view,
                                     bool has_file_handle);
  [[nodiscard]] bool is_shrink_blocked(InodeId inode_id);
  Result<void> prepare_refresh_reply(const Request& request, client::Operation& operation,
                                     const client::InodeView& view);
  void finish_refresh(InodeId inode_id, pid_t thread_id, uint32_t notification_count,
                      const KernelAttributes& expected, std::optional<KernelAttributes> attributes);

  // shrinks.cpp
  Result<std::optional<std::string>> read_last_page(Request& fill,
                                                    const std::shared_ptr<ShrunkFile>& file);
  void poll_shrink(const std::shared_ptr<ShrunkFile>& file, TimePoint stall_time,
                   TimePoint deadline, const Task& on_done);
  std::optional<AttributeReply> make_shrink_reply(const Request& request,
                                                  client::Operation& operation, InodeId inode_id);

  std::map<InodeId, Refresh> refreshes_;
};

}  // namespace epochfs::fuse
