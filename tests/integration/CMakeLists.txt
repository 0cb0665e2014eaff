# test_library.py runs this against a local cluster.
find_package(Threads REQUIRED)
add_executable(c_interface_check c_interface_check.c)
target_link_libraries(c_interface_check fairfs_shared Threads::Threads)

# test_disk_access.py preloads this into a storage server.
add_library(blocking_disk_preload MODULE blocking_disk_preload.c)
