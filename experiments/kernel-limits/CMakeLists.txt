add_executable(minimal_file_system minimal_file_system.cc)
target_link_libraries(minimal_file_system PkgConfig::fuse3 Threads::Threads)
