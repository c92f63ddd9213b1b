"""Latent damage in the stores of several servers."""

import errno
import json
import os
import subprocess
from random import Random

import pytest
from harness import EPOCHFS, run_epochfs, wait_until

BLOCK_BYTES = 64 << 10
CONTENT = Random(1).randbytes(64 * BLOCK_BYTES)


def make_small_content(index):
    return Random(index).randbytes(900)


def flip_bit(cluster, server_id, file_pattern, data):
    for path in (cluster.directory / f"data/server-{server_id}/shard-0/current").glob(file_pattern):
        if (offset := path.read_bytes().find(data[100:132])) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes([data[100] ^ 1]))
            return
    pytest.fail(f"no file of server_id={server_id} with file_pattern={file_pattern} has the data")


def get_shard(cluster):
    return json.loads(cluster.run_admin("status", "--json").stdout)["shards"][0]


def list_defects(cluster):
    result = run_epochfs("fsck", "--json", cluster.mounts[1], check=False)
    return json.loads(result.stdout)["defects"]


def restart_with_damage(start_cluster, damage_server, server_ids=range(3)):
    cluster = start_cluster(servers=3, shards=1, edges=0, rtt="0ms")
    (cluster.mounts[0] / "large").write_bytes(CONTENT)
    for index in range(100, 400):
        (cluster.mounts[0] / str(index)).write_bytes(make_small_content(index))
    cluster.down()
    for server_id in server_ids:
        damage_server(cluster, server_id)
    cluster.up()
    cluster.run_admin("status", "--wait", "1min")
    return cluster


def damage_block(cluster, server_id):
    flip_bit(cluster, server_id, "store/*.blob", CONTENT[(5 + 20 * server_id) * BLOCK_BYTES :])


def damage_table(cluster, server_id):
    flip_bit(cluster, server_id, "store/*.sst", make_small_content(150 + 100 * server_id))


def damage_log(cluster, server_id):
    flip_bit(cluster, server_id, "log/*.segment", make_small_content(150 + 100 * server_id))


@pytest.mark.parametrize("damage_server", [damage_block, damage_table, damage_log])
def test_reads_are_right_although_every_replica_is_damaged(start_cluster, damage_server):
    cluster = restart_with_damage(start_cluster, damage_server)

    assert (cluster.mounts[1] / "large").read_bytes() == CONTENT
    for index in range(100, 400):
        assert (cluster.mounts[1] / str(index)).read_bytes() == make_small_content(index)
    wait_until(lambda: not list_defects(cluster))


@pytest.mark.parametrize("damage_server", [damage_block, damage_table])
def test_fsck_reports_each_damaged_replica_and_all_are_repaired(start_cluster, damage_server):
    cluster = restart_with_damage(start_cluster, damage_server)

    defects = list_defects(cluster)

    assert [defect.split(" is damaged")[0] for defect in defects] == [
        f"shard_id=0: the replica on server_id={server_id}" for server_id in range(3)
    ]
    wait_until(lambda: not list(cluster.directory.glob("data/*/shard-0/current/DAMAGED")))
    assert "compared 3 replicas: clean" in run_epochfs("fsck", cluster.mounts[1]).stdout
    assert not list(cluster.directory.glob("data/*/shard-0/damaged"))


@pytest.mark.parametrize("server_count", [1, 3])
def test_damaged_manifests_of_all_running_replicas_are_repaired(start_cluster, server_count):
    cluster = start_cluster(servers=server_count, shards=1, edges=0, rtt="0ms")
    (cluster.mounts[0] / "small").write_bytes(make_small_content(0))
    for path in cluster.directory.glob("data/*/shard-0/current/store/MANIFEST-*"):
        with path.open("r+b") as file:
            file.write(b"damage")

    assert len(list_defects(cluster)) == server_count
    assert list_defects(cluster) == []
    cluster.down()
    cluster.up()
    assert (cluster.mounts[1] / "small").read_bytes() == make_small_content(0)
    assert not list(cluster.directory.glob("data/*/shard-0/damaged"))


