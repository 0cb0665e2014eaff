find_package(absl REQUIRED GLOBAL)
find_package(Boost 1.81 REQUIRED GLOBAL)
find_package(fmt REQUIRED GLOBAL)
find_package(spdlog REQUIRED GLOBAL)
find_package(Threads REQUIRED GLOBAL)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
if(FAIRFS_PORTABLE)
  # Their shared libraries need a newer libstdc++ than an application may have loaded.
  find_package(tomlplusplus REQUIRED GLOBAL)
  set(text_libraries fmt::fmt-header-only spdlog::spdlog_header_only tomlplusplus::tomlplusplus)
else()
  pkg_check_modules(toml REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)
  set(text_libraries fmt::fmt spdlog::spdlog PkgConfig::toml)
endif()

fairfs_add_component(common
  DEPENDS absl::any_invocable absl::btree absl::flat_hash_map absl::flat_hash_set absl::strings
          Boost::headers Threads::Threads PkgConfig::isal ${text_libraries})
set_source_files_properties(release.cc PROPERTIES COMPILE_DEFINITIONS FAIRFS_VERSION="${PROJECT_VERSION}")

# For executables. A metadata server is much slower with glibc's allocator
# (journal/metadata-log.md). The sanitizers need their own allocators.
add_library(fairfs_allocator INTERFACE)
if(NOT FAIRFS_SANITIZE)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
  target_link_libraries(fairfs_allocator INTERFACE PkgConfig::jemalloc)
endif()
