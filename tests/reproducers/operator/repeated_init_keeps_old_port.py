"""A repeated `init` keeps a server's old port.

Trigger: the port of a server with a host name changes, and `init` is repeated. With --control the
second `init` uses a new directory. No node is started, and no name is resolved.

Expected: the server's options name the new port, or the command fails.
"""

import tempfile
from pathlib import Path

from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_options():
    with tempfile.TemporaryDirectory() as directory:
        config_path = Path(directory, "cluster.toml")
        for port in (7400, 7500):
            setup_directory = Path(directory, f"setup-{port}" if IS_CONTROL else "setup")
            config_path.write_text(f'name = "example"\nservers = ["server0.invalid:{port}"]\n')
            result = run_epochfs("init", config_path, setup_directory, check=port == 7400)
        options = (setup_directory / "server-0/options").read_text().splitlines()[-1]
        return Outcome(
            result.returncode != 0 or ":7400" not in options, f"expected port 7500; got {options}"
        )


run_reproducer(check_options)
