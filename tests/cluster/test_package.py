"""The Debian package, unpacked outside the checkout and used as docs/deployment.md says."""

import fcntl
import gzip
import os
import shlex
import shutil
import signal
import socket
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from harness import EPOCHFS, list_mount_points, run_epochfs, wait_until
from posix_support import add_mount, make_mount_command

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="mount(8) needs root")


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    subprocess.run(["cpack", "-B", directory], cwd=EPOCHFS.parent, check=True)
    (path,) = directory.glob("epochfs_*_*.deb")
    return path


@pytest.fixture(scope="module")
def prefix(package):
    subprocess.run(["dpkg-deb", "--extract", package, package.parent / "root"], check=True)
    return package.parent / "root" / "usr"


def write_cluster_file(path, server_addresses, edge_addresses):
    path.write_text(
        f'name = "test"\nservers = {server_addresses}\n'
        f'[[site]]\nname = "berlin"\nedges = {edge_addresses}\n'
    )


def allocate_addresses(count):
    """Uses another host than 127.0.0.1, whose ports outgoing connections take."""
    with ExitStack() as stack:
        sockets = [
            stack.enter_context(socket.create_server(("127.0.7.4", 0))) for _ in range(count)
        ]
        return ["%s:%d" % listener.getsockname() for listener in sockets]


def get_unit_command(prefix, role, bundle):
    """Returns the ExecStart line of the unit, with its system paths replaced."""
    unit = (prefix / "lib/systemd/system" / f"epochfs-{role}.service").read_text()
    command = unit.replace("\\\n", "").split("ExecStart=")[1].splitlines()[0]
    for old, new in {
        "/usr": prefix,
        f"/etc/epochfs/{role}": bundle,
        "%d": bundle,
        f"/var/lib/epochfs/{role}": bundle / "data",
        "$OPTIONS": (bundle / "options").read_text().split('"')[1],
    }.items():
        command = command.replace(old, str(new))
    return shlex.split(command)


def list_daemons(argument_prefix):
    """Returns the processes that have an argument which starts with `argument_prefix`."""
    matches = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if b"\0" + bytes(argument_prefix) in path.read_bytes():
                matches.append(path.parent)
    return matches


def test_package_depends_on_its_libraries_and_programs(package):
    field = subprocess.check_output(["dpkg-deb", "--field", package, "Depends"], text=True)

    names = {dependency.split()[0] for dependency in field.split(",")}
    assert names >= {"fuse3", "libfuse3-3", "librocksdb7.8", "libssl3", "libjemalloc2"}
    assert [name for name in names if name.endswith("-dev")] == []


def test_manual_describes_nested_subcommands(prefix):
    manual = gzip.decompress((prefix / "share/man/man1/epochfs.1.gz").read_bytes()).decode()

    assert ".SS epochfs cluster up\n" in manual
    assert "memory_limit=SIZE" in manual


@pytest.mark.parametrize(
    "words, expected_completions",
    [
        (["cl"], ["cluster"]),
        (["cluster", "p"], ["partition"]),
        (["cluster", "up", "d", "--rt"], ["--rtt"]),
    ],
)
def test_completion_offers_subcommands_and_options(prefix, words, expected_completions):
    script = """source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1))
                _epochfs_complete_word; echo "${COMPREPLY[@]}" """
    completion = prefix / "share/bash-completion/completions/epochfs"

    output = subprocess.check_output(
        ["bash", "-c", script, completion, prefix / "bin/epochfs", *words], text=True
    )

    assert output.split() == expected_completions


