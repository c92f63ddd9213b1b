"""A block that is intact on two replicas gives EIO, because their stores have a damaged index.

Trigger: one byte changes in a table index on servers 1 and 2, and in a block of file data on
server 0. With --control server 2 has no damage.

Expected: a replica keeps its store until the leader has no damage, and the block is repaired from
it.
"""

import os

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, MIB
from support.runner import IS_CONTROL, run_reproducer

FOOTER_BYTES = 53


def find_index_offset(table):
    """After a checksum type, a footer has the offsets and sizes of the metaindex and the index."""
    values, value, shift = [], 0, 0
    for byte in table[1 - FOOTER_BYTES :]:
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            values.append(value)
            value = shift = 0
    return values[2]


def flip_bit(path, find_offset):
    content = bytearray(path.read_bytes())
    content[find_offset(content)] ^= 1
    path.write_bytes(content)


def check_saved_file():
    options = ["--servers=3", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms"]
    with start_cluster(*options, "-o", "disk_cache=0") as cluster:
        server_names, mount_path = cluster.list_nodes("server"), cluster.get_mount_path(0)
        data, reference_path = os.urandom(BLOCK_BYTES), cluster.work_directory / "reference"

        def list_store_files(name, pattern):
            return sorted(cluster.get_data_path(name).glob(f"shard-0/current/store/{pattern}"))

        for name in server_names:
            # A small disk limit makes the server compact its log after a few MiB.
            command_line = cluster.command_lines[name]
            command_line[command_line.index("--disk-limit") + 1] = "200MiB"
            cluster.restart_node(name)
        for path in [reference_path, mount_path / "saved"]:
            path.write_bytes(data)
        for index in range(40):
            (mount_path / f"output-{index}").write_bytes(os.urandom(MIB))
        for name in ["mount-0", *server_names]:
            cluster.stop_node(name)

        blob_paths = list_store_files("server-0", "*.blob")
        (blob_path,) = [path for path in blob_paths if data[:32] in path.read_bytes()]
        flip_bit(blob_path, lambda content: content.index(data[:32]))
        for name in server_names[1 : 2 if IS_CONTROL else 3]:
            table_paths = list_store_files(name, "*.sst")
            if len(table_paths) < 2:
                raise RuntimeError(f"{name} has no table that is newer than the saved file")
            flip_bit(table_paths[-1], find_index_offset)
        for name in [*server_names, "mount-0"]:
            cluster.start_node(name)
        output = cluster.run_shell(f"cmp {mount_path}/saved {reference_path} && echo equal", 60)
        print(*cluster.read_log("server-1").splitlines()[-3:], sep="\n")
        return "equal", output


run_reproducer(check_saved_file)
