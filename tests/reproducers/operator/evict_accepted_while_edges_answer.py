"""`admin evict` takes a slow recovery for unreachable edges, and gives up saved files.

Trigger: an office has a link of 20 Mbit/s. Its mount saves 12 files of 240 KiB and is killed. The
link and all three edges stay up. Once the session is `recovering`, which is when `epochfs status`
suggests an eviction, the operator runs `admin evict` once. With --control the link has 1 Gbit/s.

Expected: the session is not evicted, and another office reads all saved files.
"""

import os
import signal

from support.cluster import start_cluster
from support.processes import require_within, run_command, run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer

FILE_COUNT = 12
FILE_BYTES = 240 << 10


def check_eviction():
    bandwidth = "1Gbit" if IS_CONTROL else "20Mbit"
    with start_cluster(
        "--servers=3", "--shards=1", "--sites=2", "--lease=5s", f"--bandwidth={bandwidth}"
    ) as cluster:
        writer_directory, reader_directory = (
            cluster.get_mount_path(index) / "work" for index in range(2)
        )
        writer_directory.mkdir()
        run_epochfs("flush", writer_directory)
        session_id = cluster.get_status(0)["session"]["session_id"]
        for index in range(FILE_COUNT):
            (writer_directory / f"file-{index}").write_bytes(os.urandom(FILE_BYTES))
        cluster.stop_node("mount-0", signal.SIGKILL)

        def has_session_expired():
            rows = [line.split()[:2] for line in cluster.run_admin("sessions").stdout.splitlines()]
            return [str(session_id), "active"] not in rows

        require_within(has_session_expired, 30, "the expiry")
        result = cluster.run_admin("evict", "--session", session_id, check=False)
        print(result.stdout + result.stderr, end="")
        is_evicted = result.stdout.startswith("Evicted")
        file_count = len(run_command("ls", reader_directory).stdout.split())
        return Outcome(
            not is_evicted and file_count == FILE_COUNT,
            f"expected no eviction and {FILE_COUNT} files; got {'an' if is_evicted else 'no'} "
            f"eviction and {file_count}",
        )


run_reproducer(check_eviction)
