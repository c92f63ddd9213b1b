#!/usr/bin/env bash
# Runs the linters that need no build. test.sh also runs clang-tidy.
set -euo pipefail
cd "$(dirname "$0")/.."

find src tests bench \( -name '*.cpp' -o -name '*.h' \) -exec clang-format-19 --dry-run --Werror {} +
shellcheck .ci/run ./*.sh scripts/*.sh tests/*/*.sh packaging/{*.sh,*.bash,*mount.epochfs,stop-mounts,*-hook,debian/*}
# Debian's interpreter, because another one on PATH does not see Debian's modules.
/usr/bin/python3 -m black --check --diff --quiet bench scripts tests
/usr/bin/python3 -m flake8 bench scripts tests
/usr/bin/python3 -m mypy
find ./*.md bench docs journal tests -name '*.md' -exec /usr/bin/python3 scripts/check_links.py {} +
/usr/bin/python3 scripts/check_layers.py src/client
