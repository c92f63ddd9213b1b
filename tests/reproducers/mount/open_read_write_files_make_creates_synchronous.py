"""Each create waits for several WAN round trips once open O_RDWR files fill the metadata cache.

Trigger: no fault. With memory_limit=64MiB, a process creates and writes 7,000 files with O_RDWR and
keeps them open.
Expected: it finishes within 40 s.
Control: the files are opened with O_WRONLY.
"""

import os
import resource
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

FILE_COUNT = 7000


def run_case():
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_COUNT + 100, FILE_COUNT + 100))
    flags = os.O_CREAT | (os.O_WRONLY if IS_CONTROL else os.O_RDWR)
    with start_cluster(
        "--servers=1", "--edges=1", "--mounts=1", "-o", "memory_limit=64MiB"
    ) as cluster:
        descriptors = []
        deadline = time.monotonic() + 40
        while len(descriptors) < FILE_COUNT and time.monotonic() < deadline:
            descriptors.append(os.open(cluster.get_path(0, str(len(descriptors))), flags, 0o644))
            os.write(descriptors[-1], b"a" * 4096)
        for descriptor in descriptors:
            os.close(descriptor)
        return {"file_count": FILE_COUNT}, {"file_count": len(descriptors)}


run_reproducer(run_case)
