#!/usr/bin/env bash
# Installs missing packages, builds everything, and runs the C++ tests, the integration tests and the scripts
# of reported bugs. Arguments are passed on to the integration tests' pytest, and leave out those scripts.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/install-packages.sh build test package
scripts/build.sh all
ctest --test-dir build --parallel "$(nproc)" --output-on-failure --no-tests=error
scripts/test-integration.sh "$@"
(($#)) || scripts/test-finds.sh
