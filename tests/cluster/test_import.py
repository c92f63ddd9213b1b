"""`epochfs import`, compared with its source through a mount."""

import os
import signal
import stat
import subprocess
from uuid import uuid4

import pytest
from harness import EPOCHFS, run_epochfs, wait_until
from posix_support import FILE_CAPABILITY, USER_ID, needs_root, run_as_user
from sample_trees import MIB, create_files, create_sample_tree, describe_tree


class PermissionsWithheld(Exception):
    """The copy lacks permissions that its source has always granted."""


def get_import_arguments(cluster, source, destination, credential=None):
    credential = credential or cluster.directory / "credentials/admin.pem"
    config = cluster.directory / "cluster.toml"
    return ["import", source, destination, "--config", config, "--credential", credential]


def import_tree(cluster, source, destination, check=True):
    return run_epochfs(*get_import_arguments(cluster, source, destination), check=check)


@pytest.fixture
def source(tmp_path):
    (tmp_path / "source").mkdir()
    return tmp_path / "source"


@pytest.fixture
def destination(shared_cluster):
    """A new path on mount 0. Its name is also its path in the file system."""
    return shared_cluster.mounts[0] / uuid4().hex


@needs_root
def test_import_keeps_every_type_and_attribute(shared_cluster, source, destination):
    create_sample_tree(source)

    import_tree(shared_cluster, source, destination.name)

    assert (destination / "fifo").stat().st_atime_ns == 1_000_000_001
    assert describe_tree(destination) == describe_tree(source)
    shared_cluster.check_file_system(0)


def test_import_keeps_holes(shared_cluster, source, destination):
    with open(source / "sparse", "wb") as file:
        os.pwrite(file.fileno(), b"middle", 20 * MIB + 3)
        file.truncate(40 * MIB)

    import_tree(shared_cluster, source, destination.name)

    assert (destination / "sparse").stat().st_blocks * 512 <= 64 * 1024
    assert describe_tree(destination) == describe_tree(source)


def test_import_spreads_directories_over_the_shards(shared_cluster, source, destination):
    create_files(source, directory_count=100, file_count=20)

    import_tree(shared_cluster, source, destination.name)

    assert len({path.stat().st_ino >> 48 for path in destination.iterdir()}) > 1
    assert describe_tree(destination) == describe_tree(source)


@pytest.mark.parametrize("existing_count", [0, 10])
def test_one_session_creates_many_small_directories(
    shared_cluster, source, destination, tmp_path, existing_count
):
    if existing_count:
        (tmp_path / "part").mkdir()
        create_files(tmp_path / "part", directory_count=existing_count, file_count=1)
        import_tree(shared_cluster, tmp_path / "part", destination.name)
    create_files(source, directory_count=400, file_count=1)

    import_tree(shared_cluster, source, destination.name)

    new_paths = [destination / f"d{index}" for index in range(existing_count, 400)]
    assert len({path.stat().st_ino >> 48 for path in new_paths}) == 1
    assert describe_tree(destination) == describe_tree(source)


def test_repeated_import_replaces_only_what_differs(shared_cluster, source, destination):
    create_files(source, directory_count=3, file_count=4)
    import_tree(shared_cluster, source, destination.name)
    unchanged_inode = (destination / "d0/f1").stat().st_ino
    (source / "d0/f2").write_text("changed")
    (source / "d0/f3").chmod(0o600)
    (source / "d1/f0").unlink()  # Its other name stays.
    (source / "d1/f0").mkdir()
    (source / "d2").chmod(0o700)
    (destination / "d2/extra").write_text("only in the destination")

    result = import_tree(shared_cluster, source, destination.name)

    assert "0 failed" in result.stdout
    assert (destination / "d0/f1").stat().st_ino == unchanged_inode
    actual = describe_tree(destination)
    assert actual.pop("d2/extra")
    assert actual == describe_tree(source)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT])
def test_interrupted_import_resumes(start_cluster, source, signal_number):
    cluster = start_cluster(servers=1, edges=0, rtt="0ms", lease="3s")
    create_files(source, directory_count=20, file_count=20)
    (source / "d7/large").write_bytes(os.urandom(MIB) * 40)
    (source / "d7/large").chmod(0o600)
    copy = cluster.mounts[0] / "copy"
    arguments = get_import_arguments(cluster, source, "copy")

    with subprocess.Popen([EPOCHFS, *arguments], stderr=subprocess.PIPE) as process:
        wait_until(lambda: process.poll() is not None or (cluster.mounts[1] / "copy/d7").exists())
        process.send_signal(signal_number)
    import_tree(cluster, source, "copy")

    assert describe_tree(copy) == describe_tree(source)
    cluster.check_file_system(0)


