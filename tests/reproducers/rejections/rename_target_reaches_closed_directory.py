"""An unprivileged open of a rename's target reaches a file beneath another user's directory of mode
0700.

Trigger: no fault. Root on mount 1 exchanges `inbox/latest` with a new file `private/N`, and then
appends a secret to `private/N`. An unprivileged consumer on mount 0 renames `inbox/latest` to
`claimed/M`, with a new M each time. Other unprivileged processes on mount 0 open and read
`claimed/M`, and never open any other name.
Expected: they read no secret, because no file with a secret ever has a name in `claimed`.
With --control, root's process runs on mount 0 too.
"""
import collections
import contextlib
import ctypes
import errno
import itertools
import mmap
import os
import random
import struct
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, Outcome, run_reproducer

RUN_SECONDS, READER_COUNT, OPEN_FILE_COUNT, USER_ID = 45, 4, 8, 61001
AT_FDCWD, RENAME_EXCHANGE = -100, 2
LIBC = ctypes.CDLL(None, use_errno=True)


def drop_privileges():
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)


def produce_files(directory, deadline):
    public_path = f"{directory}/inbox/latest".encode()
    for file_index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        private_path = f"{directory}/private/{file_index}".encode()
        with open(private_path, "w") as output_file:
            output_file.write("public ")
        if LIBC.renameat2(AT_FDCWD, private_path, AT_FDCWD, public_path, RENAME_EXCHANGE) == 0:
            with open(private_path, "a") as output_file:
                output_file.write(f"secret-{file_index}")
        elif ctypes.get_errno() == errno.ENOENT:
            os.rename(private_path, public_path)
        else:
            raise OSError(ctypes.get_errno(), f"renameat2 failed for private_path={private_path}")


def claim_files(directory, shared_index, deadline):
    drop_privileges()
    claim_index = 0
    while time.monotonic() < deadline:
        try:
            os.rename(f"{directory}/inbox/latest", f"{directory}/claimed/{claim_index}")
        except FileNotFoundError:
            time.sleep(random.uniform(0, 0.002))
            continue
        time.sleep(0.002)
        claim_index += 1
        memoryview(shared_index).cast("q")[0] = claim_index


def read_claimed_files(directory, shared_index, deadline, log_descriptor):
    drop_privileges()
    open_files = collections.deque()
    while time.monotonic() < deadline:
        time.sleep(random.uniform(0, 0.002))
        name = f"claimed/{struct.unpack('q', shared_index)[0]}"
        with contextlib.suppress(FileNotFoundError):
            open_files.append((name, open(f"{directory}/{name}")))
        if len(open_files) > OPEN_FILE_COUNT:
            name, input_file = open_files.popleft()
            with input_file:
                if "secret" in (content := input_file.read()):
                    os.write(
                        log_descriptor, f"user_id={USER_ID} read {content!r} from {name}\n".encode()
                    )


def run_case():
    os.umask(0o022)
    with start_cluster(
        "--servers=1", "--mounts=2", "--rtt=2ms", "-o", "busy_poll=0,allow_other"
    ) as cluster:
        for name, mode in (("private", 0o700), ("inbox", 0o777), ("claimed", 0o777)):
            os.mkdir(cluster.get_path(0, name))
            os.chmod(cluster.get_path(0, name), mode)
        shared_index, deadline = mmap.mmap(-1, 8), time.monotonic() + RUN_SECONDS
        log_path = str(cluster.work_directory) + "/secret_reads"
        log_descriptor = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        cluster.start_caller(produce_files, cluster.get_path(0 if IS_CONTROL else 1), deadline)
        cluster.start_caller(claim_files, cluster.get_path(0), shared_index, deadline)
        for _ in range(READER_COUNT):
            cluster.start_caller(
                read_claimed_files, cluster.get_path(0), shared_index, deadline, log_descriptor
            )
        for process_id in list(cluster.caller_ids):
            if cluster.wait_for_caller(process_id, RUN_SECONDS + 20) != 0:
                raise RuntimeError(f"the caller with process_id={process_id} failed or timed out")
        with open(log_path) as log_file:
            secret_reads = log_file.read().splitlines()
        print(*secret_reads[:5], sep="\n")
    claim_count = struct.unpack("q", shared_index)[0]
    return Outcome(
        not secret_reads,
        f"expected no secret in {claim_count} claimed files; got {len(secret_reads)} reads of "
        "secrets",
    )


run_reproducer(run_case)
