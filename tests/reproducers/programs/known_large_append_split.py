"""Another mount's append lands inside one `write` of more than 16 MiB.

Trigger: one mount appends 48 MiB per call while another mount appends short lines.
Expected: the bytes of each call are contiguous, as on ext4.
Control: each call appends 12 MiB.
"""

import os
import re
import threading
import time

from support.files import MIB, read_file, write_file
from support.runner import IS_CONTROL, run_on_mounts

ROUND_COUNT = 4


def append_lines(path, is_finished):
    with open(path, "ab", buffering=0) as file:
        while not is_finished.wait(0.002):
            file.write(b"line\n")


def run_case(mounts):
    record = b"R" * ((12 if IS_CONTROL else 48) * MIB)
    part_counts = []
    for index in range(ROUND_COUNT):
        name = f"log-{index}"
        write_file(f"{mounts[0]}/{name}", b"")
        is_finished = threading.Event()
        appender = threading.Thread(target=append_lines, args=(f"{mounts[1]}/{name}", is_finished))
        with open(f"{mounts[0]}/{name}", "ab", buffering=0) as file:
            appender.start()
            time.sleep(0.5)
            if (written_bytes := file.write(record)) != len(record):
                raise RuntimeError(f"written_bytes={written_bytes} is less than {len(record)}")
        is_finished.set()
        appender.join()
        part_counts.append(len(re.findall(b"R+", read_file(f"{mounts[0]}/{name}"))))
        os.unlink(f"{mounts[0]}/{name}")
    return {"part_counts": [1] * ROUND_COUNT}, {"part_counts": part_counts}


run_on_mounts(run_case)
