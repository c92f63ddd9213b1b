"""Injects seeded random faults into a local cluster, within the fault model.

An episode applies some faults together, repairs them, and waits until all replicas are healthy. It
damages at most a minority of the servers and of each site's edges. The repair
starts and reconnects every server, because a restarted replica may wait for any of them.
"""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from harness import Cluster, is_process_stopped, run_epochfs, wait_until

from promises.history import LOCK_PHASE, Fault, HistoryFile
from promises.layout import Workload
from promises.membership_changer import MembershipChanger
from promises.sharing_phase import get_current_window
from promises.supervisor import CORRUPTED_SERVER, Supervisor
from promises.topology import Topology

DISK_FAULTS = ("empty", "old", "corrupt")
PROCESS_FAULTS = ("kill", "pause", "partition")
OLD_DISK_OUTAGE = "old_disk_outage"
# Long enough for a replica that gives up waiting for the absent servers to lose committed data.
OLD_DISK_OUTAGE_SECONDS = 20
EXPIRING_KINDS = ("mount_expiry", "office_cut", "lock_expiry")
Action = tuple[str, str]


class FaultInjector:
    def __init__(
        self, cluster: Cluster, topology: Topology, workload: Workload, history: HistoryFile
    ) -> None:
        self._cluster = cluster
        self._topology = topology
        self._history = history
        self._random = Random(workload.seed)
        self._omitted_kinds = workload.omitted_kinds
        self._supervisor = Supervisor(cluster)
        self._membership = MembershipChanger(cluster, topology, workload.seed)
        self._nodes = self._supervisor.nodes
        self._servers = [name for name in self._nodes if name.startswith("server")]
        self._edges = [name for name in self._nodes if name.startswith("edge")]
        self._pending_kinds: list[str] = []
        for name in self._servers + self._edges:
            self._copy_disk(name)

    def run_round(self) -> None:
        """Runs one episode of each kind, in random order."""
        self.run_episode()
        while self._pending_kinds:
            self.run_episode()

    def run_episode(self) -> None:
        time.sleep(self._random.uniform(1, 3))
        self._copy_disk(self._random.choice(self._servers + self._edges))
        episodes = {k: v for k, v in self._draw_episodes().items() if k not in self._omitted_kinds}
        if not self._pending_kinds:
            self._pending_kinds = self._random.sample(list(episodes), len(episodes))
        kind = self._pending_kinds.pop()
        if kind == OLD_DISK_OUTAGE:
            return self._run_old_disk_outage(episodes[kind])
        actions = self._random.sample(episodes[kind], len(episodes[kind]))
        lease_seconds = self._topology.lease_seconds
        minimum, maximum = (1.5, 2) if kind in EXPIRING_KINDS else (0, 1.2)
        duration_seconds = self._random.uniform(minimum, maximum) * lease_seconds
        # A second fault after about one lease hits the recovery from the first.
        is_staggered = len(actions) == 2 and self._random.random() < 0.5
        delay_seconds = self._random.uniform(0.5, 1.2) * lease_seconds * is_staggered
        self._supervisor.check_running_nodes()
        if kind == "lock_expiry":
            wait_until(is_lock_phase_running)
        elif actions[0][1].startswith("mount"):
            self._wait_for_unsaved_mutations(int(actions[0][1].removeprefix("mount-")))
        start_ns = time.time_ns()
        descriptions = self._membership.change_randomly() + [" ".join(a) for a in actions]
        print(f"{start_ns} {kind} {descriptions} {delay_seconds=:.1f}", flush=True)
        for group in [actions[:1], actions[1:]] if is_staggered else [actions]:
            self._apply_actions(group)
            time.sleep(delay_seconds if group[0] == actions[0] else 0)
        time.sleep(duration_seconds)
        self._repair_actions(actions)
        self._record_fault(start_ns, kind, descriptions)

    def _run_old_disk_outage(self, actions: list[Action]) -> None:
        """Leaves one restored server and two that missed the last commits as the only majority."""
        start_ns = time.time_ns()
        descriptions = [" ".join(action) for action in actions]
        print(f"{start_ns} {OLD_DISK_OUTAGE} {descriptions}", flush=True)
        self._supervisor.check_running_nodes()
        lagging, restored, absent = actions[:2], actions[2:3], actions[3:]
        self._copy_disk(restored[0][1])
        self._apply_actions(lagging)
        time.sleep(self._topology.lease_seconds)
        self._apply_actions(absent + restored)
        with ThreadPoolExecutor() as executor:
            # The command starts the stopped servers at once, and then waits for their recovery.
            executor.submit(run_epochfs, "cluster", "up", self._cluster.directory, check=False)
            time.sleep(OLD_DISK_OUTAGE_SECONDS)
            self._cluster.heal()
        self._repair_actions(actions)
        self._record_fault(start_ns, OLD_DISK_OUTAGE, descriptions)

    def _record_fault(self, start_ns: int, kind: str, descriptions: list[str]) -> None:
        def list_mount_indexes(*actions: str) -> list[int]:
            return [
                index
                for index in range(self._topology.mount_count + 1)
                for name in (f"mount-{index}", f"site-{index % self._topology.site_count}")
                if any(f"{action} {name}" in descriptions for action in actions)
            ]

        header = (start_ns, time.time_ns(), 0, "", "")
        isolated = list_mount_indexes("pause", "partition")
        killed = list_mount_indexes("kill", "empty", "terminate")
        fault = Fault(*header, kind, descriptions, bool(self._edges), isolated, killed)
        self._history.append_record(fault)

    def _wait_for_unsaved_mutations(self, mount_index: int) -> None:
        """Makes a loss likely. Returns after five seconds at the latest."""
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            backlog = self._cluster.get_status(mount_index)["backlog"]
            if backlog["accepted_sequence"] > backlog["saved_sequence"] + 5:
                return
            time.sleep(0.05)

    def _draw_episodes(self) -> dict[str, list[Action]]:
        choose, topology = self._random.choice, self._topology
        mount_index = self._random.randrange(topology.mount_count)
        mount, site_index = f"mount-{mount_index}", mount_index % topology.site_count
        site_edges = (
            topology.list_site_edges(site_index) if site_index else self._membership.site_edges
        )
        servers = self._random.sample(self._servers, len(self._servers))
        damaged_servers = [(choose(DISK_FAULTS), CORRUPTED_SERVER)]
        damaged_servers += [(choose(DISK_FAULTS[:2] + PROCESS_FAULTS), choose(self._servers[1:]))]
        damaged_edges = [(choose(DISK_FAULTS), choose(site_edges))] if site_edges else []
        restarted_nodes = choose([self._servers, self._servers + self._edges, self._nodes])
        episodes = {
            "server_outage": [(choose(PROCESS_FAULTS), s) for s in servers[: choose([1, 2, 3])]],
            "server_damage": damaged_servers,
            "restart": [("kill", name) for name in restarted_nodes],
            "mount_loss": [("empty", mount), ("kill", servers[0])][: choose([1, 2])],
            "mount_expiry": [(choose(["pause", "partition"]), mount)],
            "lock_expiry": [(choose(["pause", "partition"]), mount)],
            OLD_DISK_OUTAGE: list(zip(["kill", "kill", "old", "partition", "partition"], servers)),
            "mount_termination": [("terminate", mount)],
            "office_cut": [("partition", f"site-{site_index}")],
            "mount_loss_in_cut_office": [("partition", f"site-{site_index}"), ("empty", mount)],
            "mixed": [(choose(PROCESS_FAULTS), n) for n in self._random.sample(self._nodes, 3)],
        }
        if site_edges:
            episodes["edge_damage"] = [*damaged_edges, ("empty", mount)][: choose([1, 2, 2])]
        return episodes

    def _apply_actions(self, actions: list[Action]) -> None:
        for action, name in actions:
            if action == "partition":
                self._cluster.partition(name)
            elif action == "terminate":
                self._signal_node(name, signal.SIGTERM)
            else:
                self._signal_node(name, signal.SIGSTOP)
        for action, name in actions:
            if action in ("kill", *DISK_FAULTS):
                self._signal_node(name, signal.SIGKILL)
            if action in ("empty", "old"):
                self._cluster.delete_node_state(name)
            if action == "old":
                directory = self._cluster.directory
                shutil.copytree(directory / "old-data" / name, directory / "data" / name)
            if action == "corrupt":
                self._corrupt_disk(name)

    def _repair_actions(self, actions: list[Action]) -> None:
        self._cluster.heal()
        for action, name in actions:
            if action == "pause":
                self._signal_node(name, signal.SIGCONT)
        self._supervisor.start_nodes()

    def _signal_node(self, name: str, signal_number: int) -> None:
        """Waits for the exit after SIGKILL and SIGTERM, and for the stop after SIGSTOP."""
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            self._cluster.kill_node(name, signal_number)
        else:
            self._cluster.signal_node(name, signal_number)
        # A thread of a stopped mount may wait in the kernel for that mount, and never stop.
        if signal_number == signal.SIGSTOP and not name.startswith("mount"):
            wait_until(lambda: is_process_stopped(self._cluster.get_pid(name)))

    def _copy_disk(self, name: str) -> None:
        directory = self._cluster.directory
        shutil.rmtree(directory / "old-data" / name, ignore_errors=True)
        self._signal_node(name, signal.SIGSTOP)
        shutil.copytree(directory / "data" / name, directory / "old-data" / name)
        self._signal_node(name, signal.SIGCONT)

    def _corrupt_disk(self, name: str) -> None:
        """Inverts one byte in each of up to three logs and tables, and three cache segments."""
        random = Random(self._random.random())
        paths = sorted((self._cluster.directory / "data" / name).rglob("*"))
        damaged_paths = []
        for suffixes in [(".segment", ".sst"), (".data",)]:
            candidates = [p for p in paths if p.suffix in suffixes and p.stat().st_size > 0]
            damaged_paths += random.sample(candidates, min(3, len(candidates)))
        for path in damaged_paths:
            with path.open("r+b", buffering=0) as file:
                # The end of a segment is preallocated and zero.
                offset = random.randrange(len(file.read().rstrip(b"\0")) or 1)
                byte = os.pread(file.fileno(), 1, offset)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 0xFF]), offset)
                print(f"inverted offset={offset} of {path}", flush=True)


def is_lock_phase_running() -> bool:
    """True in the late part of a window, which all mounts have joined."""
    kind, remaining_seconds = get_current_window()
    return kind == LOCK_PHASE and 0.5 < remaining_seconds < 1.5
