"""`status` of a suspended mount reports an outage, although the servers are healthy.

Trigger: `epochfs suspend`.
Expected: it names the suspension, and no longer does after `resume`.
"""

from support.cluster import start_cluster
from support.runner import run_reproducer

PHRASES = ["suspended", "does not answer", "calls wait", "saves wait"]


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=2ms") as cluster:
        cluster.run_mount_command("suspend", 0)
        text = cluster.run_mount_command("status", 0).stdout
        print(text)
        cluster.run_mount_command("resume", 0)
        is_suspended = cluster.get_status(0)["session"].get("is_suspended")
        phrases = [phrase for phrase in PHRASES if phrase in text]
        return (["suspended"], False), (phrases, is_suspended)


run_reproducer(run_case)
