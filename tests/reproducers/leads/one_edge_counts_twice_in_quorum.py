"""An edge that two host names resolve to gives two of the three acknowledgements of a save.

Trigger: on the mount's machine, the name of edge-1 resolves to the address of edge-0, and edge-2 is
stopped. A file is saved during a short cut of the office. The mount and the disk of edge-0, one of
three, are then lost.
Expected: `fsync` waits, or the file survives. `--control` gives the mount a correct hosts file.
Runs in private network and mount namespaces.
"""
import re
import shutil
import signal
import time

from support.cluster import start_cluster
from support.processes import get_status, run_command, run_epochfs, wait_until
from support.runner import IS_CONTROL, make_outcome, run_reproducer

SAVE_SOURCE = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
os.write(descriptor, b"new")
os.fsync(descriptor)
os.close(descriptor)
"""


def check_quorum():
    with start_cluster("--servers=1", "--shards=1", "--lease=10s", "-o", "busy_poll=0") as cluster:
        cluster.stop_nodes()
        hosts = cluster.directory / "hosts"
        correct_hosts = "".join(f"127.0.1.{index + 1} edge{index}\n" for index in range(3))
        hosts.write_text(correct_hosts)
        run_command("mount", "--no-mtab", "--bind", hosts, "/etc/hosts")
        config = cluster.directory / "cluster.toml"
        config.write_text(
            re.sub(
                r"edges = .*",
                'edges = ["edge0:7401", "edge1:7401", "edge2:7401"]',
                config.read_text(),
            )
        )
        shutil.rmtree(cluster.directory / "data")
        cluster.start_nodes()
        # Only mount-0 connects while the wrong entry exists.
        cluster.kill_node("mount-0", signal.SIGTERM)
        if not IS_CONTROL:
            hosts.write_text(correct_hosts.replace("127.0.1.2", "127.0.1.1"))
        cluster.start_nodes()
        writer, reader = list(map(cluster.get_mount_path, range(2)))
        (writer / "file").write_text("old")
        run_epochfs("flush", writer)
        print("edges:", get_status(writer)["edges"])
        hosts.write_text(correct_hosts)

        cluster.kill_node("edge-2", signal.SIGTERM)
        cluster.partition_nodes("site-0")
        saver = cluster.start_python("saver", SAVE_SOURCE, writer / "file")
        is_saved = wait_until(lambda: saver.poll() == 0, 3)
        time.sleep(0.2)
        for name in ("mount-0", "edge-0"):
            cluster.kill_node(name)
            shutil.rmtree(cluster.directory / "data" / name)
        cluster.heal_partitions()
        cluster.start_nodes()
        content = run_command("cat", reader / "file", timeout=60).stdout
        return make_outcome(
            content == "new" or not is_saved,
            "content='new' if fsync succeeded",
            f"is_saved={is_saved} content={content!r}",
        )


run_reproducer(check_quorum)