@pytest.mark.parametrize("server_count", [1, 3])
def test_damaged_table_footers_of_all_running_replicas_are_repaired(start_cluster, server_count):
    cluster = start_cluster(servers=server_count, shards=1, edges=0, rtt="0ms")
    (cluster.mounts[0] / "small").write_bytes(make_small_content(0))
    cluster.down()
    cluster.up()
    cluster.run_admin("status", "--wait", "1min")

    def list_tables():
        return list(cluster.directory.glob("data/*/shard-0/current/store/*.sst"))

    for path in list_tables():
        with path.open("r+b") as file:
            file.seek(-1, os.SEEK_END)
            file.write(b"\0")
    run_epochfs("fsck", cluster.mounts[1], check=False)

    wait_until(lambda: not list(cluster.directory.glob("data/*/shard-0/current/DAMAGED")))
    cluster.run_admin("status", "--wait", "1min")
    assert list_defects(cluster) == []
    assert (cluster.mounts[1] / "small").read_bytes() == make_small_content(0)
    cluster.down()
    assert {path.read_bytes()[-1] for path in list_tables()} == {0x88}


def test_scrub_repairs_a_follower_whose_damage_no_client_reads(start_cluster):
    cluster = restart_with_damage(start_cluster, damage_block, [2])
    cluster.kill_node("server-2")
    arguments = [
        *("server", "--config", cluster.directory / "cluster.toml", "--id", "2"),
        *("--credential", cluster.directory / "credentials/server-2.pem"),
        *("--data-directory", cluster.directory / "data/server-2", "--scrub-interval", "1s"),
    ]
    with subprocess.Popen([EPOCHFS, *arguments], stderr=subprocess.PIPE, text=True) as server:
        try:
            assert any("repaired the damaged keys" in line for line in server.stderr)
            wait_until(lambda: get_shard(cluster)["stores"][-1]["scrubbed_bytes"] > len(CONTENT))
        finally:
            server.kill()
    cluster.up()


def test_block_without_an_intact_copy_fails_only_its_own_reads(start_cluster):
    offset = 5 * BLOCK_BYTES
    cluster = restart_with_damage(
        start_cluster,
        lambda cluster, server_id: flip_bit(cluster, server_id, "store/*.blob", CONTENT[offset:]),
    )
    path = cluster.mounts[1] / "large"

    with path.open("rb", buffering=0) as file:
        assert os.pread(file.fileno(), offset, 0) == CONTENT[:offset]
        with pytest.raises(OSError) as error:
            os.pread(file.fileno(), 1, offset)
        assert error.value.errno == errno.EIO
        next_offset = offset + BLOCK_BYTES
        assert os.pread(file.fileno(), len(CONTENT), next_offset) == CONTENT[next_offset:]
    os.truncate(cluster.mounts[0] / "large", offset + 10)
    cluster.flush(0)
    description = f"the data of inode_id={path.stat().st_ino} at offset={offset}"
    assert [defect.split(" in ")[1] for defect in list_defects(cluster)] == [description] * 3
    assert get_shard(cluster)["state"] == "damaged"

    path.unlink()
    cluster.flush(1)
    wait_until(lambda: get_shard(cluster)["state"] == "healthy")
    assert list_defects(cluster) == []


@pytest.mark.parametrize("final_bytes", [None, 0, 40, 5000])
def test_small_file_keeps_its_lost_block(start_cluster, final_bytes):
    cluster = restart_with_damage(
        start_cluster,
        lambda cluster, server_id: flip_bit(cluster, server_id, "store/*.blob", CONTENT),
    )
    path, remote_path = (mount / "large" for mount in cluster.mounts)

    for size_bytes in (100, 2000, 40):
        os.truncate(path, size_bytes)
        path.chmod(0o600)
        with pytest.raises(OSError) as error:
            remote_path.read_bytes()
        assert error.value.errno == errno.EIO
    assert all("is damaged in the data" in defect for defect in list_defects(cluster))

    if final_bytes is None:
        path.unlink()
    else:
        final_content = b"x" * final_bytes
        with path.open("r+b", buffering=0) as file:
            file.write(final_content)
            file.truncate()
        assert remote_path.read_bytes() == final_content
        os.truncate(path, len(final_content[:10]))
        assert remote_path.read_bytes() == final_content[:10]
    cluster.flush(0)
    wait_until(lambda: not list_defects(cluster))
