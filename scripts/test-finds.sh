#!/usr/bin/env bash
# Runs the scripts of reported bugs on a complete build/. Arguments are passed on to pytest: `-m manual` selects
# the scripts that CI does not run, and `-m ''` all of them.
set -euo pipefail
cd "$(dirname "$0")/.."
# Most scripts spend their time waiting for timeouts. loadgroup hands them out singly, not in consecutive runs.
/usr/bin/python3 -m pytest tests/finds/test_finds.py --numprocesses "$((($(nproc) + 1) / 2))" --durations 10 \
  --dist loadgroup -m "not manual" "$@"
