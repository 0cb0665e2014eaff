pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET GLOBAL fuse3)
fairfs_add_component(fuse DEPENDS fairfs_client fairfs_cluster fairfs_security PkgConfig::fuse3 PkgConfig::uring)
target_compile_definitions(fairfs_fuse PUBLIC FUSE_USE_VERSION=314)
