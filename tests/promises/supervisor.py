"""Restarts the nodes that a fault has ended. Any other exit or restart is a failure."""

import json
import time

from harness import Cluster, wait_until

REPLICA_COUNT = 5
# Corruption can stay undetected, so one server gets all of it and always counts as damaged.
CORRUPTED_SERVER = "server-0"
# A server that finds its store corrupt restarts itself.
RESTART_MESSAGE = "the process restarts"


class Supervisor:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.nodes = cluster.list_running_nodes()

    def start_nodes(self) -> None:
        """Returns once all nodes run, all replicas are healthy and none is moving."""
        self._cluster.up()
        wait_until(self._is_healthy)

    def check_running_nodes(self) -> None:
        if stopped_nodes := set(self.nodes) - set(self._cluster.list_running_nodes()):
            raise AssertionError(f"{sorted(stopped_nodes)} exited without a fault")

    def count_restarts(self, name: str) -> int:
        log = self._cluster.directory / "log" / f"{name}.log"
        return log.read_text(errors="replace").count(RESTART_MESSAGE)

    def list_crash_messages(self) -> list[str]:
        names = [n for n in self.nodes if n != CORRUPTED_SERVER and self.count_restarts(n)]
        return self._cluster.list_crash_messages() + [f"{n}: {RESTART_MESSAGE}" for n in names]

    def _is_healthy(self) -> bool:
        self.check_running_nodes()
        time.sleep(0.2)
        shards = self._cluster.get_status(0)["cluster"].get("shards", [])
        if {len(shard["healthy_server_ids"]) for shard in shards} != {REPLICA_COUNT}:
            return False
        membership = json.loads(self._cluster.run_admin("status", "--json").stdout)
        return {shard["state"] for shard in membership["shards"]} == {"healthy"}
