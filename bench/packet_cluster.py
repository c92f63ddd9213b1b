"""A default cluster whose WAN delays IP packets, so that TCP's slow start and windows apply.

The datacenter and the office are two network namespaces, which `delay_link` joins. Needs root.
"""

import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from comparison import run_command
from file_systems import Cluster, FileSystem

ADDRESSES = {"datacenter": "192.0.2.1", "office": "192.0.2.2"}
SERVERS = [f"{ADDRESSES['datacenter']}:{7400 + index}" for index in range(5)]
EDGES = [f"{ADDRESSES['office']}:{7400 + index}" for index in range(3)]
DEVICE_NAME = "wan"
START_TIMEOUT_SECONDS = 60


def get_namespace(location: str) -> str:
    return f"epochfs-bench-{os.getpid()}-{location}"


class PacketCluster(Cluster):
    def run_epochfs(self, *arguments: object) -> str:
        """A mount's control socket exists only in its network namespace."""
        return run_command(*self._get_command("office"), *arguments)

    def read_link_bytes(self) -> tuple[int, int]:
        show = ["ip", "-n", get_namespace("office"), "-json", "-statistics", "link", "show"]
        statistics = json.loads(run_command(*show, DEVICE_NAME))[0]["stats64"]
        return statistics["tx"]["bytes"], statistics["rx"]["bytes"]

    def start_nodes(self, stack: ExitStack) -> None:
        for name in ("run", "log"):
            (self.directory / name).mkdir()
        config = self.directory / "cluster.toml"
        config.write_text(
            f'name = "bench"\nservers = {SERVERS}\n[[site]]\nname = "office"\nedges = {EDGES}\n'
        )
        setup = self.directory / "setup"
        self.run_epochfs("init", config, setup)
        nodes = [("datacenter", f"server-{i}", ["server"], i) for i in range(len(SERVERS))]
        edge_command = ["edge", "--site", "office"]
        nodes += [("office", f"edge-office-{i}", edge_command, i) for i in range(len(EDGES))]
        for location, name, command, index in nodes:
            options = [f"--config={config}", f"--data-directory={self.directory / name}"]
            options += [f"--id={index}", f"--credential={setup / name / 'credential.pem'}"]
            self._start_node(stack, location, name, command + options)
        for mount in self.mounts:
            mount.mkdir(parents=True)
            name = f"mount-{mount.name}"
            options = [f"--server={SERVERS[0]}", f"--credential={setup / 'admin.pem'}"]
            options += ["--site=office", f"--state-directory={self.directory / name}"]
            self._start_node(stack, "office", name, ["mount", str(mount), "--foreground", *options])
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not all(mount.is_mount() for mount in self.mounts):
            if time.monotonic() > deadline:
                sys.exit(f"the mounts did not start; see {self.directory / 'log'}")
            time.sleep(0.1)

    def _get_command(self, location: str) -> list[str]:
        # Unlike `ip netns exec`, nsenter keeps the mount namespace.
        return ["nsenter", f"--net=/run/netns/{get_namespace(location)}", str(self.epochfs)]

    def _start_node(self, stack: ExitStack, location: str, name: str, arguments: list[str]) -> None:
        command = self._get_command(location) + arguments
        with (self.directory / "log" / f"{name}.log").open("w") as log:
            node = subprocess.Popen(command, stderr=log, start_new_session=True)
        stack.enter_context(node)
        stack.callback(node.terminate)
        (self.directory / "run" / f"{name}.pid").write_text(str(node.pid))


def start_link(stack: ExitStack, program: Path, options: list[str]) -> None:
    namespaces = [get_namespace(location) for location in ADDRESSES]
    for namespace in namespaces:
        run_command("ip", "netns", "add", namespace)
        stack.callback(run_command, "ip", "netns", "delete", namespace)
    command = [str(program), DEVICE_NAME, *(f"/run/netns/{name}" for name in namespaces), *options]
    link = subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True)
    stack.enter_context(link)
    stack.callback(link.terminate)
    if link.stdout is None or link.stdout.readline() != b"ready\n":
        sys.exit(f"{command} did not start")
    for namespace, address in zip(namespaces, ADDRESSES.values()):
        run_command("ip", "-n", namespace, "address", "add", f"{address}/30", "dev", DEVICE_NAME)
        for device_name in ("lo", DEVICE_NAME):
            run_command("ip", "-n", namespace, "link", "set", device_name, "up", "txqlen", 10000)


@contextmanager
def start_packet_cluster(
    directory: Path, mount_count: int, epochfs: Path, link_program: Path, link_options: list[str]
) -> Iterator[FileSystem]:
    with ExitStack() as stack:
        start_link(stack, link_program, link_options)
        cluster = PacketCluster(directory, mount_count, epochfs)
        cluster.start_nodes(stack)
        yield cluster
