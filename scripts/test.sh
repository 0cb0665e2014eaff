#!/usr/bin/env bash
# Installs missing packages, builds everything, and runs the C++ tests and the integration tests.
# Arguments are passed on to pytest.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/install-packages.sh build test package
scripts/build.sh all
ctest --test-dir build --parallel "$(nproc)" --output-on-failure --no-tests=error
# Debian's Python modules are visible only to Debian's interpreter. Each worker runs clusters of its own.
/usr/bin/python3 -m pytest tests --numprocesses "$((($(nproc) + 3) / 4))" --dist loadfile --durations 10 "$@"
