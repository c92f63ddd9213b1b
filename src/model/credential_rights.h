#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "proto/cluster.pb.h"
#include "proto/model.pb.h"

namespace epochfs {

// What one mutation, or several folded ones, do to an object.
struct ObjectUpdate {
  const proto::Access* before = nullptr;  // Null if the object is created.
  const proto::Access& after;
  bool changes_data = false;
  bool changes_times = false;  // The access or modification time.
};

// What some process under a credential may do to an object, judged by the object's own mode, owner
// and ACL. An owner has every permission, because it may change the mode.
//
// Clients apply these rules to each mutation and shards to each batch. Only an owner changes
// permissions, so mutations that pass one by one also pass when they are folded.
class CredentialRights {
 public:
  // `credential` must outlive this object.
  explicit CredentialRights(const proto::Credential& credential) : credential_(credential) {}

  [[nodiscard]] uint64_t get_credential_id() const { return credential_.credential_id(); }
  [[nodiscard]] bool is_restricted() const { return !credential_.may_act_as_root(); }
  [[nodiscard]] bool is_owner(const proto::Access& access) const;
  [[nodiscard]] bool has_group(uint32_t group_id) const;

  // The data of a file, which executing it reads too, or all entries of a directory.
  [[nodiscard]] bool may_read(const proto::Access& access) const;
  // One entry of a directory, by name, and the object that it names.
  [[nodiscard]] bool may_search(const proto::Access& access) const;
  [[nodiscard]] bool may_write(const proto::Access& access) const;
  // Returns the set-id bits of other users and groups, which a write must clear.
  [[nodiscard]] uint32_t get_foreign_set_id_bits(const proto::Access& access) const;
  // Whether a sticky bit lets it remove only the entries of its own objects from `directory`.
  [[nodiscard]] bool must_own_removed_child(const proto::Access& directory) const;

  // Each fails with EACCES or EPERM.
  [[nodiscard]] Result<void> authorize_entry_change(const proto::Access& directory) const;
  [[nodiscard]] Result<void> authorize_update(const ObjectUpdate& update) const;
  // A further name for an existing object. These are the rules of fs.protected_hardlinks.
  [[nodiscard]] Result<void> authorize_link(const proto::Access& access) const;
  // A change of the object's parent.
  [[nodiscard]] Result<void> authorize_move(const proto::Access& access) const;

  // Withholds the values of the extended attributes that the credential may not read.
  void hide_attribute_values(proto::Access& access) const;

 private:
  [[nodiscard]] bool has_user(uint32_t user_id) const;
  // Whether one identity under the credential has all of `permission_bits`.
  [[nodiscard]] bool has_permissions(const proto::Access& access, uint32_t permission_bits) const;
  [[nodiscard]] Result<void> authorize_owner_update(const ObjectUpdate& update) const;
  [[nodiscard]] Result<void> authorize_non_owner_update(const ObjectUpdate& update) const;

  const proto::Credential& credential_;
};

// Whether objects created in `access` take its group.
[[nodiscard]] bool is_set_group_id_directory(const proto::Access& access);

[[nodiscard]] bool is_sticky_directory(const proto::Access& access);

// Whether the servers withheld the value of the extended attribute `name`.
[[nodiscard]] bool is_value_hidden(const proto::Access& access, std::string_view name);
// Fails unless each withheld value in `changed` stands for a value of that size in `stored`.
[[nodiscard]] Result<void> check_hidden_values(const proto::Access& stored,
                                               const proto::Access& changed);
// Requires check_hidden_values.
void restore_hidden_values(const proto::Access& stored, proto::Access& changed);

}  // namespace epochfs