@pytest.mark.parametrize("other_destination", ["copy", "copy/child", "."])
def test_an_import_waits_for_one_with_an_overlapping_destination(
    start_cluster, source, tmp_path, other_destination
):
    cluster = start_cluster(servers=1, edges=0, mounts=1, rtt="0ms", lease="120s")
    (source / "copy/child").mkdir(parents=True)
    (source / "copy/child/file").write_text("content")
    import_tree(cluster, source / "copy", "copy")
    (cluster.mounts[0] / "copy/child/file").write_text("changed")

    # Whichever import starts first waits for the lease of the stopped mount.
    cluster.signal_node("mount-0", signal.SIGSTOP)
    with open(tmp_path / "log", "a") as log:
        processes = [
            subprocess.Popen(
                [EPOCHFS, *get_import_arguments(cluster, source / path, path)], stderr=log
            )
            for path in ("copy", other_destination)
        ]
    try:
        wait_until(lambda: "waiting for another import" in (tmp_path / "log").read_text())
    finally:
        cluster.signal_node("mount-0", signal.SIGCONT)

    assert [process.wait() for process in processes] == [0, 0]
    assert (cluster.mounts[0] / "copy/child/file").read_text() == "content"


def test_unreadable_paths_are_named_and_the_rest_is_imported(shared_cluster, source, destination):
    (source / "closed").mkdir(0o000)
    (source / "secret\n").touch(0o000)
    (source / "readable").write_text("content")
    # Without these capabilities, root is subject to the mode bits of its own files.
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.geteuid() == 0)
    arguments = get_import_arguments(shared_cluster, source, destination.name)

    result = subprocess.run([*prefix, EPOCHFS, *arguments], capture_output=True, text=True)

    assert result.returncode == 1
    assert sorted(result.stderr.splitlines()) == [
        "epochfs: 2 paths were skipped; correct them and repeat the command",
        f'epochfs: skipping "{source}/closed": cannot open it: Permission denied',
        f'epochfs: skipping "{source}/secret\\n": cannot open it: Permission denied',
    ]
    assert [path.name for path in destination.iterdir()] == ["readable"]


def test_file_never_replaces_a_directory_with_entries(shared_cluster, source, destination):
    (destination / "name").mkdir(parents=True)
    (destination / "name/kept").write_text("content")
    (source / "name").touch()

    result = import_tree(shared_cluster, source, destination.name, check=False)

    assert "its destination is a directory with entries" in result.stderr
    assert (destination / "name/kept").read_text() == "content"


def test_import_ends_if_it_cannot_report_a_failure(shared_cluster, source, destination):
    (destination / "name/entry").mkdir(parents=True)
    (source / "name").touch()
    arguments = get_import_arguments(shared_cluster, source, destination.name)

    with open("/dev/full", "wb") as full_device:
        result = subprocess.run([EPOCHFS, *arguments], stderr=full_device, timeout=30, check=False)

    assert result.returncode != 0


def test_destination_is_not_imported_into_itself(shared_cluster, destination):
    destination.mkdir()
    (destination / "file").touch()

    result = import_tree(shared_cluster, destination, f"{destination.name}/copy", check=False)

    assert "it is a mount of the destination" in result.stderr
    assert [path.name for path in (destination / "copy").iterdir()] == ["file"]


def test_destination_with_a_mount_point_is_explained(shared_cluster, source, destination):
    result = import_tree(shared_cluster, source, destination, check=False)

    assert result.returncode == 1
    assert f'the file system has no directory "/{destination.parts[1]}"' in result.stderr


def test_full_file_system_ends_the_import_and_leaves_no_privilege(start_cluster, source):
    cluster = start_cluster(servers=1, edges=0, mounts=1, rtt="0ms", capacity="8MiB")
    (source / "large").write_bytes(os.urandom(12 * MIB))
    (source / "large").chmod(0o4710)

    result = import_tree(cluster, source, "copy", check=False)

    assert result.returncode == 1
    assert f'cannot write the copy of "{source}/large"' in result.stderr
    assert stat.S_IMODE((cluster.mounts[0] / "copy/large").stat().st_mode) == 0o710
    cluster.check_file_system(0)


@needs_root
def test_unfinished_import_grants_no_access_early(start_cluster, source):
    cluster = start_cluster(servers=1, edges=0, mounts=1, rtt="0ms", capacity="8MiB")
    (source / "key").write_text("secret")
    source.chmod(0o700)
    import_tree(cluster, source, "copy")
    program = source / "program"
    program.write_bytes(os.urandom(12 * MIB))
    for path in (source, program):
        os.chown(path, USER_ID, 0)
    program.chmod(0o2777)

    assert import_tree(cluster, source, "copy", check=False).returncode == 1

    assert "denied" in run_as_user(cluster.mounts[0], "chmod 700 copy; cat copy/key").stderr
    status = (cluster.mounts[0] / "copy/program").stat()
    assert (status.st_uid, stat.S_IMODE(status.st_mode)) == (0, 0o755)


