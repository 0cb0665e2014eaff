#!/usr/bin/env bash
# Installs missing packages and builds a release build/bin/fairfs. Arguments name other build targets.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/install-packages.sh build
cmake -S . -B build -G Ninja -DCMAKE_BUILD_TYPE=Release >/dev/null
cmake --build build --target "${@:-fairfs}"
