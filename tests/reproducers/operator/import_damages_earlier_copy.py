"""A repeated `import` gives an unchanged file wrong content, and deletes the copy of another.

Trigger 1: two source files have equal sizes and times but other content, as in a store with fixed
timestamps. After an import, one of them is replaced by a hard link to the other, which is
unchanged.
Trigger 2: a source file with a new time shrinks while the repeated import reads it.
With --control the two files have different times, and nothing shrinks.

Expected: the copy of the unchanged file keeps its content, and the skipped path still exists.
"""

import os
import signal
import subprocess
from pathlib import Path

from support.cluster import start_cluster
from support.processes import EPOCHFS, require_within, run_command
from support.runner import IS_CONTROL, Outcome, run_reproducer

LARGE_FILE_BYTES = 200 << 20


def get_read_bytes(pid):
    return int(Path(f"/proc/{pid}/io").read_text().split()[1])


def check_import():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--edges=0", "--rtt=2ms"
    ) as cluster:
        source = cluster.work_directory / "source"
        destination = cluster.get_mount_path(0) / "copy"
        command = [
            str(word) for word in (EPOCHFS, "import", source, "/copy", *cluster.get_admin_options())
        ]
        (source / "store").mkdir(parents=True)
        for name, content, seconds in (
            ("current", "version 1", 1),
            ("store/second", "version 2", 1 + IS_CONTROL),
        ):
            (source / name).write_text(content)
            os.utime(source / name, (seconds, seconds))
        (source / "large").write_bytes(b"data" * (LARGE_FILE_BYTES // 4))
        run_command(*command)

        (source / "current").unlink()
        os.link(source / "store/second", source / "current")
        os.utime(source / "large")
        with subprocess.Popen(command) as process:
            if not IS_CONTROL:
                require_within(
                    lambda: get_read_bytes(process.pid) > 4 << 20, 20, "the first reads", 0.001
                )
                process.send_signal(signal.SIGSTOP)
                os.truncate(source / "large", 1 << 20)
                process.send_signal(signal.SIGCONT)
            try:
                process.wait(60)
            finally:
                process.kill()
        content = (destination / "store/second").read_text()
        exists = (destination / "large").exists()
        return Outcome(
            content == "version 2" and exists,
            f"expected store/second='version 2' and exists(large)=True; got {content!r} and "
            f"{exists}",
        )


run_reproducer(check_import)
