"""An administrator frees what a cut office was changing, and retrieves what it had saved."""

import errno
import json
import random
import stat
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from harness import run_epochfs, wait_until


def run_admin(cluster, action, *arguments, check=True):
    return run_epochfs(
        "admin",
        action,
        *("--config", cluster.directory / "cluster.toml"),
        *("--credential", cluster.directory / "credentials" / "admin.pem"),
        *arguments,
        check=check,
    )


def test_active_session_is_not_evicted(start_cluster):
    cluster = start_cluster(servers=1, mounts=1)
    session_id = cluster.get_status(0)["session"]["session_id"]

    result = run_admin(cluster, "evict", "--session", session_id, check=False)

    assert result.returncode == 1
    assert "may still hold a valid lease" in result.stderr
    assert run_admin(cluster, "evict", "--site", "site-0", check=False).returncode == 1
    assert cluster.get_status(0)["session"]["session_id"] == session_id


def test_evicted_epochs_are_exported_and_reported_as_lost(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, sites=2, lease="4s", mount_options="fold_time=1h")
    writer, reader = (mount / "project" / "build" for mount in cluster.mounts)
    generator = random.Random(1)
    old_content, new_content = generator.randbytes(200_000), generator.randbytes(300_000)
    writer.mkdir(parents=True)
    for name in ("appended", "conflicting", "deleted"):
        (writer / name).write_bytes(old_content)
    cluster.flush(0)
    wait_until(lambda: cluster.get_status(0)["edges"]["is_attached"])
    session_id = cluster.get_status(0)["session"]["session_id"]

    cluster.partition("site-0")
    (writer / "directory").mkdir()
    (writer / "link").symlink_to("/etc")
    (writer / "deleted").unlink()
    for name in ("appended", "conflicting"):
        with (writer / name).open("ab") as file:
            file.write(b"suffix")
    (writer / "directory" / "created").write_bytes(new_content)

    with ThreadPoolExecutor() as executor, ExitStack() as stack:
        stack.callback(cluster.heal)  # After a failure too, so that the listing ends.
        listing = executor.submit(lambda: sorted(path.name for path in reader.iterdir()))
        hint = f"epochfs admin evict --session {session_id}"
        wait_until(lambda: hint in run_epochfs("status", cluster.mounts[1]).stdout)
        run_admin(cluster, "evict", "--site", "site-0")
        assert listing.result() == ["appended", "conflicting", "deleted"]
        (reader / "conflicting").write_bytes(b"replaced")
    assert f"{session_id:<20} evicted" in run_admin(cluster, "sessions").stdout

    with pytest.raises(OSError) as failure:
        (writer / "later").touch()
    assert failure.value.errno == errno.EIO
    report = run_epochfs("recover", cluster.mounts[0]).stdout
    assert "evicted" in report and "project/build/directory/created" in report

    output = tmp_path / "export"
    run_admin(cluster, "export", "--session", session_id, "--output", output)
    assert stat.S_IMODE(output.stat().st_mode) == 0o700
    contents = {
        str(path.relative_to(output)): path.read_bytes()
        for path in output.glob("*/**/*")
        if not path.is_dir()
    }
    assert contents == {
        "files/project/build/directory/created": new_content,
        "files/project/build/appended": old_content + b"suffix",
        "partial/project/build/conflicting": bytes(len(old_content)) + b"suffix",
    }
    lines = (output / "changes.jsonl").read_text().splitlines()
    changes = {change["path"]: change for change in map(json.loads, lines)}
    assert changes["project/build/deleted"]["is_deleted"]
    assert changes["project/build/link"]["symlink_target"] == "/etc"
    assert changes["project/build/conflicting"]["written_ranges"] == [[len(old_content), 6]]

    run_admin(cluster, "discard", "--session", session_id)
    assert "evicted" not in run_admin(cluster, "sessions").stdout
    cluster.check_file_system(1)


def test_leases_lists_the_paths_that_a_cut_site_blocks(start_cluster):
    cluster = start_cluster(servers=3, sites=2)
    (cluster.mounts[1] / "team" / "ci").mkdir(parents=True)
    job_directory = cluster.mounts[0] / "team" / "ci" / "job-1"
    job_directory.mkdir()
    for index in range(5000):  # More than one report covers.
        (job_directory / str(index)).symlink_to("target")
    job_directory.with_name("job-2").mkdir()
    cluster.flush(0)
    session_id = str(cluster.get_status(0)["session"]["session_id"])

    def list_leases():
        lines = run_admin(cluster, "leases", "--site", "site-0").stdout.splitlines()
        return [line.split() for line in lines[1:]]

    expected_leases = [[session_id, '"/team/ci/job-1"'], [session_id, '"/team/ci/job-2"']]
    wait_until(lambda: list_leases() == expected_leases)
    cluster.partition("site-0")
    assert list_leases() == expected_leases
    cluster.heal()
    assert "is not a site" in run_admin(cluster, "leases", "--site", "none", check=False).stderr
