"""A new mount accepts a partly upgraded cluster, and an old shard rejects its saved epochs.

Trigger: during a rolling upgrade, servers 1 and 2 run the current release and server 0 still runs
0.3.0. A machine that already has the new package mounts. On that mount a user runs a program, runs
`chmod -x` on a script, and then saves 10 files with fsync. No fault is injected. With --control all
three servers are upgraded first.

Expected: the mount is refused. With --control the program runs, and every saved file is readable
on another mount.
"""

import os
import shutil
import time

from support.cluster import start_cluster
from support.fstab import register_background_mount
from support.processes import EPOCHFS, RELEASED_BINARY, run_command, run_epochfs, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer

FILE_COUNT = 10
MOUNT_ATTEMPT_COUNT = 3


def mount_current_release(cluster, mount_path):
    """Returns whether one of the attempts has succeeded."""
    command_line = cluster.command_lines["mount-0"]
    servers = [
        f"--server={command_line[index + 1]}"
        for index, word in enumerate(command_line)
        if word == "--server"
    ]
    mount_path.mkdir()
    for _ in range(MOUNT_ATTEMPT_COUNT):
        exit_status, output = run_with_timeout(
            [
                EPOCHFS,
                "mount",
                mount_path,
                *servers,
                "--site",
                "site-0",
                "--metrics",
                "none",
                "--credential",
                cluster.directory / "credentials/admin.pem",
                "--state-directory",
                cluster.work_directory / "state",
            ],
            70,
        )
        if exit_status == 0:
            register_background_mount(cluster, mount_path)
            return True
        print(output)
    return False


def save_file(path):
    with open(path, "w") as file:
        file.write(path.name)
        file.flush()
        os.fsync(file.fileno())


def check_new_mount():
    with start_cluster(
        "--servers=3", "--shards=3", "--mounts=1", binary=RELEASED_BINARY
    ) as cluster:
        old_path = cluster.get_mount_path(0)
        shutil.copy("/bin/true", old_path / "program")
        shutil.copy("/bin/true", old_path / "script")
        run_command(RELEASED_BINARY, "flush", old_path)
        for server_id in (2, 1, 0) if IS_CONTROL else (2, 1):
            cluster.restart_node(f"server-{server_id}", EPOCHFS)
            cluster.wait_until_healthy()
        cluster.run_admin("status", "--wait", "30s")

        new_path = cluster.work_directory / "new"
        if not mount_current_release(cluster, new_path):
            return Outcome(not IS_CONTROL, "the mount was refused")
        if not IS_CONTROL:
            return Outcome(False, "expected a refusal; got a mount")
        program_status, output = run_with_timeout(["env", new_path / "program"], 20)
        print(f"program: exit status {program_status} {output}")

        (new_path / "work").mkdir()
        run_epochfs("flush", new_path)
        save_file(new_path / "work/first")
        for _ in range(8):
            os.utime(new_path / "script")
        (new_path / "script").chmod(0o644)
        saved_names = []
        for index in range(FILE_COUNT):
            try:
                save_file(new_path / f"work/file-{index}")
                saved_names.append(f"file-{index}")
            except OSError as error:
                print(error)
        print(run_with_timeout([EPOCHFS, "flush", new_path], 30)[1])
        time.sleep(1)
        lost_names = sorted(set(saved_names) - set(os.listdir(old_path / "work")))
        return Outcome(
            program_status == 0 and len(saved_names) == FILE_COUNT and not lost_names,
            "expected exit status 0 and no loss; got exit status "
            f"{program_status}, "
            f"and {len(lost_names)} of {len(saved_names)} saved files lost",
        )


run_reproducer(check_new_mount)
