#!/usr/bin/env bash
# Installs missing packages, builds everything, and runs the C++ tests and the integration tests.
# Arguments are passed on to pytest.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/install-packages.sh build test package
scripts/build.sh all
ctest --test-dir build --parallel "$(nproc)" --output-on-failure --no-tests=error
scripts/test-integration.sh "$@"
