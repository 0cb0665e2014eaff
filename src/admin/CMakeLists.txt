fairfs_add_component(admin DEPENDS fairfs_client fairfs_cluster fairfs_migration fairfs_replication fairfs_security
  SERVER_SOURCES dashboard.cc http_server.cc metrics.cc monitor.cc
  SERVER_DEPENDS prometheus-cpp::core PkgConfig::microhttpd)
if(FAIRFS_PORTABLE)
  return()
endif()

find_package(prometheus-cpp REQUIRED)
pkg_check_modules(microhttpd REQUIRED IMPORTED_TARGET libmicrohttpd)
find_file(chart_library chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED)

set(page ${CMAKE_CURRENT_SOURCE_DIR}/dashboard.html)
set_source_files_properties(dashboard.cc PROPERTIES OBJECT_DEPENDS "${page};${chart_library}"
  COMPILE_DEFINITIONS "FAIRFS_DASHBOARD_PATH=\"${page}\";FAIRFS_CHART_LIBRARY_PATH=\"${chart_library}\"")
