"""A cluster whose links between single nodes can fail."""

import json
import os
import subprocess

from support.cluster import Cluster
from support.processes import EPOCHFS, require_within, run_command


class NetworkCluster(Cluster):
    """A cluster from `epochfs init`, with one network namespace per node on a private bridge."""

    def create_namespace(self):
        process = self.start_process("unshare", "--net", "sleep", "3600")
        own_namespace = os.readlink("/proc/self/ns/net")
        require_within(
            lambda: os.readlink(f"/proc/{process.pid}/ns/net") != own_namespace,
            10,
            "the creation of a network namespace",
        )
        return process.pid

    def get_command_prefix(self, name):
        return ["nsenter", f"--net=/proc/{self.namespace_ids[name]}/ns/net"]

    def run_ip_commands(self, name, *commands):
        subprocess.run(
            [*self.get_command_prefix(name), "ip", "-batch", "-"],
            text=True,
            check=True,
            input="\n".join(commands) + "\n",
            timeout=60,
        )

    def start_nodes(self, server_count, shard_count, edge_count, mount_count, settings=""):
        servers = [f"server-{index}" for index in range(server_count)]
        edges = [f"edge-{index}" for index in range(edge_count)]
        mounts = [f"mount-{index}" for index in range(mount_count)]
        self.addresses = {
            name: f"10.77.0.{index + 1}"
            for index, name in enumerate(["admin", *servers, *edges, *mounts])
        }
        self.namespace_ids = {name: self.create_namespace() for name in self.addresses}
        self.run_ip_commands(
            "admin",
            "link add name switch type bridge",
            "link set switch up",
            f"address add {self.addresses['admin']}/24 dev switch",
        )
        for name in servers + edges + mounts:
            self.run_ip_commands(
                "admin",
                f"link add name {name} type veth peer name eth0 netns {self.namespace_ids[name]}",
                f"link set dev {name} master switch up",
            )
            self.run_ip_commands(
                name,
                f"address add {self.addresses[name]}/24 dev eth0",
                "link set eth0 up",
                "link set lo up",
            )
        for name in ("log", "data", "mnt", "run"):
            (self.directory / name).mkdir(parents=True)
        server_addresses = [f"{self.addresses[name]}:7400" for name in servers]
        edge_addresses = [f"{self.addresses[name]}:7401" for name in edges]
        config_path, setup_directory = (
            self.directory / "cluster.toml",
            self.directory / "credentials",
        )
        config_path.write_text(
            f'name = "test"\nservers = {json.dumps(server_addresses)}\n'
            f"shard_count = {shard_count}\n"
            f'{settings}\n[[site]]\nname = "office"\nedges = {json.dumps(edge_addresses)}\n'
        )
        run_command(EPOCHFS, "init", config_path, setup_directory)
        for name in servers + edges + mounts:
            role, index = name.split("-")
            data_directory = self.directory / "data" / name
            if role == "mount":
                self.get_mount_path(index).mkdir()
                options = [
                    self.get_mount_path(index),
                    "--foreground",
                    "--site",
                    "office",
                    "--credential",
                    setup_directory / "admin.pem",
                    "-o",
                    "busy_poll=0",
                    "--state-directory",
                    data_directory,
                    *(f"--server={address}" for address in server_addresses),
                ]
            else:
                setup_name = name if role == "server" else f"edge-office-{index}"
                options = [
                    "--config",
                    config_path,
                    "--id",
                    index,
                    "--data-directory",
                    data_directory,
                    "--credential",
                    setup_directory / setup_name / "credential.pem",
                    "--disk-limit",
                    "1GiB",
                    *(["--site", "office"] if role == "edge" else []),
                ]
            self.command_lines[name] = [*self.get_command_prefix(name), EPOCHFS, role, *options]
            self.start_node(name)

    def drop_packets(self, source, destination):
        """Silently drops the packets from `source` to `destination`, by a wrong neighbour entry."""
        self.run_ip_commands(
            source,
            f"neighbour replace {self.addresses[destination]} "
            "lladdr 02:00:00:00:00:ff nud permanent dev eth0",
        )
