"""A shard with one intact replica and three intact logs gets no leader, and logs no reason.

Trigger: the three servers stop in turn after a compaction of their logs, so server 0 has the
shortest log. One byte changes in the MANIFEST of the other two, whose stores then do not open.
With --control only one store is damaged.

Expected: as docs/damage.md says, the stores are rebuilt, and a new mount reads the saved file.
"""

import os

from support.cluster import start_cluster
from support.files import MIB
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer


def damage_manifest(cluster, name):
    path = max(cluster.get_data_path(name).glob("shard-0/current/store/MANIFEST-*"))
    content = bytearray(path.read_bytes())
    content[10] ^= 1
    path.write_bytes(content)


def check_saved_file():
    options = ["--servers=3", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms"]
    with start_cluster(*options, "-o", "disk_cache=0") as cluster:
        server_names, mount_path = cluster.list_nodes("server"), cluster.get_mount_path(0)
        for name in server_names:
            # A small disk limit makes the server compact its log after a few MiB.
            command_line = cluster.command_lines[name]
            command_line[command_line.index("--disk-limit") + 1] = "200MiB"
            cluster.restart_node(name)
        for _ in range(40):
            (mount_path / "output").write_bytes(os.urandom(MIB))
        cluster.stop_node("server-0")
        (mount_path / "saved").write_text("saved")
        for name in ["mount-0", *server_names[1:]]:
            cluster.stop_node(name)
        for name in server_names[2 if IS_CONTROL else 1 :]:
            damage_manifest(cluster, name)
        for name in server_names:
            cluster.start_node(name)
        if not wait_until(cluster.is_healthy, 40, 1):
            for name in server_names:
                print(name, cluster.read_log(name).splitlines()[-1])
            return "saved", "no healthy shard after 40 s"
        cluster.start_node("mount-0")
        return "saved", cluster.run_shell(f"cat {mount_path}/saved", 30)


run_reproducer(check_saved_file)