def test_init_adds_a_site_and_keeps_the_credentials(tmp_path):
    config, setup = tmp_path / "cluster.toml", tmp_path / "setup"
    write_cluster_file(config, ["server0.example:7400"], [])
    run_epochfs("init", config, setup)
    credential = (setup / "server-0/credential.pem").read_bytes()

    write_cluster_file(config, ["server0.example:7400"], ["192.0.2.1:7401"])
    run_epochfs("init", config, setup)

    assert (setup / "server-0/credential.pem").read_bytes() == credential
    assert (setup / "server-0/cluster.toml").read_text() == config.read_text()
    assert 'OPTIONS="--id 0 --listen 0.0.0.0:7400"' in (setup / "server-0/options").read_text()
    assert 'OPTIONS="--site berlin --id 0"' in (setup / "edge-berlin-0/options").read_text()


def test_init_never_creates_a_second_authority(tmp_path):
    config, setup = tmp_path / "cluster.toml", tmp_path / "setup"
    write_cluster_file(config, ["192.0.2.1:7400"], [])
    run_epochfs("init", config, setup)
    (setup / "authority").rename(tmp_path / "authority")
    write_cluster_file(config, ["192.0.2.1:7400"], ["192.0.2.1:7401"])

    result = run_epochfs("init", config, setup, check=False)

    assert result.returncode == 1
    assert "authority" in result.stderr
    assert not (setup / "authority").exists()


@needs_root
def test_deployed_cluster_mounts_through_a_server_without_shard_0(prefix, tmp_path):
    config, setup, mount_point = tmp_path / "cluster.toml", tmp_path / "setup", tmp_path / "mnt"
    addresses = allocate_addresses(7)
    write_cluster_file(config, addresses[:6], addresses[6:])
    subprocess.run([prefix / "bin/epochfs", "init", config, setup], check=True)
    mount_point.mkdir()

    def run_mount_helper(state_name):
        options = f"rw,_netdev,site=berlin,close=async,credential={setup}/admin.pem"
        options += f",state_directory={tmp_path / state_name}"
        subprocess.run(
            [prefix / "sbin/mount.epochfs", addresses[5], mount_point, "-o", options], check=True
        )

    def run_umount_helper():
        subprocess.run([prefix / "sbin/umount.fuse.epochfs", mount_point], check=True)

    with ExitStack() as stack:
        for bundle in setup.glob("*-[0-9]"):
            command = get_unit_command(prefix, bundle.name.split("-")[0], bundle)
            stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)
        stack.callback(wait_until, lambda: not list_daemons(tmp_path / "state"))

        run_mount_helper("state-1")
        with ExitStack() as mount:
            mount.callback(run_umount_helper)
            (mount_point / "file").write_text("content")
            run_mount_helper("state-1")  # As a second `mount -a` does.
            assert list_mount_points(tmp_path) == [mount_point]
            # systemd orders the unmount before the end of the network by this option.
            options = subprocess.check_output(["findmnt", "--mtab", "-no", "OPTIONS", mount_point])
            assert b"_netdev" in options
        assert list_mount_points(tmp_path) == []
        assert list_daemons(tmp_path / "state") == []

        run_mount_helper("state-2")
        stack.callback(run_umount_helper)
        assert (mount_point / "file").read_text() == "content"


def test_add_edge_accepts_names_beyond_the_limit_of_a_certificate(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, edges=0, mounts=0, rtt="0ms")
    shutil.copytree(cluster.directory / "authority", tmp_path / "authority")
    addresses = allocate_addresses(2)

    cluster.run_admin("add-edge", "--site", "s" * 60, *addresses, "--setup", tmp_path)

    assert len(list(tmp_path.glob("edge-*/credential.pem"))) == len(addresses)


def test_nodes_ignore_sighup(start_cluster):
    cluster = start_cluster(servers=1, edges=1, mounts=0, rtt="0ms")
    for name in ("server-0", "edge-0"):
        cluster.signal_node(name, signal.SIGHUP)
        cluster.kill_node(name, signal.SIGTERM)
        assert "stopping on signal=15" in (cluster.directory / f"log/{name}.log").read_text()


