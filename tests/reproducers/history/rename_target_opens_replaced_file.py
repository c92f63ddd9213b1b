"""After a rename whose source another mount has replaced, the target name opens the replaced,
unlinked file.

Trigger: no fault. A producer on mount 1 repeatedly replaces `inbox/latest` by rename. A consumer on
mount 0 claims it by renaming it to `claimed/N`, with a new N each time. Other processes on mount 0
poll `claimed/N`: they open it without O_CREAT, append a record, and call fsync and close.
Expected: one rename creates `claimed/N` and nothing removes it, so it holds every record that was
saved under that name.
Control: the producer runs on mount 0 too.
"""
import mmap
import os
import random
import struct
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, Outcome, run_reproducer

RUN_SECONDS, MAX_CLAIM_COUNT, APPENDER_COUNT = 45, 1500, 3


def produce_files(directory):
    for file_index in range(1 << 60):
        with open(f"{directory}/staging/{file_index}", "w") as output_file:
            output_file.write(f"version-{file_index}\n")
        os.rename(f"{directory}/staging/{file_index}", f"{directory}/inbox/latest")
        time.sleep(0.001)


def claim_files(directory, shared_index, deadline):
    claim_index = 0
    while time.monotonic() < deadline and claim_index < MAX_CLAIM_COUNT:
        try:
            os.rename(f"{directory}/inbox/latest", f"{directory}/claimed/{claim_index}")
        except FileNotFoundError:
            time.sleep(random.uniform(0, 0.002))
            continue
        time.sleep(0.002)
        claim_index += 1
        memoryview(shared_index).cast("q")[0] = claim_index


def append_records(directory, shared_index, log_descriptor):
    for record_index in range(1 << 60):
        time.sleep(random.uniform(0, 0.002))
        claim_index, record = (
            struct.unpack("q", shared_index)[0],
            f"record-{os.getpid()}-{record_index}",
        )
        try:
            descriptor = os.open(f"{directory}/claimed/{claim_index}", os.O_WRONLY | os.O_APPEND)
        except FileNotFoundError:
            continue
        os.write(descriptor, f"{record}\n".encode())
        os.fsync(descriptor)
        status = os.fstat(descriptor)
        os.close(descriptor)
        os.write(
            log_descriptor, f"{claim_index} {record} {status.st_ino} {status.st_nlink}\n".encode()
        )


def run_case():
    with start_cluster("--servers=1", "--mounts=2", "--rtt=2ms") as cluster:
        for name in ("staging", "inbox", "claimed"):
            os.mkdir(cluster.get_path(0, name))
        shared_index, log_path = mmap.mmap(-1, 8), str(cluster.work_directory) + "/saved_records"
        log_descriptor = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        cluster.start_caller(produce_files, cluster.get_path(0 if IS_CONTROL else 1))
        for _ in range(APPENDER_COUNT):
            cluster.start_caller(append_records, cluster.get_path(0), shared_index, log_descriptor)
        consumer_id = cluster.start_caller(
            claim_files, cluster.get_path(0), shared_index, time.monotonic() + RUN_SECONDS
        )
        if cluster.wait_for_caller(consumer_id, RUN_SECONDS + 20) != 0:
            raise RuntimeError("the consumer failed or timed out")
        with open(log_path) as log_file:
            saved_records, lost_count = [line.split() for line in log_file], 0
        for claim_index, record, inode, link_count in saved_records:
            with open(cluster.get_path(1, f"claimed/{claim_index}")) as claimed_file:
                if record not in claimed_file.read().split():
                    lost_count += 1
                    print(
                        f"claimed/{claim_index} is inode {os.fstat(claimed_file.fileno()).st_ino} "
                        f"and lacks {record}, "
                        f"whose open returned inode {inode} with st_nlink={link_count}"
                    )
    return Outcome(
        not (lost_count > 0),
        f"expected all {len(saved_records)} saved records in their files; got {lost_count} missing",
    )


run_reproducer(run_case)
