"""`fsck` and `declare-lost` take the answer of one server for that of another.

Trigger: server 1 is gone, and its host name leads to server 2. With --control it leads nowhere.

Expected: `fsck` warns that it has not compared the replica of server 1, and `declare-lost 1`
succeeds.
"""

from support.cluster import start_cluster
from support.host_names import recreate_with_host_names
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=3", "--shards=1", "--edges=0", "--mounts=1") as cluster:
        hosts = recreate_with_host_names(cluster, "server")
        cluster.stop_node("server-1")
        if not IS_CONTROL:
            hosts.set_address("server-1", hosts.ip_addresses["server-2"])

        report = run_epochfs("fsck", cluster.get_path(0), check=False).stdout
        result = cluster.run_admin("declare-lost", "1", check=False)
        print(report, result.stdout, result.stderr)
        return {"fsck": "incomplete.", "declare_lost_status": 0}, {
            "fsck": report.split()[-1],
            "declare_lost_status": result.returncode,
        }


run_reproducer(run_case)