@needs_root
def test_shutdown_unit_flushes_and_ends_a_busy_mount(prefix, shared_cluster, tmp_path):
    unit = (
        prefix / "lib/systemd/system/multi-user.target.wants/epochfs-mounts.service"
    ).read_text()
    program = unit.split("ExecStop=/usr/")[1].split()[0]
    mount = tmp_path / "with space"
    mount.mkdir()
    subprocess.run([*make_mount_command(shared_cluster, mount), "-o", "fold_time=1h"], check=True)
    with ExitStack() as stack:
        stack.callback(subprocess.run, ["umount", "-icql", mount])
        (mount / "directory").mkdir()
        descriptor = os.open(mount, os.O_PATH)

        subprocess.run([prefix / program, tmp_path], check=True)

        os.close(descriptor)
        assert list_daemons(tmp_path) == []
    assert (shared_cluster.mounts[0] / "directory").is_dir()


@needs_root
def test_a_forced_unmount_leaves_no_pages_to_open_files(prefix, shared_cluster, tmp_path):
    mount = tmp_path / "mount"
    mount.mkdir()
    (shared_cluster.mounts[0] / "forced").write_text("old")
    subprocess.run(make_mount_command(shared_cluster, mount), check=True)
    with ExitStack() as stack:
        stack.callback(subprocess.run, ["umount", "-icql", mount])
        source = os.open(mount / "forced", os.O_RDONLY)
        stack.callback(os.closerange, source, source + 1)  # Ignores the error of the close.
        target = stack.enter_context(open("/dev/null", "wb")).fileno()
        assert os.sendfile(target, source, 0, 3) == 3

        subprocess.run([prefix / "sbin/umount.fuse.epochfs", mount, "-f"])

        with pytest.raises(OSError):
            os.sendfile(target, source, 0, 3)


def test_package_includes_the_known_issues_and_the_changelog(prefix):
    expected_names = {"README.md", "known-issues.md", "CHANGELOG.md"}
    assert expected_names <= set(os.listdir(prefix / "share/doc/epochfs"))


@needs_root
@pytest.mark.parametrize("options", ["rw", "sync=relay", "sync=ignore"])
def test_df_and_updatedb_omit_a_mount(prefix, shared_cluster, tmp_path, options):
    drop_in = prefix / "lib/systemd/system/plocate-updatedb.service.d/epochfs.conf"
    pruned_types = shlex.split(drop_in.read_text().split("--add-prunefs")[1])[0].split()

    with add_mount(shared_cluster, tmp_path, options) as mount:
        row = subprocess.check_output(["df", "--output=source,fstype", mount], text=True)
        local_listing = subprocess.run(["df", "--local", mount], capture_output=True).stdout

    source, mount_type = row.split()[-2:]
    assert source == f"epochfs:{shared_cluster.get_address('server-0')}"
    assert local_listing == b""
    assert mount_type in pruned_types


@needs_root
def test_the_sleep_hook_ends_the_session_unless_it_holds_a_lock(prefix, start_cluster):
    cluster = start_cluster(servers=3, lease="10min")
    writer, laptop = cluster.mounts
    (writer / "file").write_text("old")

    def run_hook(phase):
        command = [prefix / "lib/systemd/system-sleep/epochfs", phase, "suspend", laptop]
        return subprocess.run(command, check=True, capture_output=True, text=True).stderr

    with open(laptop / "file") as locked_file:
        fcntl.flock(locked_file, fcntl.LOCK_SH)
        assert "holds a file lock" in run_epochfs("suspend", laptop, check=False).stderr
        fcntl.flock(locked_file, fcntl.LOCK_UN)
    session_id = cluster.get_status(1)["session"]["session_id"]
    assert run_hook("pre-down") == ""
    assert cluster.get_status(1)["session"]["session_id"] == session_id
    (laptop / "directory").mkdir()
    assert run_hook("pre") == ""
    cluster.partition("mount-1")
    (writer / "file").write_text("new")
    assert (writer / "directory").is_dir()
    cluster.heal()
    assert run_hook("post") == ""
    assert (laptop / "file").read_text() == "new"
