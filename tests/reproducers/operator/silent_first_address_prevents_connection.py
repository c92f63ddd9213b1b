"""A host name whose first address drops packets is unreachable, although its second one answers.

Trigger: `server.test` has two loopback addresses. The first has a listener with a full backlog.
Expected: `admin status` succeeds.
Control: the first address refuses connections.
"""

import socket

from support.cluster import start_cluster
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--edges=0", "--mounts=1") as cluster:
        host, port = cluster.list_server_addresses()[0].split(":")
        for name, text in (
            ("hosts", f"::1 server.test\n{host} server.test\n"),
            ("host.conf", "multi on\n"),
        ):
            (cluster.directory / name).write_text(text)
            run_command("mount", "--no-mtab", "--bind", cluster.directory / name, f"/etc/{name}")
        entries = socket.getaddrinfo("server.test", port, type=socket.SOCK_STREAM)
        assert [entry[4][0] for entry in entries] == ["::1", host]
        if not IS_CONTROL:
            address = ("::1", int(port))
            listener = socket.create_server(address, family=socket.AF_INET6, backlog=0)
            cluster.cleanups.enter_context(listener)
            cluster.cleanups.enter_context(socket.create_connection(address))
        config = cluster.directory / "cluster.toml"
        config.write_text(config.read_text().replace(host, "server.test"))
        result = cluster.run_admin("status", check=False)
        print(result.stderr)
        return 0, result.returncode


run_reproducer(run_case)
