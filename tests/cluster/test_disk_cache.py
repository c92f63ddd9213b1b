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
