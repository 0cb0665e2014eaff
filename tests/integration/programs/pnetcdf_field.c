/* Usage: pnetcdf_field write|read PATH collective|independent */
#include <pnetcdf.h>
#include <string.h>

#include "field.h"

int main(int argument_count, char** arguments) {
  MPI_Init(NULL, NULL);
  CHECK(argument_count == 4);
  static FieldPart part;
  ComputeFieldPart(&part);
  const int is_write = strcmp(arguments[1], "write") == 0;
  const int is_collective = strcmp(arguments[3], "collective") == 0;
  const MPI_Offset start[] = {0, part.first_column};
  const MPI_Offset count[] = {kRowCount, part.column_count};

  int file = 0;
  int variable = 0;
  if (is_write) {
    int dimensions[2];
    CHECK(ncmpi_create(MPI_COMM_WORLD, arguments[2], NC_64BIT_DATA, MPI_INFO_NULL, &file) == NC_NOERR);
    CHECK(ncmpi_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]) == NC_NOERR);
    CHECK(ncmpi_def_dim(file, "x", kColumnCount, &dimensions[1]) == NC_NOERR);
    CHECK(ncmpi_def_var(file, "field", NC_DOUBLE, 2, dimensions, &variable) == NC_NOERR);
    CHECK(ncmpi_enddef(file) == NC_NOERR);
  } else {
    CHECK(ncmpi_open(MPI_COMM_WORLD, arguments[2], NC_NOWRITE, MPI_INFO_NULL, &file) == NC_NOERR);
    CHECK(ncmpi_inq_varid(file, "field", &variable) == NC_NOERR);
  }
  if (!is_collective) CHECK(ncmpi_begin_indep_data(file) == NC_NOERR);
  if (is_write) {
    CHECK((is_collective ? ncmpi_put_vara_double_all : ncmpi_put_vara_double)(file, variable, start, count,
                                                                              part.expected) == NC_NOERR);
  } else {
    CHECK((is_collective ? ncmpi_get_vara_double_all : ncmpi_get_vara_double)(file, variable, start, count,
                                                                              part.actual) == NC_NOERR);
    VerifyFieldPart(&part);
  }
  CHECK(ncmpi_close(file) == NC_NOERR);
  return MPI_Finalize();
}
