"""The main job at 40 ms with default settings, on a small real project."""

import filecmp
import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import run_epochfs, wait_until

PROJECT = Path("/usr/src/googletest")
PROGRAM = Path("output/googletest/sample1_unittest")
MAKE = ["make", "-C", "output", f"-j{len(os.sched_getaffinity(0))}", PROGRAM.name]


def unpack_and_configure(directory):
    archive = subprocess.check_output(["tar", "-c", "-C", PROJECT.parent, PROJECT.name])
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    options = ["-DBUILD_GMOCK=OFF", "-Dgtest_build_samples=ON"]
    subprocess.run(
        ["cmake", "-S", PROJECT.name, "-B", "output", *options], cwd=directory, check=True
    )


def check_build_result(cluster):
    writer, reader = cluster.mounts
    subprocess.run(["diff", "-r", PROJECT, reader / PROJECT.name], check=True)
    assert (reader / PROGRAM).read_bytes() == (writer / PROGRAM).read_bytes()
    assert b"[  PASSED  ] 6 tests." in subprocess.check_output([reader / PROGRAM])


def test_build_is_visible_on_another_mount_and_survives_a_restart(start_cluster, tmp_path):
    cluster = start_cluster()
    writer, reader = cluster.mounts
    unpack_and_configure(writer)
    subprocess.run(MAKE, cwd=writer, check=True)
    (tmp_path / "program").write_bytes((writer / PROGRAM).read_bytes())
    check_build_result(cluster)

    cluster.down()
    cluster.up()

    check_build_result(cluster)
    assert filecmp.cmp(reader / PROGRAM, tmp_path / "program", shallow=False)
    assert b"Building" not in subprocess.check_output(MAKE, cwd=writer)
    subprocess.run(["rm", "-r", "output", PROJECT.name], cwd=writer, check=True)
    assert os.listdir(reader) == []
    cluster.check_file_system(0)


def test_build_reads_back_equal_while_a_server_with_damaged_tables_leads(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, shards=1, rtt="4ms")
    writer, reader = cluster.mounts

    def get_shard():
        return json.loads(cluster.run_admin("status", "--json").stdout)["shards"][0]

    def damage_tables():
        for path in cluster.directory.glob("data/server-0/shard-0/current/store/*.sst"):
            with path.open("r+b") as file:
                # The data blocks precede the metadata.
                for offset in range(100, path.stat().st_size * 3 // 4, 40_000):
                    byte = os.pread(file.fileno(), 1, offset)[0]
                    os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)

    unpack_and_configure(writer)
    cluster.down()
    cluster.up()
    wait_until(lambda: get_shard()["leader"] == 0)
    with subprocess.Popen(MAKE, cwd=writer, stdout=subprocess.PIPE) as make:
        assert any(b"Building" in line for line in make.stdout)
        damage_tables()
        make.communicate()
    assert make.returncode == 0
    shutil.copytree(writer, tmp_path / "copy", symlinks=True)
    cluster.down()
    damage_tables()
    cluster.up()

    wait_until(lambda: get_shard()["leader"] == 0)
    subprocess.run(["diff", "-r", tmp_path / "copy", reader], check=True)
    check_build_result(cluster)
    assert "found a damaged block" in (cluster.directory / "log/server-0.log").read_text()
    wait_until(lambda: run_epochfs("fsck", reader, check=False).returncode == 0)
    cluster.down()
    cluster.up()
    wait_until(lambda: get_shard()["leader"] == 0)
    subprocess.run(["diff", "-r", tmp_path / "copy", reader], check=True)


@pytest.mark.parametrize("server_index", range(5))
def test_build_continues_when_a_server_is_killed(start_cluster, server_index):
    cluster = start_cluster()
    writer = cluster.mounts[0]
    unpack_and_configure(writer)

    with subprocess.Popen(MAKE, cwd=writer, stdout=subprocess.PIPE) as make:
        assert any(b"Building" in line for line in make.stdout)
        cluster.kill_node(f"server-{server_index}")
        make.communicate()

    assert make.returncode == 0
    cluster.flush(0)
    check_build_result(cluster)
    cluster.up()
    cluster.check_file_system(0)
