"""After a failed `chown`, a `close` discards data that `read` puts into a mapping.

Trigger: one mount, no fault, no recall and no killed process. A program has mapped its output.
Another user's `chown` of that file fails with EPERM. The program later reads into the mapping from
a FUSE file system with `direct_io`, while another thread runs `true`, which closes the inherited
descriptor. With --getxattr, a process asks for the size of security.capability instead of `chown`.
Expected: after msync, fsync and close, the output equals the source.
Control: no `chown` is tried.
"""

import mmap
import os
import struct
import subprocess
import sys
import threading

from support.cluster import start_cluster
from support.files import KIB, LIBC, PAGE_BYTES, read_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

PART_BYTES = 64 * KIB
CONTENT = os.urandom(2 * PART_BYTES)
FUSE_LOOKUP, FUSE_FORGET, FUSE_GETATTR, FUSE_OPEN, FUSE_READ, FUSE_INIT = 1, 2, 3, 14, 15, 26
FOPEN_DIRECT_IO, FOPEN_NOFLUSH = 1, 32
ENOSYS = 38


def pack_attributes(node_id):
    mode = 0o40755 if node_id == 1 else 0o100644
    return struct.pack("6Q10I", node_id, len(CONTENT), 0, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 0, 0)


def serve_source(device, on_second_read):
    """Serves CONTENT under every name."""
    while True:
        try:
            request = os.read(device, 256 * KIB)
        except OSError:
            return  # The source was unmounted.
        _, opcode, unique, node_id = struct.unpack_from("IIQQ", request)
        error, body = 0, b""
        if opcode == FUSE_FORGET:
            continue
        if opcode == FUSE_INIT:
            body = struct.pack("4I2HI40x", 7, 31, 0, 0, 0, 0, 64 * KIB)
        elif opcode == FUSE_LOOKUP:
            body = struct.pack("4Q2I", 2, 0, 100, 100, 0, 0) + pack_attributes(2)
        elif opcode == FUSE_GETATTR:
            body = struct.pack("Q2I", 100, 0, 0) + pack_attributes(node_id)
        elif opcode == FUSE_OPEN:
            body = struct.pack("Q2I", 0, FOPEN_DIRECT_IO | FOPEN_NOFLUSH, 0)
        elif opcode == FUSE_READ:
            _, offset, size_bytes = struct.unpack_from("QQI", request, 40)
            if offset == PART_BYTES:
                on_second_read()
            body = CONTENT[offset : offset + size_bytes]
        else:
            error = -ENOSYS
        os.write(device, struct.pack("IiQ", 16 + len(body), error, unique) + body)


def mount_source(path, on_second_read):
    os.mkdir(path)
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
    assert LIBC.mount(b"source", path.encode(), b"fuse", 0, options) == 0
    threading.Thread(target=serve_source, args=(device, on_second_read), daemon=True).start()


def run_trigger(cluster, path):
    if "--getxattr" in sys.argv:
        arguments = (path.encode(), b"security.capability", None, 0)
        assert cluster.wait_for_caller(cluster.start_caller(LIBC.getxattr, *arguments), 30) == 255
    else:
        result = subprocess.run(["chown", str(USER_ID), path], user=USER_ID, capture_output=True)
        assert b"not permitted" in result.stderr


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=2ms") as cluster:
        output_path = cluster.get_path(0, "output")
        source_path = f"{cluster.work_directory}/source"
        mount_source(source_path, lambda: subprocess.run(["true"], check=True))
        with (
            open(f"{source_path}/input", "rb", buffering=0) as source,
            open(output_path, "w+b") as output,
        ):
            output.truncate(len(CONTENT))
            with mmap.mmap(output.fileno(), len(CONTENT)) as mapping, memoryview(mapping) as view:
                assert source.readinto(view[:PART_BYTES]) == PART_BYTES
                mapping.flush()
                if not IS_CONTROL:
                    run_trigger(cluster, output_path)
                assert source.readinto(view[PART_BYTES:]) == PART_BYTES
                mapping.flush()
            os.fsync(output.fileno())
        saved = read_file(output_path)
        lost_count = sum(
            saved[offset : offset + PAGE_BYTES] != CONTENT[offset : offset + PAGE_BYTES]
            for offset in range(0, len(CONTENT), PAGE_BYTES)
        )
        return "0 lost pages", f"{lost_count} lost pages"


run_reproducer(run_case)
