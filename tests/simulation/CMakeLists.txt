fairfs_add_component(simulation DEPENDS fairfs_history fairfs_client fairfs_fakes fairfs_storage_server
  TEST_DEPENDS fairfs_admin fairfs_erasure TEST_SHARD_COUNT 12)
if(TARGET simulation_test)
  target_include_directories(simulation_test PRIVATE ${PROJECT_SOURCE_DIR}/tools)
endif()

find_package(CLI11 REQUIRED)
add_executable(fairfs_simulate simulate_main.cc)
target_link_libraries(fairfs_simulate fairfs_simulation CLI11::CLI11)
set(simulate fairfs_simulate --no-disk-return --jobs 2)
add_test(NAME simulation_seeds COMMAND ${simulate} --first-seed 1 --seed-count 200)
add_test(NAME simulation_move_seeds COMMAND ${simulate} --move-pressure --seed-count 40)
add_test(NAME simulation_flash_seeds COMMAND ${simulate} --flash --move-pressure --seed-count 30)
add_test(NAME simulation_link_seeds COMMAND ${simulate} --slow-links --move-pressure --seed-count 40)
# FAIRFS_SEED_COUNT makes this one a long sweep.
add_test(NAME simulation_migration_seeds COMMAND sh -c
  "$<TARGET_FILE:fairfs_simulate> --no-disk-return --migration --seed-count \${FAIRFS_SEED_COUNT:-24} --jobs 2")
add_test(NAME simulation_return_seeds COMMAND fairfs_simulate --first-seed 201 --seed-count 60 --jobs 2)
add_test(NAME simulation_migration_return_seeds
  COMMAND fairfs_simulate --migration --first-seed 25 --seed-count 12 --jobs 2)
set_tests_properties(simulation_migration_seeds simulation_seeds simulation_move_seeds simulation_flash_seeds
  simulation_link_seeds simulation_return_seeds simulation_migration_return_seeds PROPERTIES LABELS simulation TIMEOUT 1800)

add_executable(chunk_repair_model chunk_repair_model_main.cc)
target_link_libraries(chunk_repair_model fairfs_simulation CLI11::CLI11)
