#!/usr/bin/env bash
# Installs the missing Debian packages of the named lists in scripts/packages/.
set -euo pipefail
missing=()
for list in "$@"; do
  while read -r package; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
  done < <(grep -Ev '^(#|$)' "$(dirname "$0")/packages/$list.txt")
done
((${#missing[@]})) || exit 0
sudo=()
((EUID == 0)) || sudo=(sudo)
echo "Installing ${missing[*]}"
"${sudo[@]}" apt-get update -qq
"${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}"
