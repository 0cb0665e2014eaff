fairfs_add_component(client
  DEPENDS fairfs_protocol fairfs_erasure fairfs_rpc fairfs_security absl::inlined_vector absl::node_hash_map
  TEST_DEPENDS fairfs_metadata fairfs_storage_server
  TEST_SHARD_COUNT 24)

# libfairfs.so, which applications link.
set(export_map ${CMAKE_CURRENT_SOURCE_DIR}/c_interface/exports.map)
file(GLOB c_interface_sources CONFIGURE_DEPENDS c_interface/*.cc)
add_library(fairfs_shared SHARED ${c_interface_sources})
set_target_properties(fairfs_shared PROPERTIES OUTPUT_NAME fairfs VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR} LINK_DEPENDS ${export_map})
target_include_directories(fairfs_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(fairfs_shared PRIVATE fairfs_client)
# The detached threads of the buffer pool may outlive the last client, so dlclose must not unmap their code.
target_link_options(fairfs_shared PRIVATE LINKER:--version-script=${export_map} LINKER:--as-needed LINKER:-z,nodelete)
