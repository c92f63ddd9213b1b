#include "memory_file_system.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "fuse/transport/fuse_channel.h"
#include "fuse/transport/kernel_protocol.h"
#include "model/key.h"
#include "model/limits.h"

namespace epochfs {
namespace {

using Node = MemoryFileSystem::Node;

constexpr double kTimeoutSeconds = 86400;

MemoryFileSystem& get_file_system(fuse_req_t request) {
  return *static_cast<MemoryFileSystem*>(fuse::FuseChannel::get_handler_context(request));
}

Node& get_node(fuse_req_t request, fuse_ino_t inode_id) {
  return get_file_system(request).get_node(inode_id);
}

timespec get_current_time() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  return time;
}

void record_modification(Node& node) {
  node.attributes.st_size = std::ssize(node.content);
  node.attributes.st_mtim = node.attributes.st_ctim = get_current_time();
}

fuse_entry_param make_entry(fuse_req_t request, fuse_ino_t inode_id) {
  fuse_entry_param entry{
      .ino = inode_id, .attr_timeout = kTimeoutSeconds, .entry_timeout = kTimeoutSeconds};
  if (inode_id != 0) {
    entry.attr = get_node(request, inode_id).attributes;
  }
  return entry;
}

void reply_with_entry(fuse_req_t request, fuse_ino_t inode_id) {
  const fuse_entry_param entry = make_entry(request, inode_id);
  fuse_reply_entry(request, &entry);
}

// Returns the inode that the name referred to, or 0.
fuse_ino_t remove_entry(fuse_req_t request, fuse_ino_t parent_id, const char* name) {
  Node& parent = get_node(request, parent_id);
  const auto child = parent.children.extract(name);
  if (!child) {
    return 0;
  }
  parent.names_by_offset.erase(static_cast<off_t>(get_entry_position(name)));
  record_modification(parent);
  --get_node(request, child.mapped()).attributes.st_nlink;
  return child.mapped();
}

fuse_ino_t add_entry(fuse_req_t request, fuse_ino_t parent_id, const char* name,
                     fuse_ino_t child_id) {
  Node& parent = get_node(request, parent_id);
  parent.children.emplace(name, child_id);
  parent.names_by_offset.emplace(get_entry_position(name), name);
  record_modification(parent);
  ++get_node(request, child_id).attributes.st_nlink;
  return child_id;
}

fuse_ino_t create_child(fuse_req_t request, fuse_ino_t parent_id, const char* name, mode_t mode) {
  const fuse_ctx& caller = *fuse_req_ctx(request);
  return add_entry(request, parent_id, name,
                   get_file_system(request).add_node(mode & ~caller.umask, caller.uid, caller.gid));
}

void set_open_flags(fuse_file_info& info) {
  info.keep_cache = 1;
  info.direct_io = (info.flags & O_ACCMODE) == O_WRONLY ? 1 : 0;
}

void handle_setattr(fuse_req_t request, fuse_ino_t inode_id, struct stat* values, int field_mask,
                    fuse_file_info* /*info*/) {
  Node& node = get_node(request, inode_id);
  if ((field_mask & FUSE_SET_ATTR_SIZE) != 0) {
    node.content.resize(values->st_size);
    record_modification(node);
  }
  const auto copy_field = [&](int field, auto member) {
    if ((field_mask & field) != 0) {
      node.attributes.*member = values->*member;
    }
  };
  copy_field(FUSE_SET_ATTR_MODE, &stat::st_mode);
  copy_field(FUSE_SET_ATTR_UID, &stat::st_uid);
  copy_field(FUSE_SET_ATTR_GID, &stat::st_gid);
  copy_field(FUSE_SET_ATTR_MTIME, &stat::st_mtim);
  node.attributes.st_ctim = get_current_time();
  fuse_reply_attr(request, &node.attributes, kTimeoutSeconds);
}

void handle_readdir(fuse_req_t request, fuse_ino_t inode_id, size_t size_bytes, off_t offset,
                    fuse_file_info* /*info*/) {
  const Node& directory = get_node(request, inode_id);
  std::string buffer(size_bytes, '\0');
  size_t used_bytes = 0;
  for (auto entry = directory.names_by_offset.upper_bound(offset);
       entry != directory.names_by_offset.end(); ++entry) {
    const Node& child = get_node(request, directory.children.at(entry->second));
    const size_t entry_bytes =
        fuse_add_direntry(request, buffer.data() + used_bytes, size_bytes - used_bytes,
                          entry->second.c_str(), &child.attributes, entry->first);
    if (used_bytes + entry_bytes > size_bytes) {
      break;
    }
    used_bytes += entry_bytes;
  }
  fuse_reply_buf(request, buffer.data(), used_bytes);
}

void add_namespace_handlers(fuse_lowlevel_ops& operations) {
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent_id, const char* name) {
    const auto& children = get_node(request, parent_id).children;
    const auto child = children.find(name);
    reply_with_entry(request, child == children.end() ? 0 : child->second);
  };
  operations.mkdir = [](fuse_req_t request, fuse_ino_t parent_id, const char* name, mode_t mode) {
    reply_with_entry(request, create_child(request, parent_id, name, S_IFDIR | mode));
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent_id,
                          const char* name) {
    const fuse_ino_t inode_id = create_child(request, parent_id, name, S_IFLNK | ACCESSPERMS);
    get_node(request, inode_id).content = target;
    record_modification(get_node(request, inode_id));
    reply_with_entry(request, inode_id);
  };
  operations.readlink = [](fuse_req_t request, fuse_ino_t inode_id) {
    fuse_reply_readlink(request, get_node(request, inode_id).content.c_str());
  };
  operations.link = [](fuse_req_t request, fuse_ino_t inode_id, fuse_ino_t parent_id,
                       const char* name) {
    reply_with_entry(request, add_entry(request, parent_id, name, inode_id));
  };
  operations.unlink =
      operations.rmdir = [](fuse_req_t request, fuse_ino_t parent_id, const char* name) {
        const Node& child = get_node(request, get_node(request, parent_id).children.at(name));
        if (child.children.empty()) {
          remove_entry(request, parent_id, name);
        }
        fuse_reply_err(request, child.children.empty() ? 0 : ENOTEMPTY);
      };
  operations.rename = [](fuse_req_t request, fuse_ino_t source_id, const char* source_name,
                         fuse_ino_t target_id, const char* target_name, unsigned int /*flags*/) {
    remove_entry(request, target_id, target_name);
    add_entry(request, target_id, target_name, remove_entry(request, source_id, source_name));
    fuse_reply_err(request, 0);
  };
  operations.opendir = [](fuse_req_t request, fuse_ino_t, fuse_file_info*) {
    fuse_reply_err(request, ENOSYS);
  };
  operations.readdir = handle_readdir;
}

