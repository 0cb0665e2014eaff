find_package(absl REQUIRED GLOBAL)
find_package(Boost 1.81 REQUIRED GLOBAL)
find_package(fmt REQUIRED GLOBAL)
find_package(spdlog REQUIRED GLOBAL)
find_package(Threads REQUIRED GLOBAL)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
pkg_check_modules(toml REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)

fairfs_add_component(common
  DEPENDS absl::any_invocable absl::btree absl::flat_hash_map absl::flat_hash_set absl::strings
          Boost::headers fmt::fmt spdlog::spdlog Threads::Threads PkgConfig::isal PkgConfig::toml)
set_source_files_properties(release.cc PROPERTIES COMPILE_DEFINITIONS FAIRFS_VERSION="${PROJECT_VERSION}")
