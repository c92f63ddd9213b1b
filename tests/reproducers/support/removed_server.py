"""A removed server that serves the bootstrap map."""

import shutil

from support.processes import require_within


def start_emptied_server(cluster):
    """Starts the removed server 0 of three bootstrap servers with an empty disk.

    The added servers would tell it of its removal, so only its own connections to them are dropped.
    """
    command_line = cluster.command_lines["server-0"]
    index = command_line.index("--link-conditions") + 1
    cluster.partition_nodes(*cluster.list_nodes("server")[3:])
    command_line[index] = shutil.copy(command_line[index], cluster.work_directory / "conditions")
    cluster.heal_partitions()
    shutil.rmtree(cluster.get_data_path("server-0"))
    log_offset = len(cluster.read_log("server-0"))
    cluster.start_node("server-0")
    require_within(
        lambda: "the shard waits for" in cluster.read_log("server-0")[log_offset:],
        90,
        "the warning of server 0",
    )
