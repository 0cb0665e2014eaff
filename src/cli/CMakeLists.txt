# The sources are linked directly, because nothing refers to the registrar in a *_commands.cc file.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(fairfs ${sources})
target_link_libraries(fairfs fairfs_allocator)
set_source_files_properties(command_line.cc PROPERTIES COMPILE_OPTIONS -O0
                            COMPILE_DEFINITIONS FAIRFS_VERSION="${PROJECT_VERSION}")
foreach(component common rpc protocol security disk metadata storage_server client fuse cluster admin bench)
  target_link_libraries(fairfs $<TARGET_NAME_IF_EXISTS:fairfs_${component}>)
endforeach()
