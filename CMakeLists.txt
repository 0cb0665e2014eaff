cmake_minimum_required(VERSION 3.25)
project(fairfs VERSION 0.5.0 LANGUAGES C CXX)

option(FAIRFS_BUILD_TESTS "Build the tests, the simulator and the tools" ON)
option(FAIRFS_PORTABLE "Build only the client, for scripts/package.sh --portable" OFF)
option(FAIRFS_PRECOMPILE_HEADERS "Precompile the most used library headers, which clang-tidy cannot read" OFF)
set(FAIRFS_SANITIZE "" CACHE STRING "Value for -fsanitize, such as address,undefined or thread")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Werror=unused-result
                    -fno-omit-frame-pointer $<$<COMPILE_LANGUAGE:CXX>:-fno-semantic-interposition>)
# GCC 12 reports the inactive member of tl::expected as uninitialized.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
# GCC 12.2 can keep a vector's pointers in a register across a suspension of a coroutine (journal/chunk-repair.md).
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-fno-tree-slp-vectorize>)
if(FAIRFS_SANITIZE)
  add_compile_options(-fsanitize=${FAIRFS_SANITIZE} -fno-sanitize-recover=all)
  add_compile_definitions(FAIRFS_SANITIZED)
  add_link_options(-fsanitize=${FAIRFS_SANITIZE})
endif()

find_package(PkgConfig REQUIRED)
if(FAIRFS_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
endif()
include(cmake/FairfsComponent.cmake)

# In dependency order: a component may use only those before it, which fairfs_add_component checks.
set(directories src/common src/rpc src/protocol src/erasure src/security src/disk src/scheduler src/store
                src/replication src/metadata src/client src/migration src/storage_server src/cluster src/fuse src/admin
                src/bench src/cli)
if(FAIRFS_PORTABLE)
  list(FILTER directories EXCLUDE REGEX "metadata|storage_server|bench")
elseif(FAIRFS_BUILD_TESTS)
  list(APPEND directories tests/fakes tests/history tests/simulation tests/mount_model tests/fairness tests/faults
                          tests/migration_model tests/integration tests/formats tests/fuzz tools tools/peers
                          examples experiments/kernel-limits)
endif()
list(APPEND directories packaging)
foreach(directory IN LISTS directories)
  add_subdirectory(${directory})
endforeach()

# The assertions of Abseil's B-trees repeat each comparison (journal/flash-partitions.md). FAIRFS_CHECK stays.
if(NOT FAIRFS_SANITIZE AND NOT FAIRFS_PORTABLE)
  foreach(component rpc disk scheduler store replication storage_server)
    target_compile_definitions(fairfs_${component} PRIVATE NDEBUG)
  endforeach()
endif()
