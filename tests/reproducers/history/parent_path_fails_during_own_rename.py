"""A path with ".." gives ESTALE while its own mount renames the working directory.

Trigger: no fault. Another mount has looked the directory up. One process on mount 0 works in it and
reads ../value, while another process on mount 0 moves it to a second parent, once per round.
Expected: each read returns the file of the old or of the new parent.
With --control, no other mount has looked the directory up.
"""

import collections
import os
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

ROUND_COUNT = 5


def read_until_moved():
    """Returns the errors before the first read from the new parent."""
    errors = collections.Counter()
    while True:
        try:
            if read_file("../value") == b"new":
                return errors
        except OSError as error:
            errors[error.strerror] += 1
        time.sleep(0.002)


def run_case():
    with start_cluster("--servers=1", "-o", "busy_poll=0") as cluster:
        reader, results = cluster.start_user_process(USER_ID), []
        for index in range(ROUND_COUNT):
            base_path = cluster.get_path(0, index)
            for parent in ("old", "new"):
                os.makedirs(f"{base_path}/{parent}")
                write_file(f"{base_path}/{parent}/value", parent.encode())
            os.mkdir(f"{base_path}/old/work")
            if not IS_CONTROL:
                os.stat(cluster.get_path(1, f"{index}/old/work"))
            assert reader.run_call(os.chdir, f"{base_path}/old/work") == "OK"
            reader.start_call(read_until_moved)
            time.sleep(0.1)
            os.rename(f"{base_path}/old/work", f"{base_path}/new/work")
            results.append(dict(reader.get_result()))
        return [{}] * ROUND_COUNT, results


run_reproducer(run_case)
