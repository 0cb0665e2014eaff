# Defines the static library fairfs_<name> from the sources in the current directory, and the test
# program <name>_test from its *_test.cc files. Files named *_main.cc are left to the caller.
function(fairfs_add_component name)
  cmake_parse_arguments(ARG "" "" "DEPENDS;TEST_DEPENDS" ${ARGN})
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
    add_test(NAME ${name}_test COMMAND ${name}_test)
    set_tests_properties(${name}_test PROPERTIES LABELS unit TIMEOUT 900)
  endif()
endfunction()
