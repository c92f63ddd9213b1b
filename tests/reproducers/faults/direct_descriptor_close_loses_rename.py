"""The close of an io_uring direct descriptor does not save a rename that follows its last write.

Trigger: a ring creates a file in its table and writes it. The program renames the file, the ring
closes its entry successfully, and the mount is killed.
Expected: another mount finds the new name. By docs/guarantees.md, the close of a descriptor that
has created its file covers all earlier mutations of the mount.
Control: the ring opens and closes an ordinary descriptor.
"""

import os
import signal
import struct

from support import io_uring
from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

IORING_OP_OPENAT, IORING_OP_CLOSE = 18, 19
AT_FDCWD = -100


def run_file_request(ring, opcode, descriptor, address=0, mode=0, open_flags=0):
    """Uses the first entry of the file table, except in the control."""
    index = ring.words[ring.tail_index] % ring.entry_count
    fields = (opcode, descriptor, address, mode, open_flags, 0 if IS_CONTROL else 1)
    struct.pack_into("=B3xi8xQII12xI16x", ring.entries, index * io_uring.ENTRY_BYTES, *fields)
    ring.words[ring.array_index + index] = index
    ring.words[ring.tail_index] += 1
    io_uring.call_kernel(io_uring.SYS_IO_URING_ENTER, ring.descriptor, 1, 0, 0, 0, 0)
    if (result := ring.wait_for_result()) < 0:
        raise OSError(-result, f"opcode={opcode}: {os.strerror(-result)}")
    return result


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--edges=0", "--lease=3s") as cluster:
        os.mkdir(cluster.get_path(0, "directory"))
        os.chdir(cluster.get_path(0, "directory"))
        ring = io_uring.Ring(4)
        ring.register_files([-1])
        name, data = bytearray(b"temporary\0"), bytearray(b"data")
        address = io_uring.get_address(name)
        descriptor = run_file_request(
            ring, IORING_OP_OPENAT, AT_FDCWD, address, 0o644, os.O_WRONLY | os.O_CREAT
        )
        flags = 0 if IS_CONTROL else io_uring.IOSQE_FIXED_FILE
        ring.submit_request(io_uring.IORING_OP_WRITE, descriptor, data, flags=flags)
        if (result := ring.wait_for_result()) != len(data):
            raise RuntimeError(f"the write returned result={result}")
        os.rename("temporary", "final")
        run_file_request(ring, IORING_OP_CLOSE, descriptor)
        cluster.stop_node("mount-0", signal.SIGKILL)
        return ["final"], os.listdir(cluster.get_path(1, "directory"))


run_reproducer(run_case)
