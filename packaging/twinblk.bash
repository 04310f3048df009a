# shellcheck shell=bash
# Bash completion. The commands and options come from `twinblk ... --help`.

# Prints the options and subcommands of command $@.
_twinblk_list_words() {
  "$@" --help 2>/dev/null | awk '
    /^[^ ]/ { is_command_section = $0 == "Subcommands:" }
    is_command_section && /^  [a-z]/ { print $1 }
    /^  -/ && match($1, /--[a-z0-9-]+/) { print substr($1, RSTART, RLENGTH) }'
}

_twinblk_complete_word() {
  local command=("$1") word words
  words=$(_twinblk_list_words "$1")
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ $word != -* ]] && grep -qxF -- "$word" <<<"$words"; then
      command+=("$word")
      words=$(_twinblk_list_words "${command[@]}")
    fi
  done
  # Without a match, bash completes a file name.
  if [[ $2 != -* ]]; then
    words=$(grep -v '^-' <<<"$words")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$2")
}

complete -o default -F _twinblk_complete_word twinblk
