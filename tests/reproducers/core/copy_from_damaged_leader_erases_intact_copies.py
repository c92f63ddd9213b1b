"""One damaged block on one of three replicas loses saved data, after two temporary outages.

Trigger: server 1 is paused while the log passes it. One bit of a saved block then flips on server
0, the leader. Server 2 goes down, and server 1 resumes and copies the leader's store. Server 2
stays down beyond `rebuild_delay`, and returns with its intact disk. With --no-spare there is no
fourth server, and the log passes server 2 instead. With --control the bit flips on server 1.

Expected: only one disk is damaged, and "it does not matter how long other servers are unreachable"
(docs/guarantees.md#fault-limits), so the file is readable once all servers run. The shard may wait
while server 2 is down, because it then has only one intact replica.
"""

import os
import signal
import sys
import time

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, MIB, read_file, write_file
from support.processes import require_within, wait_until
from support.runner import IS_CONTROL, run_reproducer

HAS_SPARE = "--no-spare" not in sys.argv
DATA = os.urandom(BLOCK_BYTES)
DISK_LIMIT_BYTES = 256 * MIB  # Limits the log to 32 MiB.


def get_shard(cluster):
    return cluster.get_admin_status().get("shards", [{}])[0]


def list_copies(cluster, name):
    paths = cluster.get_data_path(name).rglob("*.blob")
    return [path for path in paths if DATA in path.read_bytes()]


def flip_bit(cluster, name):
    (path,) = list_copies(cluster, name)
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([DATA[0] ^ 1]), path.read_bytes().index(DATA))


def is_rebuilt(shard):
    return shard.get("servers") == [0, 1, 3] and not shard["leaving_servers"]


def make_write_script(cluster):
    return f"head -c {60 * MIB} /dev/urandom > {cluster.get_path(0, 'other')}"


def advance_log(cluster):
    script = make_write_script(cluster)
    if output := cluster.run_shell(script, 60):
        raise RuntimeError(f"script={script!r} gave output={output!r}")


def check_saved_file():
    options = [f"--servers={3 + HAS_SPARE}", "--replicas=3", "--shards=1", "--mounts=1"]
    options += ["--edges=0", "--rtt=1ms", "--rebuild-delay=10s", "-o", "disk_cache=0"]
    with start_cluster(*options) as cluster:
        server_names = cluster.list_nodes("server")
        write_file(cluster.get_path(0, "saved"), DATA)
        for name in ["mount-0", *server_names]:  # A stopping server writes its blob file.
            cluster.stop_node(name)
        for name in server_names:
            command_line = cluster.command_lines[name]
            command_line[command_line.index("--disk-limit") + 1] = str(DISK_LIMIT_BYTES)
            cluster.start_node(name)
        cluster.start_node("mount-0")
        cluster.wait_until_healthy()
        require_within(lambda: get_shard(cluster).get("leader") == 0, 60, "server 0 to lead")

        cluster.send_signal("server-1", signal.SIGSTOP)
        advance_log(cluster)
        flip_bit(cluster, "server-1" if IS_CONTROL else "server-0")
        cluster.stop_node("server-2")
        cluster.send_signal("server-1", signal.SIGCONT)
        if HAS_SPARE:
            wait_until(lambda: is_rebuilt(get_shard(cluster)), 26, 1)
        else:
            cluster.run_shell(f"{make_write_script(cluster)}; {make_write_script(cluster)}", 15)
        cluster.start_node("server-2")
        wait_until(cluster.is_healthy, 12, 0.5)
        time.sleep(3)

        cluster.restart_node("mount-0")
        print(cluster.run_admin("status").stdout)
        print("intact copies:", {name: len(list_copies(cluster, name)) for name in server_names})
        output = cluster.run_shell(f"cat {cluster.get_path(0, 'saved')} | wc -c", 40)
        is_equal = output == str(BLOCK_BYTES) and read_file(cluster.get_path(0, "saved")) == DATA
        return "saved data", "saved data" if is_equal else output


run_reproducer(check_saved_file)
