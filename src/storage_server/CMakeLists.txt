fairfs_add_component(storage_server DEPENDS fairfs_disk fairfs_scheduler fairfs_security fairfs_store fairfs_replication)

if(FAIRFS_BUILD_TESTS)
  add_executable(engine_benchmark engine_benchmark_main.cc)
  target_link_libraries(engine_benchmark fairfs_storage_server absl::flags absl::flags_parse)
endif()
