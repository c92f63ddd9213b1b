"""An empty or ambiguous number is an error that names its option."""

import pytest
from harness import run_epochfs

BAD_NUMBERS = ["", " ", "010", "0x10", "-1", "1e3", "true", "18446744073709551616"]


@pytest.mark.parametrize("option", ["--users", "--groups"])
def test_no_credential_is_issued_for_a_bad_id(tmp_path, option):
    run_epochfs("credential", "init", tmp_path)
    output = tmp_path / "alice.pem"
    command = ["credential", "issue", tmp_path, "--name=alice", "--role=client", "--users=1000"]
    for text in [*BAD_NUMBERS, ",", "[]", "{}", "1000,010", "4294967296"]:
        result = run_epochfs(*command, "--output", output, option, text, check=False)
        assert (text, result.returncode, output.exists()) == (text, 2, False)
        assert option in result.stderr


@pytest.mark.parametrize(
    "command, name",
    [
        ("admin drain-server", "ID"),
        ("admin declare-lost", "ID"),
        ("admin evict --session", "--session"),
        ("admin discard --session", "--session"),
        ("credential revoke absent", "ID"),
        ("server --data-directory absent --id", "--id"),
        ("import absent absent --sessions", "--sessions"),
    ],
)
def test_bad_number_is_a_usage_error(tmp_path, command, name):
    for text in BAD_NUMBERS:
        arguments = [*command.split(), text, "--config=absent", "--credential=absent"]
        result = run_epochfs(*arguments, check=False, cwd=tmp_path)
        assert (text, result.returncode) == (text, 2)
        assert name in result.stderr


def test_empty_value_of_the_root_flag_is_refused(tmp_path):
    run_epochfs("credential", "init", tmp_path)
    options = ["--name=alice", "--role=client", "--root=", f"--output={tmp_path}/alice.pem"]
    result = run_epochfs("credential", "issue", tmp_path, *options, check=False)
    assert "--root=: the value is empty" in result.stderr
