"""`credential issue` turns an empty --users or --groups into id 0.

Trigger: --users "" or --groups "", as a script passes for an unset variable or a failed `id -u
NAME`.
Expected: the command fails, or the credential reads neither a 0600 file of user 0 nor a 0640 file
of group 0.
With --control, both lists name the ids of an ordinary user.
"""

from support.cluster import start_cluster
from support.files import create_object, read_file
from support.mounts import issue_credential, start_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID


def run_case():
    id_list = USER_ID if IS_CONTROL else ""
    cases = {
        "users": (("--users", id_list, "--groups", USER_ID), 0o600),
        "groups": (("--users", USER_ID, "--groups", id_list), 0o640),
    }
    exposed_names = []
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=4s", "-o", "busy_poll=0"
    ) as cluster:
        workstation_root = cluster.start_user_process(0)
        for name, (options, mode) in cases.items():
            create_object(f"{cluster.get_path(0)}/{name}", 0, mode, b"secret")
            try:
                issue_credential(cluster, name, *options)
            except RuntimeError:
                if IS_CONTROL:
                    raise
                continue
            mount_path = start_mount(cluster, name, options)
            if workstation_root.run_call(read_file, f"{mount_path}/{name}") == b"secret":
                exposed_names.append(f"--{name}")
    return "id 0 granted by []", f"id 0 granted by {exposed_names}"


run_reproducer(run_case)
