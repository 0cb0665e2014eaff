#!/usr/bin/env bash
# Builds the Debian packages and the Python wheel in the given directory, or else in dist/. With --portable as
# the first argument, it builds the client's archive and RPM instead.
set -euo pipefail
[[ ${1:-} != --portable ]] || exec "$(dirname "$0")/package-portable.sh" "${@:2}"
output_directory=$(realpath -m "${1:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."
scripts/install-packages.sh package
scripts/build.sh installed_files
rm -rf build/package build/python-package build/python-source
cp -r python build/python-source
/usr/bin/python3 -m pip wheel --quiet --no-build-isolation --no-deps --no-index --wheel-dir build/package \
  build/python-source
/usr/bin/python3 -m zipfile --extract build/package/*.whl build/python-package
cpack --config build/CPackConfig.cmake >/dev/null
mkdir -p "$output_directory"
mv --verbose build/package/*.{deb,whl} "$output_directory"
