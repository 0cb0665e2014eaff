pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
pkg_check_modules(munge REQUIRED IMPORTED_TARGET GLOBAL munge)
pkg_check_modules(crypto REQUIRED IMPORTED_TARGET GLOBAL libcrypto)

fairfs_add_component(security
  DEPENDS fairfs_protocol fairfs_rpc PkgConfig::sodium PkgConfig::munge PkgConfig::crypto)