@needs_root
def test_privileged_file_gets_its_owner_and_acl(shared_cluster, source, destination):
    program = source / "program"
    program.write_text("code")
    os.chown(program, USER_ID, USER_ID)
    program.chmod(0o6755)
    subprocess.run(["setfacl", "-m", "u:1234:rwx", program], check=True)
    os.setxattr(program, "security.capability", FILE_CAPABILITY)

    import_tree(shared_cluster, source, destination.name)

    assert describe_tree(destination) == describe_tree(source)
    assert import_tree(shared_cluster, source, destination.name).stdout.startswith("0 copied")


def test_directory_is_not_opened_above_a_name_that_the_source_lacks(
    shared_cluster, source, destination
):
    (source / "keys").mkdir()
    (source / "keys/key").write_text("secret")
    source.chmod(0o700)
    import_tree(shared_cluster, source, destination.name)
    (source / "keys/key").unlink()
    source.chmod(0o755)

    result = import_tree(shared_cluster, source, destination.name, check=False)

    assert stat.S_IMODE(destination.stat().st_mode) == 0o700
    assert f'the copy of "{source}/keys"' in result.stderr
    (destination / "keys/key").unlink()
    import_tree(shared_cluster, source, destination.name)
    assert describe_tree(destination) == describe_tree(source)


@pytest.mark.parametrize(
    "old_groups, new_groups",
    [(["a", "b"], ["ab"]), (["a"], ["ab"]), (["b"], ["ab"]), (["ab", "cd"], ["ac", "bd"])],
)
def test_repeated_import_follows_regrouped_hard_links(
    shared_cluster, source, destination, old_groups, new_groups
):
    for groups in (old_groups, new_groups):
        for path in list(source.iterdir()):
            path.unlink()
        for names in groups:
            (source / names[0]).write_text(names.ljust(2))
            os.utime(source / names[0], (1, 1))
            for name in names[1:]:
                os.link(source / names[0], source / name)
        import_tree(shared_cluster, source, destination.name)

    assert describe_tree(destination) == describe_tree(source)
    assert import_tree(shared_cluster, source, destination.name).stdout.startswith("0 copied")


def list_permissions(path):
    """Returns each (user id, group ids, permission) that the kernel grants on a directory."""
    permissions = set()
    command = "for bit in r w x; do /usr/bin/test -$bit /proc/self/cwd && echo $bit; done"
    for user_id in (1, 2, 3):
        for group_ids in ("9", "10", "11", "10,11"):
            options = [f"--reuid={user_id}", "--regid=9", f"--groups={group_ids}"]
            result = subprocess.run(
                ["setpriv", *options, "sh", "-c", command], cwd=path, capture_output=True, text=True
            )
            permissions |= {(user_id, group_ids, bit) for bit in result.stdout.split()}
    return permissions


@needs_root
@pytest.mark.parametrize(
    "old_access, new_access",
    [
        ((1, 10, "g::rx,u:2:rx,o::-"), (1, 10, "g::rx,o::-")),
        ((1, 10, "g::rx,o::-"), (1, 10, "g::rx,u:2:rx,o::-")),
        ((1, 10, "g::rx,u:2:-,o::rx"), (1, 10, "g::rx,o::rx")),
        ((1, 10, "g::-,u:2:-,m::rx,o::rx"), (1, 10, "g::rx,o::rx")),
        ((1, 10, "g::rwx,o::-"), (1, 10, "g::rwx,g:11:rx,o::-")),
        ((1, 10, "g::rx,o::-"), (1, 11, "g::rx,g:10:rx,o::-")),
        ((1, 10, "g::rx,o::-"), (2, 10, "g::rx,o::-")),
        pytest.param(
            (1, 10, "g::rx,o::-"),
            (1, 10, "g::rx,u:2:x,o::-"),
            marks=pytest.mark.xfail(raises=PermissionsWithheld, strict=True, reason="bug 340"),
        ),
    ],
)
def test_restricted_directory_withholds_only_new_permissions(
    shared_cluster, source, destination, old_access, new_access
):
    (source / "key").touch()
    source_permissions = []
    for user_id, group_id, acl in (old_access, new_access):
        os.chown(source, user_id, group_id)
        subprocess.run(["setfacl", "--set", f"u::rwx,{acl}", source], check=True)
        source_permissions.append(list_permissions(source))
        import_tree(shared_cluster, source, destination.name, check=False)
        (source / "key").unlink(missing_ok=True)

    expected = source_permissions[0] & source_permissions[1]
    actual = list_permissions(destination)
    assert actual and actual <= expected
    if actual != expected:
        raise PermissionsWithheld(expected - actual)
