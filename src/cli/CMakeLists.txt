# The sources are linked directly, because nothing refers to the registrar in a *_commands.cc file.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(fairfs ${sources})
target_link_libraries(fairfs fairfs_allocator fairfs_bench fairfs_fuse fairfs_metadata fairfs_storage_server)
set_source_files_properties(command_line.cc PROPERTIES COMPILE_OPTIONS -O0)
