file(GLOB disk_archives CONFIGURE_DEPENDS released/disk-format-*.tar.xz)
foreach(archive IN LISTS disk_archives)
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/released)
endforeach()

add_executable(formats_test released_disk_test.cc)
target_link_libraries(formats_test fairfs_store fairfs_fakes GTest::gtest_main)
target_compile_definitions(formats_test PRIVATE FAIRFS_RELEASED_DISKS="${CMAKE_CURRENT_BINARY_DIR}/released")
fairfs_add_test(formats_test)

add_executable(format_pins_test format_pins.cc disk_pins_test.cc metadata_pins_test.cc wire_pins_test.cc)
target_link_libraries(format_pins_test fairfs_erasure fairfs_fakes fairfs_store fairfs_request_list GTest::gtest_main)
set_source_files_properties(format_pins.cc PROPERTIES
                            COMPILE_DEFINITIONS FAIRFS_PINS_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/pins")
add_custom_target(rewrite_format_pins COMMAND ${CMAKE_COMMAND} -E env FAIRFS_REWRITE_PINS=1 $<TARGET_FILE:format_pins_test>)

add_executable(later_release_test later_release_test.cc)
target_link_libraries(later_release_test fairfs_simulation fairfs_request_list GTest::gmock GTest::gtest_main)

fairfs_add_test(format_pins_test)
fairfs_add_test(later_release_test)

add_executable(write_disk_image write_disk_image_main.cc)
target_link_libraries(write_disk_image fairfs_store fairfs_fakes GTest::gtest)
