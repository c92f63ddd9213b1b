# shellcheck shell=bash
# Completes the subcommands and options that --help lists, and otherwise file names.

_epochfs_complete_word() {
  local command=("${COMP_WORDS[0]}") current=${COMP_WORDS[COMP_CWORD]} candidates word
  candidates=$(_epochfs_list_subcommands "${command[@]}")
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ -n $word && $'\n'$candidates$'\n' == *$'\n'"$word"$'\n'* ]]; then
      command+=("$word")
      candidates=$(_epochfs_list_subcommands "${command[@]}")
    fi
  done
  if [[ $current == -* ]]; then
    candidates=$("${command[@]}" --help | grep -oE '^  -[^ ]+' | tr , ' ')
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current")
}

_epochfs_list_subcommands() {
  "$@" --help 2>/dev/null | sed -n '/^Subcommands:/,/^$/s/^  \([a-z][a-z-]*\) .*/\1/p'
}

complete -o default -F _epochfs_complete_word epochfs
