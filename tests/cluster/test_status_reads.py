"""One mount reads the status of objects that another mount is changing."""

import mmap
import os


def get_request_count(cluster, mount_index):
    return cluster.get_status(mount_index)["leases"]["request_count"]


def test_a_stat_is_exact_and_leaves_the_writer_its_leases(shared_cluster, directories):
    writer, reader = directories
    with open(writer / "log", "wb", buffering=0) as log:
        assert (reader / "log").stat().st_size == 0
        log.write(b"x")
        request_count = get_request_count(shared_cluster, 0)

        for size_bytes in range(2, 22):
            log.write(b"x")
            status = (reader / "log").stat()
            assert status.st_size == size_bytes
            assert status.st_mtime_ns == os.fstat(log.fileno()).st_mtime_ns

        assert get_request_count(shared_cluster, 0) - request_count < 5
        log.write(b"y")
        assert (reader / "log").read_bytes() == b"x" * 21 + b"y"


def test_a_stat_sees_a_store_to_a_mapping(directories):
    writer, reader = directories
    (writer / "file").write_bytes(bytes(4096))
    with open(writer / "file", "r+b") as file, mmap.mmap(file.fileno(), 4096) as mapping:
        for value in range(1, 5):
            time_ns = (reader / "file").stat().st_mtime_ns
            mapping[0] = value
            assert (reader / "file").stat().st_mtime_ns > time_ns
        assert (reader / "file").read_bytes()[0] == 4


def test_a_listing_is_exact_and_leaves_the_writer_its_directory(shared_cluster, directories):
    writer, reader = directories
    assert not os.listdir(reader)
    request_counts = [get_request_count(shared_cluster, index) for index in range(2)]
    expected_sizes = {}
    for index in range(1000):
        expected_sizes[str(index)] = (writer / str(index)).write_bytes(bytes(index))
        if index % 250 == 249:
            # With a constant modification time, the kernel would keep using a cached listing.
            os.utime(writer, ns=(1, 1))
            sizes = {path.name: path.stat().st_size for path in reader.iterdir()}
            assert sizes == expected_sizes

    assert get_request_count(shared_cluster, 0) - request_counts[0] < 20
    assert get_request_count(shared_cluster, 1) - request_counts[1] < 100
