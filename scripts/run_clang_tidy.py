"""Usage: run_clang_tidy.py BUILD_DIRECTORY JOB_COUNT

Runs clang-tidy on all sources. Most of its time goes to library headers, so it checks the sources
of one target in batches, each as one translation unit. A batch that fails is split, because its
files may define the same names. Only a single file's result is a finding.
"""

import json
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

BATCH_SIZE = 8


def list_batches(build_directory: Path) -> list[list[str]]:
    """Returns the largest batches first, so that the last ones finish together."""
    sources_by_options = defaultdict(list)
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        if not Path(entry["file"]).is_relative_to(build_directory):
            sources_by_options[entry["command"].partition(" -o ")[0]].append(entry["file"])
    batches = [
        sources[index:][:BATCH_SIZE]
        for sources in sources_by_options.values()
        for index in range(0, len(sources), BATCH_SIZE)
    ]
    return sorted(batches, key=len, reverse=True)


def check_batch(build_directory: Path, sources: list[str]) -> str:
    """Returns the findings."""
    options = ["-fno-caret-diagnostics", *(f"-include{source}" for source in sources[1:])]
    command = ["clang-tidy-19", "-p", str(build_directory), "--quiet", sources[0]]
    command += [f"--extra-arg={option}" for option in options]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode == 0:
        return ""
    if len(sources) == 1:
        return f"{result.stdout}{result.stderr}{sources[0]}: exit status {result.returncode}\n"
    return "".join(check_batch(build_directory, sources[start::2]) for start in range(2))


def check_sources(build_directory: Path, job_count: int) -> int:
    with ThreadPoolExecutor(job_count) as executor:
        batches = list_batches(build_directory)
        findings = "".join(executor.map(partial(check_batch, build_directory), batches))
    print(findings, end="")
    return int(bool(findings))


if __name__ == "__main__":
    sys.exit(check_sources(Path(sys.argv[1]).resolve(), int(sys.argv[2])))
