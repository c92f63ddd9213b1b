"""A rename whose names have just become links of one file makes `> target` empty another file.

Trigger: no fault. inbox/latest is a hard link of archive/old. Mount 0 renames it to claimed/file,
and a second process there opens claimed/file with O_TRUNC. While the rename waits for its leases,
two other mounts make both names links of archive/new. The rename then changes nothing, but the
kernel moves its dentry of the old file to the target.
Expected: archive/old keeps its saved content, unless claimed/file names it.
Control: claimed/file becomes a link of a third file, so the rename replaces it.
"""

import contextlib
import os
import time
from pathlib import Path

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer

ROUND_COUNT = 4
RTT_SECONDS = 0.3
CONTENT = b"saved"


def call_at(start_time, function, *arguments):
    time.sleep(max(0, start_time - time.monotonic()))
    with contextlib.suppress(FileExistsError):
        function(*arguments)


def run_round(cluster, round_index):
    """Returns whether archive/old was overwritten although it has no other name."""
    roots = [Path(cluster.get_path(index, round_index)) for index in range(3)]
    for name in ("archive", "staging", "inbox", "claimed"):
        (roots[1] / name).mkdir(parents=True)
    for name in ("old", "new", "third"):
        write_file(roots[1] / "archive" / name, CONTENT)
    os.link(roots[1] / "archive/old", roots[1] / "inbox/latest")
    os.link(roots[1] / "archive/new", roots[1] / "staging/new")
    cluster.flush_mount(1)
    linked_path = roots[2] / "archive" / ("third" if IS_CONTROL else "new")
    assert linked_path.exists()
    for root in reversed(roots):
        assert (root / "inbox/latest").read_bytes() == CONTENT
        assert not (root / "claimed/file").exists()
    start_time = time.monotonic() + 0.3
    calls = [
        (0, os.rename, roots[1] / "staging/new", roots[1] / "inbox/latest"),
        (0, os.link, linked_path, roots[2] / "claimed/file"),
        (0.2, os.rename, roots[0] / "inbox/latest", roots[0] / "claimed/file"),
        (0.35, write_file, roots[0] / "claimed/file", b"overwritten"),
    ]
    caller_ids = [
        cluster.start_caller(call_at, start_time + rtt_count * RTT_SECONDS, *call)
        for rtt_count, *call in calls
    ]
    assert all(cluster.wait_for_caller(caller_id, 90) == 0 for caller_id in caller_ids)
    old_path = roots[1] / "archive/old"
    names = ("archive/old", "inbox/latest", "claimed/file")
    print({name: (roots[1] / name).exists() and (roots[1] / name).read_bytes() for name in names})
    return old_path.stat().st_nlink == 1 and old_path.read_bytes() != CONTENT


def run_case():
    rtt_option = f"--rtt={RTT_SECONDS * 1000:.0f}ms,1ms,1ms"
    with start_cluster(
        "--servers=1", "--mounts=3", "--sites=3", "--edges=1", rtt_option
    ) as cluster:
        is_overwritten = any(run_round(cluster, index) for index in range(ROUND_COUNT))
        return "archive/old is intact", f"archive/old is {'lost' if is_overwritten else 'intact'}"


run_reproducer(run_case)
