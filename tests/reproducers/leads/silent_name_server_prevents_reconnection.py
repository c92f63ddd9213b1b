"""While the first of two name servers is silent, a restarted server never rejoins its shard.

Trigger: the cluster file has host names. The first name server stops answering, and the second
answers at once. The leader, one of three servers, is killed and restarted.
Expected: within 60 s the shard is healthy and a flush succeeds, and a new mount starts. `--control`
keeps both name servers answering. Runs in private network and mount namespaces.
"""
import re
import shutil
import socket
import threading
import time

from support.cluster import start_cluster
from support.files import list_mount_points
from support.mounts import issue_credential
from support.processes import EPOCHFS, get_status, run_command, wait_until
from support.runner import IS_CONTROL, make_outcome, run_reproducer

silent_addresses = set()


def serve_queries(address):
    """Resolves every name to 127.0.0.1."""
    listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    listener.bind((address, 53))
    while True:
        query, peer = listener.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        is_ipv4 = question[-4:-2] == b"\0\1"
        answer = bytes.fromhex("c00c000100010000003c00047f000001") * is_ipv4
        if address not in silent_addresses:
            header = query[:2] + bytes([0x81, 0x80, 0, 1, 0, is_ipv4, 0, 0, 0, 0])
            listener.sendto(header + question + answer, peer)


def check_reconnection():
    for address in ("127.0.53.1", "127.0.53.2"):
        threading.Thread(target=serve_queries, args=[address], daemon=True).start()
    with start_cluster(
        "--servers=3", "--shards=1", "--edges=0", "--mounts=1", "-o", "busy_poll=0"
    ) as cluster:
        cluster.stop_nodes()
        resolver_config = cluster.directory / "resolv.conf"
        resolver_config.write_text("nameserver 127.0.53.1\nnameserver 127.0.53.2\n")
        run_command("mount", "--no-mtab", "--bind", resolver_config, "/etc/resolv.conf")
        config = cluster.directory / "cluster.toml"
        addresses = [f"server{index}.test:{7400 + index}" for index in range(3)]
        config.write_text(re.sub(r"servers = .*", f"servers = {addresses}", config.read_text()))
        shutil.rmtree(cluster.directory / "data")
        cluster.start_nodes()
        mount = cluster.get_mount_path(0)
        (mount / "file").write_text("old")
        status = cluster.get_admin_status("--wait", "1min", check=True)
        leader = f"server-{status['shards'][0]['leader']}"
        arguments = list(cluster.command_lines[leader])

        if not IS_CONTROL:
            silent_addresses.add("127.0.53.1")
        start_time = time.monotonic()
        socket.getaddrinfo("server0.test", 7400)
        print(f"getaddrinfo takes {time.monotonic() - start_time:.1f} s")
        cluster.kill_node(leader)
        cluster.start_logged_process("restarted", *arguments)
        new_path = cluster.directory / "new"
        new_path.mkdir()
        cluster.start_logged_process(
            "new",
            EPOCHFS,
            "mount",
            new_path,
            "--foreground",
            "--credential",
            issue_credential(cluster, "new", "--root"),
            "--state-directory",
            cluster.directory / "data/new",
            *[f"--server={address}" for address in addresses],
        )
        writer = cluster.start_logged_process(
            "writer", "sh", "-c", 'echo new >"$1/file" && "$0" flush "$1"', EPOCHFS, mount
        )

        def get_state():
            try:
                shard = get_status(mount)["cluster"]["shards"][0]
                healthy_count = len(shard["healthy_server_ids"])
            except (KeyError, TypeError, IndexError):
                healthy_count = None
            return (
                f"write_status={writer.poll()} healthy_count={healthy_count} "
                f"has_new_mount={bool(list_mount_points(new_path))}"
            )

        expected = "write_status=0 healthy_count=3 has_new_mount=True"
        is_correct = wait_until(lambda: get_state() == expected, 60)
        for name in ("restarted", "mount-0", "new"):
            print(name, *cluster.read_log(name).splitlines()[-3:], sep="\n  ")
        return make_outcome(is_correct, expected, get_state())


run_reproducer(check_reconnection)
