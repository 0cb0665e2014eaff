#!/usr/bin/env bash
# Runs the integration tests on a complete build/. Arguments are passed on to pytest.
set -euo pipefail
cd "$(dirname "$0")/.."
# Debian's Python modules are visible only to Debian's interpreter. Each worker runs clusters of its own.
/usr/bin/python3 -m pytest tests --ignore tests/finds --numprocesses "$((($(nproc) + 2) / 3))" \
  --dist loadgroup --durations 10 "$@"
