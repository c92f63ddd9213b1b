"""readdir reports the end of a directory although half of its files have not been returned.

Trigger: a consumer reads a directory with readdir and deletes each file that it has got, while a
monitor on the same mount also lists the directory. With FILE_COUNT files, the entries that remain
after the consumer's first getdents fill whole pages of the kernel's cached listing.
Expected: the consumer gets every file.
Control: no monitor lists the directory.
"""

import os

from support.runner import IS_CONTROL, run_on_mounts

# glibc reads 32 or 64 KiB, which is ".", ".." and 1,022 or 2,046 names of 8 bytes. The kernel
# caches
# the other names, "." and ".." in 32 bytes each, which is exactly 16 or 8 pages.
FILE_COUNT = 3068


def run_case(mounts):
    directory = f"{mounts[0]}/queue"
    os.mkdir(directory)
    for index in range(FILE_COUNT):
        os.mknod(f"{directory}/job-{index:04}")
    os.listdir(directory)
    returned_names = set()
    for entry in os.scandir(directory):
        returned_names.add(entry.name)
        os.unlink(entry.path)
        if not IS_CONTROL:
            os.listdir(directory)
    return f"{FILE_COUNT} files from readdir", f"{len(returned_names)} files from readdir"


run_on_mounts(run_case)
