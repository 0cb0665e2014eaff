pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
pkg_check_modules(munge REQUIRED IMPORTED_TARGET GLOBAL munge)
if(NOT FAIRFS_PORTABLE)
  pkg_check_modules(crypto REQUIRED IMPORTED_TARGET GLOBAL libcrypto)
endif()

fairfs_add_component(security
  DEPENDS fairfs_protocol fairfs_rpc PkgConfig::sodium PkgConfig::munge
  SERVER_SOURCES etcd_certificates.cc group_database.cc SERVER_DEPENDS PkgConfig::crypto ${CMAKE_DL_LIBS})
