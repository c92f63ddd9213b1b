"""Random changes to large files, which are compressed, folded and recovered."""

import os
import random

import pytest

FILE_COUNT = 4
MAX_FILE_BYTES = 12 * 2**20


def change_file(generator, path, content):
    """Applies one random change to the file at `path` and to the bytearray `content`."""
    offset = generator.randrange(MAX_FILE_BYTES // 2)
    action = generator.choice(["write", "write", "write", "truncate", "replace"])
    if action == "replace":
        path.unlink()
        path.touch()
        content.clear()
        return
    content.extend(bytes(max(offset - len(content), 0)))
    if action == "truncate":
        os.truncate(path, offset)
        del content[offset:]
        return
    data = generator.randbytes(generator.randrange(1, MAX_FILE_BYTES // 4)).hex().encode()
    content[offset : offset + len(data)] = data
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)


@pytest.mark.parametrize("is_mount_lost", [False, True])
def test_random_changes_to_large_files_reach_another_mount(start_cluster, is_mount_lost):
    cluster = start_cluster(lease="5s")
    writer, reader = (mount / "directory" for mount in cluster.mounts)
    generator = random.Random(1)
    expected_contents = {f"file-{index}": bytearray() for index in range(FILE_COUNT)}
    writer.mkdir()
    for name in expected_contents:
        (writer / name).touch()
    for name in generator.choices(list(expected_contents), k=100):
        change_file(generator, writer / name, expected_contents[name])

    if is_mount_lost:
        cluster.kill_node("mount-0")
        cluster.delete_node_state("mount-0")

    differing_names = [
        name
        for name, content in expected_contents.items()
        if (reader / name).read_bytes() != content
    ]
    assert differing_names == []
    cluster.check_file_system(1)
