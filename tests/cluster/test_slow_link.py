"""A link on which one reply takes several lease periods."""

import os
import random


def test_a_listing_that_outlasts_the_lease_keeps_the_session(start_cluster):
    cluster = start_cluster(servers=1, shards=1, sites=2, lease="3s", bandwidth="128kbit")
    generator = random.Random(1)
    names = {generator.randbytes(40).hex() for _ in range(2500)}
    (cluster.mounts[0] / "directory").mkdir()
    for name in names:
        os.mknod(cluster.mounts[0] / "directory" / name)
    cluster.flush(0)
    session_id = cluster.get_status(1)["session"]["session_id"]
    assert set(os.listdir(cluster.mounts[1] / "directory")) == names
    assert cluster.get_status(1)["session"]["session_id"] == session_id
