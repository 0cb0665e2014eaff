# Registers a GoogleTest program. With SHARD_COUNT, its cases are divided among the tests <program>/<index>,
# which ctest runs in parallel. FILTER is a value for --gtest_filter.
function(fairfs_add_test program)
  cmake_parse_arguments(ARG "" "SHARD_COUNT;FILTER" "" ${ARGN})
  set(command ${program})
  if(ARG_FILTER)
    list(APPEND command --gtest_filter=${ARG_FILTER})
  endif()
  if(NOT ARG_SHARD_COUNT)
    add_test(NAME ${program} COMMAND ${command})
    set_tests_properties(${program} PROPERTIES LABELS unit TIMEOUT 900)
    return()
  endif()
  math(EXPR last_index "${ARG_SHARD_COUNT} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${program}/${index} COMMAND ${command})
    set_tests_properties(${program}/${index} PROPERTIES LABELS unit TIMEOUT 900
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${ARG_SHARD_COUNT};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# Defines the static library fairfs_<name> from the sources in the current directory, and the test
# program <name>_test from its *_test.cc files. Files named *_main.cc are left to the caller.
function(fairfs_add_component name)
  cmake_parse_arguments(ARG "" "TEST_SHARD_COUNT;TEST_FILTER" "DEPENDS;TEST_DEPENDS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
  list(FILTER sources EXCLUDE REGEX "_(test|main)\\.cc$")

  add_library(fairfs_${name} STATIC ${sources})
  target_include_directories(fairfs_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include
                                                   ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(fairfs_${name} PUBLIC ${ARG_DEPENDS})

  if(FAIRFS_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test fairfs_${name} ${ARG_TEST_DEPENDS} GTest::gmock GTest::gtest_main)
    fairfs_add_test(${name}_test SHARD_COUNT ${ARG_TEST_SHARD_COUNT} FILTER ${ARG_TEST_FILTER})
  endif()
endfunction()
