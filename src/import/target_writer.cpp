#include "import/target_writer.h"

#include <algorithm>

#include "base/serialization.h"
#include "client/attribute_conversion.h"
#include "client/operation/privileges.h"
#include "import/directory_access.h"
#include "model/key.h"
#include "model/posix_acl.h"

namespace epochfs::tree_import {
namespace {

constexpr uint32_t kSetIdBits = S_ISUID | S_ISGID;

bool are_equal(const proto::Access& left, const proto::Access& right) {
  return serialize_message(left) == serialize_message(right);
}

TargetObject copy_view(const client::InodeView& view) {
  TargetObject object{view.inode_id,
                      *view.access,
                      view.get_link_count(),
                      view.get_size_bytes(),
                      view.status->modification_time_ns(),
                      view.status->entry_count(),
                      view.status->change_time_ns()};
  object.access.clear_parent_ids();
  return object;
}

proto::Access get_unprivileged_access(proto::Access access) {
  client::remove_privileges(access, kSetIdBits);
  access.set_user_id(0);
  access.set_mode(access.mode() & ~uint32_t{S_IWGRP | S_IWOTH});
  return find_extended_attribute(access, kAccessAclName) == nullptr ? access
                                                                    : restrict_to_root(access);
}

bool is_privileged_file(const proto::Access& access) {
  return access.type() == proto::FILE_TYPE_REGULAR &&
         ((access.mode() & kSetIdBits) != 0 ||
          find_extended_attribute(access, kCapabilityName) != nullptr);
}

// Returns the change that gives attribute `name` the value that it has in `access`, or removes it.
client::ExtendedAttributeChange make_attribute_change(const proto::Access& access,
                                                      std::string_view name) {
  const proto::ExtendedAttribute* attribute = find_extended_attribute(access, name);
  return {name, attribute == nullptr ? std::nullopt
                                     : std::optional<std::string_view>(attribute->value())};
}

// Returns no change unless `access` has attribute `name`.
std::optional<client::ExtendedAttributeChange> copy_attribute(const proto::Access& access,
                                                              std::string_view name) {
  const client::ExtendedAttributeChange change = make_attribute_change(access, name);
  return change.value ? std::optional(change) : std::nullopt;
}

client::Operation::EntryCheck make_identity_check(std::string_view name, InodeId expected_id) {
  return [name, expected_id](const client::ChangedEntry& entry) -> Result<void> {
    if (entry.name == name && (!entry.child || entry.child->inode_id != expected_id)) {
      return make_error(static_cast<std::errc>(ESTALE), "name={:?} no longer has inode_id={}", name,
                        expected_id);
    }
    return {};
  };
}

}  // namespace

bool is_finished_copy(const TargetObject& target, const SourceObject& source) {
  const struct stat& attributes = source.attributes;
  return target.modification_time_ns == client::get_time_ns(attributes.st_mtim) &&
         (!S_ISREG(attributes.st_mode) || std::cmp_equal(target.size_bytes, attributes.st_size)) &&
         target.link_count <= attributes.st_nlink && are_equal(target.access, source.access);
}

Result<std::optional<TargetObject>> TargetWriter::find_entry(InodeId parent_id,
                                                             std::string_view name) {
  Result<TargetObject> object = client_.run_attempt([&](client::Operation& operation) {
    // A lookup in a large directory fetches one entry, and a listing also the following ones.
    return operation
        .list_entries(parent_id, get_entry_position(name),
                      [](const client::EntryView&) { return false; })
        .and_then([&] { return operation.look_up_entry(parent_id, name); })
        .map(copy_view);
  });
  if (!object && object.error().code == std::errc::no_such_file_or_directory) {
    return std::nullopt;
  }
  return object;
}

Result<TargetObject> TargetWriter::get_object(InodeId inode_id) {
  return client_.run_attempt([&](client::Operation& operation) {
    return operation.get_attributes(inode_id).map(copy_view);
  });
}

Result<void> TargetWriter::remove_entry(InodeId parent_id, std::string_view name,
                                        const TargetObject& object) {
  return client_.run_attempt([&](client::Operation& operation) {
    return object.access.type() == proto::FILE_TYPE_DIRECTORY
               ? operation.remove_directory(parent_id, name)
               : operation.unlink_file(parent_id, name);
  });
}

Result<void> TargetWriter::unlink_file(InodeId parent_id, std::string_view name,
                                       InodeId expected_id) {
  return client_.run_attempt([&](client::Operation& operation) {
    operation.set_entry_check(make_identity_check(name, expected_id));
    return operation.unlink_file(parent_id, name);
  });
}

Result<void> TargetWriter::rename_entry(InodeId parent_id, std::string_view name,
                                        InodeId expected_id, std::string_view new_name) {
  return client_.run_attempt([&](client::Operation& operation) {
    operation.set_entry_check(make_identity_check(name, expected_id));
    return operation.rename_entry(parent_id, name, parent_id, new_name,
                                  client::RenameMode::kReplace);
  });
}

Result<void> TargetWriter::link_object(InodeId inode_id, InodeId parent_id, std::string_view name) {
  return client_.run_attempt([&](client::Operation& operation) {
    return operation.link_object(inode_id, parent_id, name).map([](const client::InodeView&) {});
  });
}

Result<InodeId> TargetWriter::create_object(InodeId parent_id, std::string_view name,
                                            const proto::Access& access,
                                            bool is_parent_set_group_id) {
  if (is_privileged_file(access)) {
    return create_object(parent_id, name, get_unprivileged_access(access), is_parent_set_group_id);
  }
  client::CreateOptions options{.type = access.type(),
                                .mode = 0,
                                .user_id = access.user_id(),
                                .group_id = access.group_id(),
                                .symlink_target = access.symlink_target(),
                                .device_number = access.device_number()};
  // Such a parent imposes its group, which must get no permission meanwhile.
  if (!is_parent_set_group_id) {
    options.mode = access.mode();
    options.extended_attributes = {access.extended_attributes().begin(),
                                   access.extended_attributes().end()};
  }
  ASSIGN_OR_RETURN(const InodeId inode_id, client_.run_attempt([&](client::Operation& operation) {
    return operation.create_object(parent_id, name, options).map([](const client::InodeView& view) {
      return view.inode_id;
    });
  }));
  if (is_parent_set_group_id) {
    RETURN_IF_ERROR(replace_access(inode_id, {}, access));
  }
  return inode_id;
}

Result<void> TargetWriter::write_data(InodeId inode_id, uint64_t offset, std::string_view data) {
  return client_.run_attempt([&](client::Operation& operation) {
    return operation.write_data(inode_id, offset, data, {}).map([](uint64_t /*offset*/) {});
  });
}

Result<void> TargetWriter::finish_object(InodeId parent_id, InodeId inode_id,
                                         const SourceObject& source) {
  const struct stat& attributes = source.attributes;
  client::AttributeChanges changes{.access_time_ns = client::get_time_ns(attributes.st_atim),
                                   .modification_time_ns = client::get_time_ns(attributes.st_mtim)};
  if (S_ISREG(attributes.st_mode)) {
    changes.size_bytes = attributes.st_size;  // The file may end with a hole.
  }
  if (is_privileged_file(source.access)) {
    // A mutation changes one extended attribute, and a new size would remove the capabilities.
    RETURN_IF_ERROR(set_attributes(
        inode_id, {.size_bytes = std::exchange(changes.size_bytes, std::nullopt),
                   .extended_attribute = copy_attribute(source.access, kCapabilityName)}));
    changes.user_id = source.access.user_id();
    changes.mode = source.access.mode();
    changes.extended_attribute = copy_attribute(source.access, kAccessAclName);
  }
  return client_.run_attempt([&](client::Operation& operation) -> Result<void> {
    ASSIGN_OR_RETURN(const client::InodeView view, operation.set_attributes(inode_id, changes));
    if (std::ranges::count(view.access->parent_ids(), parent_id) == 0) {
      return make_error(static_cast<std::errc>(ESTALE),
                        "inode_id={} was removed from its directory", inode_id);
    }
    return {};
  });
}

// While the extended attributes are a mixture of both states, only the readers of both have access.
Result<void> TargetWriter::replace_access(InodeId inode_id, const proto::Access& current,
                                          const proto::Access& access) {
  if (are_equal(current, access)) {
    return {};
  }
  for (const proto::ExtendedAttribute& attribute : current.extended_attributes()) {
    const client::ExtendedAttributeChange change = make_attribute_change(access, attribute.name());
    if (attribute.name() != kAccessAclName && !change.value) {
      RETURN_IF_ERROR(set_attributes(inode_id, {.extended_attribute = change}));
    }
  }
  const std::optional<proto::Access> interim_access = make_interim_access(current, access);
  RETURN_IF_ERROR(replace_permissions(inode_id, current, interim_access.value_or(access)));
  for (const proto::ExtendedAttribute& attribute : access.extended_attributes()) {
    if (attribute.name() != kAccessAclName) {
      RETURN_IF_ERROR(set_attributes(
          inode_id, {.extended_attribute = copy_attribute(access, attribute.name())}));
    }
  }
  return interim_access ? replace_permissions(inode_id, *interim_access, access) : Result<void>();
}

Result<void> TargetWriter::replace_permissions(InodeId inode_id, const proto::Access& current,
                                               const proto::Access& access) {
  client::AttributeChanges changes{
      .mode = access.mode(), .user_id = access.user_id(), .group_id = access.group_id()};
  if (copy_attribute(current, kAccessAclName) || copy_attribute(access, kAccessAclName)) {
    changes.extended_attribute = make_attribute_change(access, kAccessAclName);
  }
  return set_attributes(inode_id, changes);
}

Result<void> TargetWriter::set_times(InodeId inode_id, const timespec& access_time,
                                     const timespec& modification_time) {
  return set_attributes(inode_id, {.access_time_ns = client::get_time_ns(access_time),
                                   .modification_time_ns = client::get_time_ns(modification_time)});
}

Result<void> TargetWriter::set_attributes(InodeId inode_id,
                                          const client::AttributeChanges& changes) {
  return client_.run_attempt([&](client::Operation& operation) {
    return operation.set_attributes(inode_id, changes).map([](const client::InodeView&) {});
  });
}

}  // namespace epochfs::tree_import
