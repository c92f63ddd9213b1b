"""`replace-server` loses saved files if the disk of the leader has damage that is not yet known.

Trigger: about 1 MiB of file data turn into zeros on the disk of server 0, the leader and one of
three. The shard is still `healthy`, and the operator replaces servers 1 and 2. No node fails. With
--control the damage is on server 1.

Expected: only one disk is damaged (docs/guarantees.md#fault-limits), so every file is readable.
"""

import os
from random import Random

from support.cluster import start_cluster
from support.files import KIB, MIB, get_outcome, read_file, write_file
from support.processes import require_within, run_epochfs
from support.runner import IS_CONTROL, run_reproducer

FILE_COUNT = 120
FILE_BYTES = 9000
DISK_LIMIT_BYTES = 256 * MIB  # Limits the log to 32 MiB.
MARGIN_BYTES = 4 * KIB  # Spares the header and the footer of a blob file.


def make_content(index):
    return Random(index).randbytes(FILE_BYTES)


def get_shard(cluster):
    return cluster.get_admin_status().get("shards", [{}])[0]


def save_files(cluster):
    source_path = cluster.work_directory / "source"
    source_path.mkdir()
    for index in range(FILE_COUNT):
        write_file(source_path / str(index), make_content(index))
    run_epochfs("import", source_path, "/tree", *cluster.get_admin_options())
    # A new replica copies the store only if the log no longer has these files.
    write_file(cluster.get_path(0, "other"), os.urandom(40 * MIB))


def zero_file_data(cluster, name):
    prefixes = [make_content(index)[:16] for index in range(0, FILE_COUNT, 50)]
    for path in cluster.get_data_path(name).rglob("*.blob"):
        content = path.read_bytes()
        if any(prefix in content for prefix in prefixes):
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes(len(content) - 2 * MARGIN_BYTES), MARGIN_BYTES)


def check_saved_files():
    options = ["--servers=3", "--spare-servers=2", "--shards=1", "--mounts=1", "--edges=0"]
    with start_cluster(*options, "--rtt=1ms", "-o", "disk_cache=0") as cluster:
        for name in cluster.list_nodes("server")[:3]:
            command_line = cluster.command_lines[name]
            command_line[command_line.index("--disk-limit") + 1] = str(DISK_LIMIT_BYTES)
            cluster.restart_node(name)
        cluster.wait_until_healthy()
        save_files(cluster)
        require_within(
            lambda: (shard := get_shard(cluster)).get("leader") == 0
            and not any(store["is_scrubbing"] for store in shard["stores"]),
            60,
            "server 0 to lead, and the scrubs to end",
        )
        zero_file_data(cluster, "server-1" if IS_CONTROL else "server-0")

        for server_id in (1, 2):
            address = cluster.get_address(f"server-{server_id + 2}")
            cluster.run_admin("replace-server", server_id, address)
        require_within(
            lambda: cluster.get_admin_status()["servers"][2]["state"] == "removed",
            200,
            "the removal of server 2",
            0.5,
        )
        print(cluster.run_admin("status").stdout)
        cluster.restart_node("mount-0")
        for index in range(FILE_COUNT):
            path = cluster.get_path(0, f"tree/{index}")
            if (outcome := get_outcome(read_file, path)) != "ok":
                return "all files", f"{outcome} for tree/{index}"
            if read_file(path) != make_content(index):
                return "all files", f"other data in tree/{index}"
        return "all files", "all files"


run_reproducer(check_saved_files, needs_disk=True)
