"""The cache of file data that outlives a mount."""

import random


def test_read_and_written_data_survives_a_restart(start_cluster):
    cluster = start_cluster(rtt="10ms")
    content = random.randbytes(3 << 20)
    (cluster.mounts[0] / "file").write_bytes(content)
    assert (cluster.mounts[1] / "file").read_bytes() == content
    (cluster.mounts[1] / "file").chmod(0o600)

    cluster.down()
    cluster.up()

    for index, mount in enumerate(cluster.mounts):
        assert (mount / "file").read_bytes() == content
        assert cluster.get_status(index)["cache"]["block_request_count"] == 0


def test_records_are_shared_in_an_office_and_survive_a_restart(start_cluster):
    cluster = start_cluster(rtt="10ms", mounts=3, mount_options="close=async")
    contents = {f"{index // 30}/{index}": random.randbytes(500) for index in range(3000)}
    for path, content in contents.items():
        (cluster.mounts[0] / path).parent.mkdir(exist_ok=True)
        (cluster.mounts[0] / path).write_bytes(content)
    cluster.down()
    cluster.up()
    # A new leader does not know which pages the office has, so wait for the preferred leaders.
    cluster.run_admin("status", "--wait=1min")

    def measure_download_bytes(mount_index):
        for path, content in contents.items():
            assert (cluster.mounts[mount_index] / path).read_bytes() == content
        return cluster.get_status(mount_index)["wan"]["received_bytes"]

    cold_bytes = measure_download_bytes(1)
    assert measure_download_bytes(2) < cold_bytes / 3
    contents["7/210"] = b"changed"
    (cluster.mounts[1] / "7/210").write_bytes(b"changed")
    assert measure_download_bytes(0) < cold_bytes / 10
