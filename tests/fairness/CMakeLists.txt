fairfs_add_component(fairness DEPENDS fairfs_scheduler fairfs_rpc)
find_package(CLI11 REQUIRED)

add_executable(fairness_sweep sweep_main.cc)
target_link_libraries(fairness_sweep fairfs_fairness CLI11::CLI11)
