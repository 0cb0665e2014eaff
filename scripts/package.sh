#!/usr/bin/env bash
# Builds the Debian package and the Python wheel in dist/.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/install-packages.sh package
scripts/build.sh installed_files
rm -rf dist build/python-package build/python-source
cp -r python build/python-source
/usr/bin/python3 -m pip wheel --quiet --no-build-isolation --no-deps --no-index --wheel-dir dist build/python-source
/usr/bin/python3 -m zipfile --extract dist/*.whl build/python-package
cpack --config build/CPackConfig.cmake >/dev/null
mv build/package/*.deb dist/
ls dist/*
