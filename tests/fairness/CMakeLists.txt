# The scenarios move hundreds of gigabytes, so a sanitized build runs only the short ones.
if(FAIRFS_SANITIZE)
  set(filter "*Restarts/0:*Absurd*:*WeightChange*:*Admit*:*OnFlash:FairnessTest.*Limit*:*NewLimit*")
endif()
fairfs_add_component(fairness DEPENDS fairfs_client fairfs_fakes fairfs_storage_server
  TEST_DEPENDS fairfs_allocator TEST_SHARD_COUNT 12 TEST_FILTER ${filter})
target_include_directories(fairfs_fairness PUBLIC ${PROJECT_SOURCE_DIR}/tools)
find_package(CLI11 REQUIRED)

add_executable(fairness_sweep sweep_main.cc)
target_link_libraries(fairness_sweep fairfs_fairness fairfs_allocator CLI11::CLI11)
