"""Changes through the file table of an io_uring are lost in a crash, although its close succeeded.

Trigger: the ring opens an existing file into its table and writes, or opens it with O_TRUNC. Or the
program registers an ordinary descriptor and closes that before the write. The ring then closes its
entry, and the mount is killed.
Expected: another mount reads the change.
Control: the program flushes the mount before it is killed.
"""

import os
import signal
import struct

from support import io_uring
from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

IORING_OP_OPENAT, IORING_OP_CLOSE = 18, 19
AT_FDCWD = -100
EXPECTED = {"opened": b"new", "truncated": b"", "registered": b"new", "direct": b"new"}


def run_table_request(ring, opcode, descriptor, address=0, open_flags=0):
    """Opens or closes the first entry of the table."""
    index = ring.words[ring.tail_index] % ring.entry_count
    fields = (opcode, descriptor, address, open_flags, 1)
    struct.pack_into("=B3xi8xQ4xI12xI16x", ring.entries, index * io_uring.ENTRY_BYTES, *fields)
    ring.words[ring.array_index + index] = index
    ring.words[ring.tail_index] += 1
    io_uring.call_kernel(io_uring.SYS_IO_URING_ENTER, ring.descriptor, 1, 0, 0, 0, 0)
    if (result := ring.wait_for_result()) < 0:
        raise OSError(-result, f"opcode={opcode}: {os.strerror(-result)}")


def change_file(path, variant):
    ring = io_uring.Ring(4)
    if variant in ("registered", "direct"):
        descriptor = os.open(path, os.O_WRONLY | (os.O_DIRECT if variant == "direct" else 0))
        ring.register_files([descriptor])
        os.close(descriptor)
    else:
        ring.register_files([-1])
        os.stat(path)
        buffer = bytearray(os.fsencode(path) + b"\0")
        flags = os.O_WRONLY | (os.O_TRUNC if variant == "truncated" else 0)
        run_table_request(ring, IORING_OP_OPENAT, AT_FDCWD, io_uring.get_address(buffer), flags)
    if variant != "truncated":
        data = bytearray(b"new")
        ring.submit_request(io_uring.IORING_OP_WRITE, 0, data, flags=io_uring.IOSQE_FIXED_FILE)
        if (result := ring.wait_for_result()) != len(data):
            raise RuntimeError(f"the write returned result={result}")
    run_table_request(ring, IORING_OP_CLOSE, 0)


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--mounts=5", "--lease=3s") as cluster:
        for index, variant in enumerate(EXPECTED):
            os.mkdir(cluster.get_path(index, variant))
        for index, variant in enumerate(EXPECTED):
            write_file(cluster.get_path(index, f"{variant}/file"), b"old")
            cluster.flush_mount(index)
        for index, variant in enumerate(EXPECTED):
            change_file(cluster.get_path(index, f"{variant}/file"), variant)
            if IS_CONTROL:
                cluster.flush_mount(index)
            cluster.stop_node(f"mount-{index}", signal.SIGKILL)
        return EXPECTED, {name: read_file(cluster.get_path(4, f"{name}/file")) for name in EXPECTED}


run_reproducer(run_case)
