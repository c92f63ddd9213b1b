"""Times, inode numbers and readdir offsets do not change by themselves.

EPOCHFS_ENTRY_COUNT sets the size of the large directory.
"""

import os
from contextlib import contextmanager

from system_calls import read_entries

ENTRY_COUNT = int(os.environ.get("EPOCHFS_ENTRY_COUNT", 30_000))
SECOND_NS = 10**9
# In 1901, just before and at the start of 1970, in 2038 and in 2255.
TIMES_NS = [-(2**31) * SECOND_NS, -1, 0, 2**31 * SECOND_NS + 1, 9 * 10**18 + 999_999_999]


@contextmanager
def open_directory(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def read_remaining_entries(descriptor):
    entries = []
    while batch := read_entries(descriptor, 1 << 16):
        entries += batch
    return entries


def describe_identities(directory):
    statuses = {path.name: path.lstat() for path in [directory, *directory.iterdir()]}
    return {
        name: (status.st_ino, status.st_atime_ns, status.st_mtime_ns, status.st_ctime_ns)
        for name, status in statuses.items()
    }


def test_flush_recall_and_restart_keep_times_and_inode_numbers(start_cluster):
    cluster = start_cluster(rtt="0ms")
    first, second = (mount / "directory" for mount in cluster.mounts)
    first.mkdir()
    (first / "written").write_bytes(bytes(100_000))
    (first / "symlink").symlink_to("written")
    for time_ns in TIMES_NS:
        with open(first / str(time_ns), "wb", buffering=0) as file:
            file.write(b"data")
            os.utime(file.fileno(), ns=(time_ns + 1, time_ns))
    expected = describe_identities(first)
    for time_ns in TIMES_NS:
        assert expected[str(time_ns)][1:3] == (time_ns + 1, time_ns)

    cluster.flush(0)
    assert [describe_identities(path) for path in [first, second, first]] == 3 * [expected]
    cluster.down()
    cluster.up()
    assert [describe_identities(path) for path in [second, first]] == 2 * [expected]


def test_readdir_offsets_of_a_small_directory_fit_32_bit_programs(directories):
    for index in range(500):
        os.mknod(directories[0] / f"entry-{index}")
    with open_directory(directories[1]) as descriptor:
        offsets = [offset for _, offset in read_remaining_entries(descriptor)]
    assert len(offsets) == 502
    assert max(offsets) < 2**31


def test_readdir_offsets_of_a_large_directory_survive_changes_and_recalls(directories):
    first, second = directories
    names = {f"entry-{index}" for index in range(ENTRY_COUNT)}
    for name in names:
        os.mknod(first / name)

    with open_directory(second) as descriptor:
        original_entries = read_remaining_entries(descriptor)
        assert sorted(name for name, _ in original_entries) == sorted({".", "..", *names})

        # Each round removes one entry that was listed and one that was not, and adds one.
        os.lseek(descriptor, 0, os.SEEK_SET)
        entries = []
        removed_names = set()
        for index in range(20):
            entries += read_entries(descriptor)
            listed_name = next(name for name, _ in reversed(entries) if name in names)
            for name in [listed_name, original_entries[-1 - index][0]]:
                os.unlink(directories[index % 2] / name)
                removed_names.add(name)
            os.mknod(directories[index % 2] / f"new-{index}")
        entries += read_remaining_entries(descriptor)

    def select_kept(listing):
        return [entry for entry in listing if entry[0] in names and entry[0] not in removed_names]

    assert select_kept(entries) == select_kept(original_entries)
    middle_index = ENTRY_COUNT // 2
    with open_directory(first) as descriptor:
        os.lseek(descriptor, original_entries[middle_index][1], os.SEEK_SET)
        expected_entries = select_kept(original_entries[middle_index + 1 :])
        assert select_kept(read_remaining_entries(descriptor)) == expected_entries
