"""Adds, drains and replaces servers and edges. The next faults hit the unfinished change."""

from random import Random

from harness import Cluster

from promises.topology import Topology

CHANGE_PROBABILITY = 0.3
SITE_NAME = "site-0"


class MembershipChanger:
    def __init__(self, cluster: Cluster, topology: Topology, seed: int) -> None:
        self._cluster = cluster
        self._min_server_count = topology.server_count
        self._random = Random(f"{seed} membership")
        self._server_ids = list(range(topology.server_count))
        self._spare_server_ids = [topology.server_count + i for i in range(topology.spare_count)]
        self.site_edges = topology.list_site_edges(0)
        self._spare_edges = topology.list_spare_edges()

    def change_randomly(self) -> list[str]:
        """Returns the name of the command, if it has run one."""
        commands = ["add-server", "replace-server"] * bool(self._spare_server_ids)
        commands += ["drain-server"] * (len(self._server_ids) > self._min_server_count)
        commands += ["replace-edge"] * bool(self._spare_edges)
        if not commands or self._random.random() > CHANGE_PROBABILITY:
            return []
        command = self._random.choice(commands)
        if command == "replace-edge":
            self._cluster.run_admin(command, "--site", SITE_NAME, *self._exchange_edge())
        else:
            self._cluster.run_admin(command, *self._exchange_servers(command))
        return [command]

    def _exchange_servers(self, command: str) -> list[object]:
        """Returns the id of the server that leaves and the address of the one that joins."""
        arguments: list[object] = []
        if command != "add-server":
            arguments.append(self._server_ids.pop(self._random.randrange(len(self._server_ids))))
        if command != "drain-server":
            self._server_ids.append(self._spare_server_ids.pop(0))
            arguments.append(self._cluster.get_address(f"server-{self._server_ids[-1]}"))
        return arguments

    def _exchange_edge(self) -> list[str]:
        """Returns the old and the new address. The old edge may join again later."""
        old_edge = self.site_edges.pop(self._random.randrange(len(self.site_edges)))
        self.site_edges.append(self._spare_edges.pop(0))
        self._spare_edges.append(old_edge)
        return [self._cluster.get_address(name) for name in (old_edge, self.site_edges[-1])]
