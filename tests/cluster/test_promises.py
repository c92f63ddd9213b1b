"""Short runs of the promise checker. tests/promises/README.md describes it."""

import os
import stat
from concurrent.futures import ProcessPoolExecutor
from random import Random

import pytest
from harness import EPOCHFS
from posix_support import needs_root

from promises.checker import check_history
from promises.history import Generation, HistoryFile, read_history
from promises.layout import SLOT_NAMES, Workload, format_stream_name, open_descriptor
from promises.local_run import run_local_check
from promises.reader import audit_stream
from promises.scenarios import mutate_randomly
from promises.stream import SAVE_METHODS, Stream, list_save_methods
from promises.topology import Topology

pytestmark = [needs_root, pytest.mark.calls_sync]


def test_promises_hold_under_random_faults(tmp_path):
    """The two clusters run side by side, because they mostly wait for timeouts."""
    with ProcessPoolExecutor(2) as executor:
        runs = [
            executor.submit(run_local_check, tmp_path / "edges", Topology(3), 1, 0, None),
            executor.submit(run_local_check, tmp_path / "full", Topology(0), 2, 0, "32MiB"),
        ]
    reports = [run.result() for run in runs]
    print("\n\n".join(report.format_text() for report in reports))
    assert [report.violations for report in reports] == [{}, {}]


def test_other_office_works_while_one_is_cut_off(start_cluster):
    """It may change what the cut office has only read, and use siblings of what that changes."""
    cluster = start_cluster(servers=3, sites=2, rtt="10ms", lease="3s")
    cut, connected = cluster.mounts
    for name in ("sources", "connected-output"):
        (connected / name).mkdir()
    (connected / "sources" / "header").write_text("old")
    (cut / "cut-output").mkdir()
    cluster.flush(0)
    assert sorted(os.listdir(connected)) == ["connected-output", "cut-output", "sources"]
    assert (cut / "sources" / "header").read_text() == "old"
    (cut / "cut-output" / "object").write_text("saved on the edges")

    cluster.partition("site-0")
    (connected / "sources" / "header").write_text("new")
    (connected / "connected-output" / "object").write_text("committed")
    cluster.flush(1)
    cluster.heal()

    assert (cut / "sources" / "header").read_text() == "new"
    assert (cut / "connected-output" / "object").read_text() == "committed"
    assert (connected / "cut-output" / "object").read_text() == "saved on the edges"


def save_and_lose_mount(cluster, workload, method, history):
    """Returns the name of a stream that has one unsaved mutation after its save."""
    name = format_stream_name("private", workload.mount_index, 0, 0)
    random = Random(workload.mount_index)
    with open_descriptor(workload.root, os.O_PATH) as root:
        stream = Stream(name, workload, root, history)
        parent = stream.open_shared_directory(f"private-{workload.mount_index}")
        tree = stream.create_node(parent, name, stat.S_IFDIR | 0o755)
        saved_file = stream.create_node(tree, "saved", stat.S_IFREG | 0o644)
        for _ in range(50):
            mutate_randomly(stream, [(tree, slot_name) for slot_name in SLOT_NAMES], random)
        stream.write_and_save(method, saved_file, b"saved")
        stream.create_node(tree, "unsaved", stat.S_IFDIR | 0o755)
        cluster.kill_node(f"mount-{workload.mount_index}")
        cluster.delete_node_state(f"mount-{workload.mount_index}")
        stream.close_descriptors()
    generation = Generation(0, 0, workload.mount_index, "", "ENOTCONN", [name])
    history.append_record(generation)
    return name


@pytest.mark.parametrize("edge_count", [3, 0])
def test_each_save_method_survives_the_loss_of_its_mount(start_cluster, tmp_path, edge_count):
    count = len(SAVE_METHODS) + 1
    cluster = start_cluster(
        servers=3,
        edges=edge_count,
        mounts=count,
        rtt="10ms",
        lease="5s",
        mount_options="fold_time=1h",
    )
    auditor, *writers = [Workload(m, i, count, EPOCHFS, 1) for i, m in enumerate(cluster.mounts)]
    methods = list_save_methods(auditor.root)
    history = HistoryFile(tmp_path / "history.jsonl")
    for writer in writers:
        (auditor.root / f"private-{writer.mount_index}").mkdir()
    cluster.flush(0)

    streams = [save_and_lose_mount(cluster, w, m, history) for w, m in zip(writers, methods)]

    with open_descriptor(auditor.root, os.O_PATH) as root:
        for stream in streams:
            audit_stream(stream, auditor, root, history)
    report = check_history(read_history(tmp_path))
    report.require_evidence([f"P1 saved by {method}" for method in methods])
    assert report.violations == {}
