#include "kernel_model/linux/machine.h"

#include "base/probe.h"
#include "kernel_model/linux/attributes.h"

namespace epochfs::kernel_model {

Handle::Handle(InodePointer file_inode, const fuse_file_info& reply, int open_flags)
    : inode(std::move(file_inode)), info(reply) {
  info.flags = open_flags;
}

// fuse_file_put: the request holds a reference to the inode until its reply.
Handle::~Handle() {
  if (!inode->machine.has_open_requests) {
    return;
  }
  inode->machine.connection.send_background_request(
      fmt::format("RELEASE {:x}", inode->id), nullptr,
      [inode_id = inode->id, arguments = info](const auto& operations, fuse_req_t request) mutable {
        operations.release(request, inode_id, &arguments);
      },
      [reference = inode](const Result<FuseReply>&) {});
}

Inode::~Inode() {
  PROBE("kernel.inode_evicted");
  machine.inodes.erase(id);
  send_forget(machine, id, lookup_count);
}

// fuse_get_root_inode: the attributes of the root start with no timeout.
Machine::Machine(SimulatedWorld& world, uint32_t index, int kernel_version,
                 const SchedulerOptions& options)
    : version(kernel_version), scheduler(world, index, options) {
  fuse_entry_param entry{.ino = kRootInodeId};
  entry.attr.st_ino = kRootInodeId;
  entry.attr.st_mode = S_IFDIR;
  root = std::make_shared<Dentry>(
      Dentry{.id = ++last_object_id, .inode = instantiate_inode(*this, entry, 0)});
  root->inode->directory_alias = root;
}

Machine::~Machine() { connection.abort_connection(); }

}  // namespace epochfs::kernel_model
