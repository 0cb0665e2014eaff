#!/usr/bin/env bash
# Builds and runs the unit tests with sanitizers: `address,undefined` or `thread`. A second argument,
# --build-only, skips running them.
set -euo pipefail
cd "$(dirname "$0")/.."
sanitizers=${1:?expected address,undefined or thread}
directory=build-${sanitizers%%,*}
scripts/install-packages.sh build
CXXFLAGS="${CXXFLAGS:-} -Og -g1" cmake -S . -B "$directory" -G Ninja -DFAIRFS_SANITIZE="$sanitizers" \
  -DCMAKE_BUILD_TYPE=None -DFAIRFS_PRECOMPILE_HEADERS=ON >/dev/null
selection=(--label-regex unit)
mapfile -t programs < <(ctest --test-dir "$directory" --show-only "${selection[@]}" 2>/dev/null |
  awk '$1 == "Test" && $2 ~ /^#/ { sub("/.*", "", $3); print $3 }' | sort -u)
cmake --build "$directory" --target "${programs[@]}"
[[ ${2:-} == --build-only ]] && exit 0
# The sanitizer runtimes of g++ 12 fail at random under the address space randomization of recent kernels.
setarch --addr-no-randomize \
  ctest --test-dir "$directory" "${selection[@]}" --parallel "$(nproc)" --output-on-failure --no-tests=error
