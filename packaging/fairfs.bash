# Completes subcommands and options from the program's own help, and otherwise local file names.
_complete_fairfs() {
  local command=("$1") word subcommands help
  help=$("$1" --help)
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}" ""; do
    subcommands=$(sed -n '/^Subcommands:/,$ s/^  \([a-z-]\+\).*/\1/p' <<<"$help")
    if [[ $word ]] && grep -qxF -e "$word" <<<"$subcommands"; then
      command+=("$word")
      help=$("${command[@]}" --help)
    fi
  done
  if [[ $2 == -* ]]; then
    mapfile -t COMPREPLY < <(compgen -W "$(grep -o -e '--[a-z-]\+' <<<"$help" | sort -u)" -- "$2")
  else
    mapfile -t COMPREPLY < <(compgen -W "$subcommands" -- "$2")
  fi
}
complete -o default -F _complete_fairfs fairfs
