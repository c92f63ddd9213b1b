#!/usr/bin/env bash
# Usage, as root, after `./test.sh build build_previous`: report_open_bugs.sh [PYTEST_OPTION...]
# Runs the tests of open bugs that test.sh omits, and prints a line for each:
#   XFAIL   The test showed its bug.
#   XPASS   It did not, and is known to show it only in some runs.
#   FAILED  It could not run its case, or it no longer shows a bug that it always showed.
set -euo pipefail
cd "$(dirname "$0")/.."

/usr/bin/python3 -m pytest tests/cluster tests/reproducers -m "open_bug and not calls_sync" \
  -n "$(($(scripts/count_jobs.sh) / 2 + 2))" --dist loadgroup --quiet "$@"
