#!/usr/bin/env bash
# Checks the format of all sources, and runs clang-tidy, flake8 and mypy. Needs a complete build/.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/install-packages.sh lint
git ls-files -z '*.cc' '*.c' '*.h' | xargs -0 clang-format --dry-run --Werror
git ls-files -z '*.py' | xargs -0 /usr/bin/python3 -m flake8
git ls-files -z '*.py' ':!tests' | xargs -0 -r /usr/bin/python3 -m mypy --ignore-missing-imports
/usr/bin/python3 -m mypy --ignore-missing-imports --disallow-untyped-defs tests/harness
# The largest files start first, so that no core works alone at the end.
git ls-files -z '*.cc' | xargs -0 ls -S | xargs -n 1 -P "$(nproc)" clang-tidy-22 -p build --quiet 2>&1 |
  sed '/warnings\? generated\.$/d'
