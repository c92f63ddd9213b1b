#!/usr/bin/env bash
# Usage: generate_manual.sh EPOCHFS OUTPUT
# Writes the compressed man page, with the --help output of every subcommand.
set -euo pipefail

epochfs=$1
template=$(dirname "$0")/epochfs.1.in
# shellcheck source=packaging/completion.bash
source "$(dirname "$0")/completion.bash"

# Usage: print_sections [SUBCOMMAND...]
print_sections() {
  local subcommands subcommand
  subcommands=$(_epochfs_list_subcommands "$epochfs" "$@")
  if [[ -z $subcommands ]]; then
    printf '.SS epochfs %s\n.nf\n' "$*"
    "$epochfs" "$@" --help | fold --spaces --width=100 | sed 's/\\/\\e/g; s/-/\\-/g; s/^/\\\&/'
    echo .fi
  fi
  for subcommand in $subcommands; do
    print_sections "$@" "$subcommand"
  done
}

print_sections |
  sed -e "s/@VERSION@/$("$epochfs" --version)/" -e '/@COMMANDS@/{r /dev/stdin' -e 'd}' "$template" |
  gzip --best --no-name >"$2"
