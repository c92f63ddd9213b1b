#pragma once

#include <absl/functional/function_ref.h>
#include <linux/posix_acl.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "proto/model.pb.h"

namespace epochfs {

// The extended attributes that hold ACLs, in the encoding of Linux. The owner, mask and other
// entries of an access ACL mirror the mode of its object.
inline constexpr std::string_view kCapabilityName = "security.capability";
inline constexpr std::string_view kAccessAclName = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclName = "system.posix_acl_default";

struct AclEntry {
  uint16_t tag = 0;              // ACL_USER_OBJ, ACL_USER and so on.
  uint16_t permission_bits = 0;  // ACL_READ, ACL_WRITE and ACL_EXECUTE.
  uint32_t id = UINT32_MAX;      // Only for ACL_USER and ACL_GROUP.

  friend bool operator==(const AclEntry&, const AclEntry&) = default;
};

// A well-formed POSIX.1e access control list.
class PosixAcl {
 public:
  // `entries` must be well-formed.
  explicit PosixAcl(std::vector<AclEntry> entries) : entries_(std::move(entries)) {}

  // Fails with EINVAL if `value` is malformed.
  [[nodiscard]] static Result<PosixAcl> decode_value(std::string_view value);
  // Returns nothing if attribute `name` is absent or malformed.
  [[nodiscard]] static std::optional<PosixAcl> find_in(const proto::Access& access,
                                                       std::string_view name = kAccessAclName);
  [[nodiscard]] std::string encode_value() const;

  [[nodiscard]] const std::vector<AclEntry>& get_entries() const { return entries_; }
  // Whether it says more than a mode can.
  [[nodiscard]] bool is_extended() const;
  // Each refers to the nine permission bits of a mode.
  [[nodiscard]] uint32_t get_mode_bits() const;
  void set_mode_bits(uint32_t mode);

 private:
  std::vector<AclEntry> entries_;
};

// Returns the index that the attribute `name` has in `access`, or at which it would be inserted.
[[nodiscard]] int get_extended_attribute_index(const proto::Access& access, std::string_view name);
// Returns the attribute `name` of `access`, or nullptr.
[[nodiscard]] const proto::ExtendedAttribute* find_extended_attribute(const proto::Access& access,
                                                                      std::string_view name);

// Whether the mode and ACL of `access` grant all of `permission_bits` to an unprivileged process.
[[nodiscard]] bool is_access_granted(const proto::Access& access, uint32_t user_id,
                                     absl::FunctionRef<bool(uint32_t)> is_group_member,
                                     uint32_t permission_bits);

struct InitialPermissions {
  uint32_t mode = 0;
  std::vector<proto::ExtendedAttribute> acls;  // Ascending by name.
};

// Applies the default ACL of `parent` to a new object, or `umask` if there is none.
[[nodiscard]] InitialPermissions derive_permissions(const proto::Access& parent,
                                                    proto::FileType type, uint32_t mode,
                                                    uint32_t umask);

}  // namespace epochfs
