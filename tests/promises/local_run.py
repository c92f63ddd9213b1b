"""Records and checks a history on a local cluster under random faults."""

import shutil
import signal
import time
import traceback
from pathlib import Path

from harness import EPOCHFS, Cluster, run_epochfs, wait_until
from metrics_support import scrape_node

from promises.checker import FULL_FILE_SYSTEM_EVIDENCE, REQUIRED_EVIDENCE, check_history
from promises.fault_injector import FaultInjector
from promises.history import HistoryFile, read_history
from promises.layout import UNPRIVILEGED_ID, Workload
from promises.recorder import Recorder, audit_tree
from promises.report import Report
from promises.sharing_phase import ACTIVITIES, INITIAL_PHASE_SECONDS
from promises.supervisor import CORRUPTED_SERVER, Supervisor
from promises.topology import Topology
from promises.writer import is_tree_prepared

STOP_TIMEOUT_SECONDS = 120


def run_local_check(
    directory: Path,
    topology: Topology,
    seed: int,
    duration_seconds: float,
    capacity: str | None,
    omitted_kinds: tuple[str, ...] = (),
) -> Report:
    """Runs at least one episode of each kind. Keeps the logs and the history in `directory`."""
    cluster = Cluster(
        directory,
        servers=topology.server_count,
        sites=topology.site_count,
        edges=topology.edge_count,
        mounts=topology.mount_count + 1,
        lease=f"{topology.lease_seconds}s",
        rtt="10ms",
        **{"spare-servers": topology.spare_count, "spare-edges": len(topology.list_spare_edges())},
        **({"capacity": capacity} if capacity else {}),
    )
    settings = (topology.mount_count, EPOCHFS, seed, bool(capacity), omitted_kinds)
    workloads = [Workload(m / "promises", i, *settings) for i, m in enumerate(cluster.mounts)]
    cluster.up()
    supervisor = Supervisor(cluster)
    try:
        restrict_mount(cluster, f"mount-{topology.mount_count}")
        failures = record_history(cluster, topology, workloads, duration_seconds)
        office_bytes = 0 if failures else sum_office_cache_bytes(cluster)
        failures = failures or audit_cluster(cluster, supervisor, workloads[0])
    finally:
        cluster.down()
    report = check_history(read_history(directory / "history"))
    print(f"the mounts have read {office_bytes} bytes from office caches since their last start")
    report.require_evidence(REQUIRED_EVIDENCE + FULL_FILE_SYSTEM_EVIDENCE * bool(capacity))
    for message in failures + supervisor.list_crash_messages():
        report.add_violation("the cluster recovers, and fsck is clean", message)
    if not report.violations:
        shutil.rmtree(directory / "data")
        shutil.rmtree(directory / "old-data")
    return report


def sum_office_cache_bytes(cluster: Cluster) -> int:
    names = [name for name in cluster.list_running_nodes() if name.startswith("mount-")]
    series = "epochfs_office_cache_read_bytes_total"
    return sum(int(scrape_node(cluster, name).get(series, 0)) for name in names)


def restrict_mount(cluster: Cluster, name: str) -> None:
    """Restarts the mount `name` with a credential for the unprivileged user alone."""
    cluster.kill_node(name, signal.SIGTERM)
    cluster.delete_node_state(name)
    credential = cluster.directory / "credentials" / f"{name}.pem"
    credential.unlink()
    run_epochfs(
        *("credential", "issue", cluster.directory / "authority", "--name", "restricted"),
        *("--role", "client", "--users", UNPRIVILEGED_ID, "--groups", UNPRIVILEGED_ID),
        *("--output", credential),
    )
    cluster.up()


def record_history(
    cluster: Cluster, topology: Topology, workloads: list[Workload], duration_seconds: float
) -> list[str]:
    """Returns the failures that the history does not show."""
    output_directory = cluster.directory / "history"
    recorders = [Recorder(workload, output_directory) for workload in workloads]
    history = HistoryFile(output_directory / "faults.jsonl")
    deadline = time.monotonic() + duration_seconds
    failures = []
    try:
        wait_until(lambda: is_tree_prepared(workloads[0]))
        injector = FaultInjector(cluster, topology, workloads[0], history)
        time.sleep(len(ACTIVITIES) * INITIAL_PHASE_SECONDS)
        injector.run_round()
        while time.monotonic() < deadline:
            injector.run_episode()
    except Exception:
        failures.append(traceback.format_exc())
    for recorder in recorders:
        recorder.request_stop()
    for recorder in recorders:
        failures += recorder.join_processes(STOP_TIMEOUT_SECONDS)
    return failures


def audit_cluster(cluster: Cluster, supervisor: Supervisor, workload: Workload) -> list[str]:
    """Reads from the servers' disks, with empty caches. Returns the defects."""
    cluster.down()
    for name in ("disk-cache", "office-cache"):
        for path in list(cluster.directory.glob(f"data/*/{name}")):
            shutil.rmtree(path)
    supervisor.start_nodes()
    audit_tree(workload, HistoryFile(cluster.directory / "history" / "audit.jsonl"))
    restart_count = -1
    # fsck reads every block, so it can be the first to find the injected corruption.
    while restart_count < supervisor.count_restarts(CORRUPTED_SERVER):
        restart_count = supervisor.count_restarts(CORRUPTED_SERVER)
        supervisor.start_nodes()
        fsck = run_epochfs("fsck", cluster.mounts[0], check=False)
    output = fsck.stdout + fsck.stderr
    print(output, end="")
    return [output] if fsck.returncode != 0 or "not compared" in output else []
