"""A repeated restore of a backup's test writes `backup_test = true` into the original's file.

Trigger: a test plan is applied to a copy, and the command is repeated before the copy's server
starts, by mistake with the cluster file of the original. With --control the mistaken command comes
first.

Expected: the command refuses that file, and "a test changes nothing in its original"
(docs/operations.md). So the original's server can restart.
"""

import shutil

from support.cluster import start_cluster
from support.processes import EPOCHFS, is_process_running, run_command, wait_until
from support.runner import IS_CONTROL, run_reproducer


def check_original():
    with start_cluster("--servers=1", "--shards=1", "--mounts=1", "--edges=0") as cluster:
        config_path = cluster.directory / "cluster.toml"
        test_config_path = cluster.work_directory / "test.toml"
        plan_path, copy_path = cluster.work_directory / "plan", cluster.work_directory / "copy"
        cluster.stop_node("server-0")
        shutil.copytree(cluster.get_data_path("server-0"), copy_path)
        cluster.start_node("server-0")
        text = config_path.read_text()
        (address,) = cluster.list_server_addresses()
        test_config_path.write_text(text.replace(address, "127.0.0.1:7001"))
        run_command(
            *(EPOCHFS, "restore", plan_path, "--test", f"--config={test_config_path}"),
            f"--authority={cluster.directory}/authority",
        )
        paths = [config_path, test_config_path] if IS_CONTROL else [test_config_path, config_path]
        for path in paths:
            result = run_command(
                EPOCHFS, "restore", plan_path, copy_path, f"--config={path}", check=False
            )
            print(path.name, result.returncode, result.stdout, result.stderr)
        cluster.restart_node("server-0")
        has_exited = wait_until(lambda: not is_process_running(cluster.pids["server-0"]), 3)
        print(cluster.read_log("server-0").splitlines()[-1])
        return (
            "is_file_changed=False has_server_exited=False",
            f"is_file_changed={config_path.read_text() != text} has_server_exited={has_exited}",
        )


run_reproducer(check_original)
