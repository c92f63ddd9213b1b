"""Gives the nodes of a cluster host names, whose IP addresses a case can change."""

import re
import shutil

from support.processes import run_command

PORT = 7400


class HostsFile:
    """Replaces /etc/hosts in the mount namespace of the case."""

    def __init__(self, cluster):
        self.path = cluster.work_directory / "hosts"
        self.path.touch()
        self.ip_addresses = {}
        run_command("mount", "--no-mtab", "--bind", self.path, "/etc/hosts")

    def set_address(self, node_name, ip_address):
        self.ip_addresses[node_name] = ip_address
        lines = [f"{address:15} {name}.test\n" for name, address in self.ip_addresses.items()]
        with open(self.path, "r+") as file:  # Without a truncation, so that no lookup fails.
            file.write("".join(lines))


def recreate_with_host_names(cluster, role):
    """Erases the cluster's data, gives each node of `role` a name, and returns the HostsFile."""
    cluster.stop_nodes()
    hosts = HostsFile(cluster)
    names = cluster.list_nodes(role)
    for index, name in enumerate(names):
        hosts.set_address(name, f"127.0.9.{10 + index}")
    addresses = [f"{name}.test:{PORT}" for name in names]
    path = cluster.directory / "cluster.toml"
    path.write_text(re.sub(rf"(?m)^{role}s = .*", f"{role}s = {addresses}", path.read_text()))
    shutil.rmtree(cluster.directory / "data")
    cluster.start_nodes()
    cluster.wait_until_healthy()
    return hosts


def set_option(command_line, option, value):
    if option not in command_line:
        command_line += [option, ""]
    command_line[command_line.index(option) + 1] = str(value)


def start_replacement(cluster, hosts, name, ip_address):
    """Moves the host name of `name` to a new machine with its credential and an empty disk."""
    hosts.set_address(name, ip_address)
    new_name = f"new-{name}"
    command_line = cluster.command_lines[new_name] = list(cluster.command_lines[name])
    set_option(command_line, "--listen", f"{ip_address}:{PORT}")
    set_option(command_line, "--data-directory", cluster.get_data_path(new_name))
    cluster.start_node(new_name)
