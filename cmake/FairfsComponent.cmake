# Registers a GoogleTest program. With SHARD_COUNT, its cases are divided among the tests <program>/<index>,
# which ctest runs in parallel. FILTER is a value for --gtest_filter.
function(fairfs_add_test program)
  cmake_parse_arguments(ARG "" "SHARD_COUNT;FILTER" "" ${ARGN})
  set(command ${program})
  if(ARG_FILTER)
    list(APPEND command --gtest_filter=${ARG_FILTER})
  endif()
  # The simulations in tests/ take longest, and ctest starts the tests with the highest cost first.
  set(properties LABELS unit TIMEOUT 900)
  if(CMAKE_CURRENT_SOURCE_DIR MATCHES "^${PROJECT_SOURCE_DIR}/tests/")
    list(APPEND properties COST 1000)
  endif()
  if(NOT ARG_SHARD_COUNT)
    add_test(NAME ${program} COMMAND ${command})
    set_tests_properties(${program} PROPERTIES ${properties})
    return()
  endif()
  math(EXPR last_index "${ARG_SHARD_COUNT} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${program}/${index} COMMAND ${command})
    set_tests_properties(${program}/${index} PROPERTIES ${properties}
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${ARG_SHARD_COUNT};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# Fails if a production file of the current directory includes a header of a component that is not defined yet.
function(fairfs_check_includes)
  file(GLOB files *.cc *.h)
  list(FILTER files EXCLUDE REGEX "(_test\\.cc|[/_]test_[a-z]+\\.h|_(fixture|harness)\\.h)$")
  foreach(file IN LISTS files)
    file(STRINGS ${file} lines REGEX "^#include \"[a-z_]+/")
    foreach(line IN LISTS lines)
      string(REGEX REPLACE "^#include \"([a-z_]+)/.*" "\\1" component "${line}")
      if(NOT component STREQUAL fairfs AND NOT TARGET fairfs_${component})
        message(FATAL_ERROR "${file} includes a header of ${component}, which is later in the dependency order")
      endif()
    endforeach()
  endforeach()
endfunction()

# Removes from the list `variable` the test sources that use no second thread. Those run on the single-threaded fakes,
# where ThreadSanitizer has nothing to find. See journal/ci-time.md.
function(fairfs_keep_threaded_tests variable)
  foreach(source IN LISTS ${variable})
    file(STRINGS ${source} matches REGEX "[Tt]hread|EventLoop|[Rr]ocks|loop_test_support|test_processes")
    # The simulations in tests/ use threads only to run independent seeds.
    if(NOT matches OR source MATCHES "^${PROJECT_SOURCE_DIR}/tests/")
      list(REMOVE_ITEM ${variable} ${source})
    endif()
  endforeach()
  set(${variable} ${${variable}} PARENT_SCOPE)
endfunction()

# With FAIRFS_PRECOMPILE_HEADERS, makes `target` use the precompiled header that fairfs_common builds.
function(fairfs_use_precompiled_header target)
  if(NOT FAIRFS_PRECOMPILE_HEADERS)
    return()
  elseif(target STREQUAL fairfs_common)
    target_precompile_headers(${target} PRIVATE
      <absl/container/btree_map.h> <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h>
      <absl/container/inlined_vector.h> <absl/functional/any_invocable.h> <boost/pfr/core.hpp> <fmt/format.h>
      <spdlog/spdlog.h> <tl/expected.hpp> <algorithm> <chrono> <deque> <map> <random> <set> <span> <variant>)
  else()
    target_precompile_headers(${target} REUSE_FROM fairfs_common)
    target_compile_options(${target} PRIVATE -fPIC) # GCC rejects the header under an executable's -fPIE.
  endif()
endfunction()

# Defines the static library fairfs_<name> from the sources in the current directory, and the test
# program <name>_test from its *_test.cc files. Files named *_main.cc are left to the caller. The portable client
# omits SERVER_SOURCES and SERVER_DEPENDS.
function(fairfs_add_component name)
  cmake_parse_arguments(ARG "" "TEST_SHARD_COUNT;TEST_FILTER" "DEPENDS;TEST_DEPENDS;SERVER_SOURCES;SERVER_DEPENDS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
  list(FILTER sources EXCLUDE REGEX "_(test|main)\\.cc$")
  if(FAIRFS_PORTABLE)
    list(TRANSFORM ARG_SERVER_SOURCES PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
    list(REMOVE_ITEM sources ${ARG_SERVER_SOURCES})
  elseif(FAIRFS_SANITIZE STREQUAL thread)
    fairfs_keep_threaded_tests(test_sources)
  endif()

  add_library(fairfs_${name} STATIC ${sources})
  target_include_directories(fairfs_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(fairfs_${name} PUBLIC ${ARG_DEPENDS})
  fairfs_use_precompiled_header(fairfs_${name})
  if(NOT FAIRFS_PORTABLE)
    target_link_libraries(fairfs_${name} PUBLIC ${ARG_SERVER_DEPENDS})
    fairfs_check_includes()
  endif()

  if(FAIRFS_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test fairfs_${name} fairfs_fakes ${ARG_TEST_DEPENDS} GTest::gmock GTest::gtest_main)
    fairfs_use_precompiled_header(${name}_test)
    fairfs_add_test(${name}_test SHARD_COUNT ${ARG_TEST_SHARD_COUNT} FILTER ${ARG_TEST_FILTER})
  endif()
endfunction()
