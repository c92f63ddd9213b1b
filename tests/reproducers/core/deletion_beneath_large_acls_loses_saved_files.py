"""Unlinks beneath directories with large ACLs make an epoch that no server accepts. The edges
confirm it, so data that `fsync` has saved with it is lost, or the daemon aborts.

Trigger: no fault. The ancestors have different owners, mode 0750 and ACLs of 500 entries. A program
appends to a journal, removes up to 1,000 files, and calls `fsync`.
Expected: no call fails, and after the mount's death another mount reads each saved record.
With --control, the ancestors have mode 0755.
"""

import os

from support.cluster import start_cluster
from support.files import create_object, get_outcome, read_file
from support.processes import run_command
from support.runner import IS_CONTROL, Outcome, run_reproducer

ANCESTOR_COUNT = 30
FILES_PER_SAVE = 1000
SAVE_COUNT = 6


def is_epoch_refused(cluster):
    log = cluster.read_log("mount-0")
    return any(text in log for text in ("was rejected", "the limit is", "terminate called"))


def remove_files(journal, path, first_index):
    for index in range(first_index, first_index + FILES_PER_SAVE):
        os.write(journal, b"x")
        os.unlink(f"{path}/{index}")
    os.fsync(journal)


def run_case():
    options = ["--servers=1", "--shards=1", "--rtt=4ms", "--lease=10s", "-o", "busy_poll=0"]
    with start_cluster(*options) as cluster:
        acl = ",".join(f"u:{2000 + index}:rx" for index in range(500))
        path = cluster.get_path(0)
        for index in range(ANCESTOR_COUNT):
            path += "/team"
            create_object(path, 1000 + index, 0o755 if IS_CONTROL else 0o750)
            run_command("setfacl", "-m", acl, path)
        os.chdir(path)
        for index in range(FILES_PER_SAVE * SAVE_COUNT):
            os.mknod(str(index))
        journal = os.open(cluster.get_path(0, "journal"), os.O_CREAT | os.O_WRONLY)
        cluster.flush_mount(0)
        saved_path = cluster.work_directory / "saved_bytes"
        saved_path.write_text("0")

        def run_program():
            for index in range(0, FILES_PER_SAVE * SAVE_COUNT, FILES_PER_SAVE):
                if (outcome := get_outcome(remove_files, journal, ".", index)) != "ok":
                    print(f"a call failed with {outcome}")
                    return 1
                saved_path.write_text(str(index + FILES_PER_SAVE))

        caller_id = cluster.start_caller(run_program)
        is_refused, exit_code = False, None
        while exit_code is None and not is_refused:
            is_refused = is_epoch_refused(cluster)
            exit_code = cluster.wait_for_caller(caller_id, 2)
        cluster.kill_node("mount-0")
        saved_bytes = int(saved_path.read_text())
        read_bytes = len(read_file(cluster.get_path(1, "journal")))
        for name in ("mount-0", "server-0"):
            lines = cluster.read_log(name).splitlines()
            print(*[line[:300] for line in lines if " info " not in line][:3], sep="\n")
        return Outcome(
            exit_code == 0 and read_bytes >= saved_bytes,
            f"expected exit_code=0 and {saved_bytes=}; got {exit_code=} and {read_bytes=}",
        )


run_reproducer(run_case)
