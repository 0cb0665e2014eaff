find_package(MPI QUIET COMPONENTS C)
if(NOT MPI_C_FOUND)
  message(STATUS "MPI was not found, so the examples are not built")
  return()
endif()

add_executable(checkpoint_library checkpoint_library.c checkpoint.c)
target_link_libraries(checkpoint_library fairfs_shared MPI::MPI_C)

add_executable(checkpoint_mpi_io checkpoint_mpi_io.c checkpoint.c)
target_link_libraries(checkpoint_mpi_io MPI::MPI_C)
