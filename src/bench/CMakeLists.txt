find_package(nlohmann_json REQUIRED)

fairfs_add_component(bench DEPENDS fairfs_admin fairfs_client fairfs_cluster fairfs_migration nlohmann_json::nlohmann_json)
# g++ 12 vectorizes the data generator only at -O3, and crashes on it with a header precompiled at another level.
set_source_files_properties(file_contents.cc PROPERTIES COMPILE_OPTIONS -O3 SKIP_PRECOMPILE_HEADERS ON)
set_source_files_properties(physical_limit_test.cc PROPERTIES
  COMPILE_DEFINITIONS FAIRFS_WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/workloads")
