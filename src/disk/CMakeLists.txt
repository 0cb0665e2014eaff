pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)

fairfs_add_component(disk DEPENDS fairfs_common fairfs_rpc PkgConfig::uring)
