find_package(Protobuf REQUIRED)
find_program(GRPC_CPP_PLUGIN grpc_cpp_plugin REQUIRED)
pkg_check_modules(grpc REQUIRED IMPORTED_TARGET GLOBAL grpc++ protobuf)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(openssl REQUIRED IMPORTED_TARGET GLOBAL openssl)
pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET GLOBAL liblz4)
pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET GLOBAL rocksdb)

set(generated_directory ${CMAKE_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
add_custom_command(
  OUTPUT ${generated_directory}/etcd.pb.cc ${generated_directory}/etcd.pb.h
         ${generated_directory}/etcd.grpc.pb.cc ${generated_directory}/etcd.grpc.pb.h
  COMMAND protobuf::protoc -I ${CMAKE_CURRENT_SOURCE_DIR} --cpp_out=${generated_directory}
          --grpc_out=${generated_directory} --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN} etcd.proto
  DEPENDS etcd.proto)
add_library(fairfs_etcd_protocol STATIC ${generated_directory}/etcd.pb.cc
                                        ${generated_directory}/etcd.grpc.pb.cc)
target_include_directories(fairfs_etcd_protocol SYSTEM PUBLIC ${generated_directory})
target_link_libraries(fairfs_etcd_protocol PUBLIC PkgConfig::grpc)

# These run on gRPC and RocksDB, whose locks ThreadSanitizer cannot see (journal/flaky-tests.md).
if(FAIRFS_SANITIZE STREQUAL thread)
  set(filter "-MetadataServerTest.*")
endif()
fairfs_add_component(metadata DEPENDS fairfs_replication fairfs_scheduler fairfs_security fairfs_rpc
  TEST_SHARD_COUNT 3 TEST_FILTER ${filter})
target_link_libraries(fairfs_metadata PRIVATE fairfs_etcd_protocol PkgConfig::httplib PkgConfig::lz4
                                              PkgConfig::openssl PkgConfig::rocksdb)
