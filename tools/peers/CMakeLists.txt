pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3)
add_executable(model_disk model_disk_main.cc)
target_link_libraries(model_disk fairfs_disk PkgConfig::fuse3)

# compare.py installs the peers' libraries (scripts/packages/peers.txt) and then builds this.
pkg_check_modules(gfapi QUIET IMPORTED_TARGET glusterfs-api)
find_library(rados_library rados)
if(gfapi_FOUND AND rados_library)
  add_executable(peer_load EXCLUDE_FROM_ALL peer_load_main.cc peer_files.cc)
  target_link_libraries(peer_load fairfs_common PkgConfig::gfapi ${rados_library})
endif()
