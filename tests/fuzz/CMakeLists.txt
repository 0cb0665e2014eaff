# Each *_fuzzer.cc defines LLVMFuzzerTestOneInput. Clang links it with libFuzzer, and other compilers with a
# seeded driver. ctest runs it briefly. For a long run with coverage feedback:
#   CXX=clang++ CC=clang cmake -B build-fuzz -DFAIRFS_SANITIZE=address,undefined,fuzzer-no-link
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
file(GLOB message_headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*/*.h)

add_custom_command(
  OUTPUT request_list.h
  COMMAND ${CMAKE_COMMAND} "-DHEADERS=${message_headers}" -P ${CMAKE_CURRENT_SOURCE_DIR}/ListRequests.cmake
  DEPENDS ${message_headers} ListRequests.cmake
  VERBATIM)
add_library(fairfs_request_list INTERFACE request_list.h)
target_include_directories(fairfs_request_list INTERFACE ${CMAKE_CURRENT_BINARY_DIR})

foreach(source IN LISTS fuzzer_sources)
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_link_libraries(${name} fairfs_security fairfs_fakes)
  if(CMAKE_CXX_COMPILER_ID STREQUAL Clang)
    target_compile_options(${name} PRIVATE -fsanitize=fuzzer)
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    add_test(NAME ${name} COMMAND ${name} -seed=1 -runs=20000)
  else()
    target_sources(${name} PRIVATE seeded_driver.cc)
    add_test(NAME ${name} COMMAND ${name})
  endif()
  set_tests_properties(${name} PROPERTIES LABELS fuzz TIMEOUT 900)
endforeach()

target_link_libraries(message_fuzzer fairfs_request_list)
target_link_libraries(etcd_wal_fuzzer fairfs_metadata)
target_link_libraries(store_recovery_fuzzer fairfs_store fairfs_fakes GTest::gtest)
target_link_libraries(partition_label_fuzzer fairfs_disk)
target_link_libraries(acl_fuzzer fairfs_metadata)
