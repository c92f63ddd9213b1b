"""Restarts a server that has found its store corrupt, as a service manager does.

Such a server marks the store as damaged and aborts. Any other exit without a fault is a failure.
"""

import re
import time

from harness import Cluster, wait_until

# Corruption can stay undetected, so one server gets all of it and always counts as damaged.
CORRUPTED_SERVER = "server-0"
CORRUPTION_PATTERN = re.compile(r"check failed: .*/server-0/.*: Corruption: ")


class Supervisor:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.nodes = cluster.list_running_nodes()

    def start_nodes(self) -> None:
        """Returns once all nodes run and all replicas are healthy."""
        try:
            self._cluster.up()
        except AssertionError:
            if not self.has_found_corruption():
                raise
            self.start_nodes()
        wait_until(self._is_healthy)

    def check_running_nodes(self) -> None:
        stopped_nodes = set(self.nodes) - set(self._cluster.list_running_nodes())
        if stopped_nodes == {CORRUPTED_SERVER} and self.has_found_corruption():
            print(f"restarting {CORRUPTED_SERVER}, which has found the corruption", flush=True)
            self.start_nodes()
        elif stopped_nodes:
            raise AssertionError(f"{sorted(stopped_nodes)} exited without a fault")

    def has_found_corruption(self) -> bool:
        """Whether the server's latest process has aborted for that reason."""
        log = (self._cluster.directory / "log" / f"{CORRUPTED_SERVER}.log").read_text()
        return bool(CORRUPTION_PATTERN.search(log.rpartition(" listens on ")[2]))

    def list_crash_messages(self) -> list[str]:
        messages = self._cluster.list_crash_messages()
        return [message for message in messages if not CORRUPTION_PATTERN.search(message)]

    def _is_healthy(self) -> bool:
        self.check_running_nodes()
        time.sleep(0.2)
        server_count = sum(name.startswith("server") for name in self.nodes)
        shards = self._cluster.get_status(0)["cluster"].get("shards", [])
        return {len(shard["healthy_server_ids"]) for shard in shards} == {server_count}