void add_file_handlers(fuse_lowlevel_ops& operations) {
  operations.getattr = [](fuse_req_t request, fuse_ino_t inode_id, fuse_file_info*) {
    fuse_reply_attr(request, &get_node(request, inode_id).attributes, kTimeoutSeconds);
  };
  operations.setattr = handle_setattr;
  operations.create = [](fuse_req_t request, fuse_ino_t parent_id, const char* name, mode_t mode,
                         fuse_file_info* info) {
    const fuse_entry_param entry =
        make_entry(request, create_child(request, parent_id, name, mode));
    set_open_flags(*info);
    fuse_reply_create(request, &entry, info);
  };
  operations.open = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
    if (get_file_system(request).get_open_strategy() != OpenStrategy::kOpen) {
      fuse_reply_err(request, ENOSYS);
      return;
    }
    set_open_flags(*info);
    fuse_reply_open(request, info);
  };
  operations.flush = [](fuse_req_t request, fuse_ino_t, fuse_file_info*) {
    const bool is_disabled =
        get_file_system(request).get_open_strategy() == OpenStrategy::kNoRequests;
    fuse_reply_err(request, is_disabled ? ENOSYS : 0);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t inode_id, size_t size_bytes, off_t offset,
                       fuse_file_info*) {
    const std::string_view content = get_node(request, inode_id).content;
    const std::string_view data =
        content.substr(std::min<size_t>(offset, content.size()), size_bytes);
    fuse_reply_buf(request, data.data(), data.size());
  };
  operations.write = [](fuse_req_t request, fuse_ino_t inode_id, const char* data,
                        size_t size_bytes, off_t offset, fuse_file_info*) {
    Node& node = get_node(request, inode_id);
    node.content.resize(std::max(node.content.size(), offset + size_bytes));
    node.content.replace(offset, size_bytes, data, size_bytes);
    record_modification(node);
    fuse_reply_write(request, size_bytes);
  };
}

}  // namespace

MemoryFileSystem::MemoryFileSystem(OpenStrategy open_strategy) : open_strategy_(open_strategy) {
  get_node(add_node(S_IFDIR | ACCESSPERMS, getuid(), getgid())).attributes.st_nlink = 1;
}

fuse_lowlevel_ops MemoryFileSystem::make_operations() {
  fuse_lowlevel_ops operations{};
  // Without OPEN requests, a truncation must arrive as a SETATTR.
  operations.init = [](void* context, fuse_conn_info* connection) {
    fuse::negotiate_capabilities(context, connection);
    connection->want &= ~(FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_READDIRPLUS |
                          FUSE_CAP_READDIRPLUS_AUTO | FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS);
  };
  add_namespace_handlers(operations);
  add_file_handlers(operations);
  return operations;
}

fuse_ino_t MemoryFileSystem::add_node(mode_t mode, uid_t user_id, gid_t group_id) {
  Node& node = nodes_.emplace_back();
  node.attributes.st_ino = nodes_.size();
  node.attributes.st_mode = mode;
  node.attributes.st_uid = user_id;
  node.attributes.st_gid = group_id;
  node.attributes.st_blksize = kBlockBytes;
  record_modification(node);
  return node.attributes.st_ino;
}

}  // namespace epochfs
