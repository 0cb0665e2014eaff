file(GLOB disk_archives CONFIGURE_DEPENDS released/disk-format-*.tar.xz)
foreach(archive IN LISTS disk_archives)
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/released)
endforeach()

add_executable(formats_test released_disk_test.cc)
target_link_libraries(formats_test fairfs_store GTest::gtest_main)
target_compile_definitions(formats_test PRIVATE FAIRFS_RELEASED_DISKS="${CMAKE_CURRENT_BINARY_DIR}/released")
add_test(NAME formats_test COMMAND formats_test)
set_tests_properties(formats_test PROPERTIES LABELS unit TIMEOUT 900)

add_executable(write_disk_image write_disk_image_main.cc)
target_link_libraries(write_disk_image fairfs_store GTest::gtest)
