"""Runs the benchmark small, for correctness only."""

import os
import subprocess

from harness import EPOCHFS


def test_benchmark_reports_every_mutation_and_removes_its_files(directories):
    writer, reader = directories

    output = subprocess.check_output([EPOCHFS.with_name("mutation_benchmark"), writer, "10"])

    names = "create+write+close chmod utimens rename unlink mkdir rmdir write".split()
    expected_rows = [[name, thread_count] for thread_count in ("1", "16") for name in names]
    assert [line.split()[:2] for line in output.decode().splitlines()[1:]] == expected_rows
    assert os.listdir(reader) == []
