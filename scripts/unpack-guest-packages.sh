#!/usr/bin/env bash
# Unpacks the packages of scripts/packages/guest.txt in the new directory $1, unless that exists.
# Installing a kernel would change how the host boots.
set -euo pipefail
guest_root=$1
[[ ! -d $guest_root ]] || exit 0
mapfile -t packages < <(grep -Ev '^(#|$)' "$(dirname "$0")/packages/guest.txt")
# The kernel's metapackage has no files, and depends on the current image.
mapfile -t images < <(apt-cache depends "${packages[@]}" | sed -n 's/^ *Depends: \(linux-image-.*\)/\1/p')
work_directory=$(mktemp -d "$guest_root.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
(cd "$work_directory" && apt-get download -qq "${packages[@]}" "${images[@]}")
for archive in "$work_directory"/*.deb; do dpkg-deb --extract "$archive" "$work_directory/root"; done
/sbin/depmod --basedir "$work_directory/root" "$(ls "$work_directory/root/lib/modules")"
mv "$work_directory/root" "$guest_root"
