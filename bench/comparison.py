"""What the benchmarks share: the source tree, commands, and the checks of results."""

import subprocess
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
SOURCE_NAME = "linux-source-6.1"
SOURCE_ARCHIVE = Path(f"/usr/src/{SOURCE_NAME}.tar.xz")


def run_command(*arguments: object) -> str:
    result = subprocess.run(
        list(map(str, arguments)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    if result.returncode != 0:
        sys.exit(f"{result.stdout[-4000:]}\n{result.args} exited with status {result.returncode}")
    return result.stdout


def expect_equal(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        sys.exit(f"{name} is {actual!r:.1000}; expected {expected!r:.1000}")
