"""A stat that has waited for over 2 s fails with ESTALE after one chmod of an ancestor.

Trigger: users call stat on files of an office that is cut off beyond its lease. Meanwhile a third
mount closes an ancestor of those files. Nothing is moved or removed.
Expected: each stat succeeds or fails with EACCES.
Control: the users call open, which the daemon does not restart after 2 s.
"""

import os
import time

from support.cluster import start_cluster
from support.files import get_outcome, read_file, write_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer
from support.user_process import USER_ID


def run_case():
    options = ["--servers=1", "--rtt=2ms", "--mounts=3", "--sites=3", "--lease=3s"]
    with start_cluster(*options) as cluster:
        cut_mount, mount, owner_mount = mounts = list(map(cluster.get_mount_path, range(3)))
        users = [cluster.start_user_process(USER_ID + index) for index in range(6)]
        owner = cluster.start_user_process(0)
        results = []
        for top in ("first", "second", "third"):
            (mount / top / "shared").mkdir(parents=True)
            for directory in (top, f"{top}/shared"):
                for index in range(12):
                    (mounts[index % 3] / directory / f"tree-{index}").mkdir()
            (cut_mount / top / "shared/build").mkdir()
            for index in range(100):
                write_file(cut_mount / top / f"shared/build/{index}", b"output")
            (mount / top / "shared/sibling").mkdir()
            cluster.partition_nodes("site-0")
            for index, user in enumerate(users):
                path = mount / top / f"shared/build/{index}"
                user.start_call(get_outcome, read_file if IS_CONTROL else os.stat, path)
            time.sleep(0.3)
            owner.start_call(os.chmod, owner_mount / top, 0o700)
            time.sleep(6)
            cluster.heal_partitions()
            assert owner.get_result() == "OK"
            results += [user.get_result() for user in users]
        return make_outcome(set(results) <= {"ok", "EACCES"}, "ok or EACCES", results)


run_reproducer(run_case)
