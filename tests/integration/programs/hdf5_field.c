/* Usage: hdf5_field write|read PATH collective|independent */
#include <hdf5.h>
#include <string.h>

#include "field.h"

int main(int argument_count, char** arguments) {
  MPI_Init(NULL, NULL);
  CHECK(argument_count == 4);
  static FieldPart part;
  ComputeFieldPart(&part);
  const hid_t access = H5Pcreate(H5P_FILE_ACCESS);
  CHECK(H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL) >= 0);
  const hid_t transfer = H5Pcreate(H5P_DATASET_XFER);
  CHECK(H5Pset_dxpl_mpio(transfer, strcmp(arguments[3], "collective") == 0 ? H5FD_MPIO_COLLECTIVE
                                                                           : H5FD_MPIO_INDEPENDENT) >= 0);
  const hsize_t start[] = {0, part.first_column};
  const hsize_t count[] = {kRowCount, part.column_count};
  const hid_t memory_space = H5Screate_simple(2, count, NULL);
  const hid_t file_space = H5Screate_simple(2, (hsize_t[]){kRowCount, kColumnCount}, NULL);
  CHECK(H5Sselect_hyperslab(file_space, H5S_SELECT_SET, start, NULL, count, NULL) >= 0);

  hid_t file = 0;
  hid_t dataset = 0;
  if (strcmp(arguments[1], "write") == 0) {
    file = H5Fcreate(arguments[2], H5F_ACC_TRUNC, H5P_DEFAULT, access);
    dataset = H5Dcreate2(file, "field", H5T_NATIVE_DOUBLE, file_space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
    CHECK(H5Dwrite(dataset, H5T_NATIVE_DOUBLE, memory_space, file_space, transfer, part.expected) >= 0);
  } else {
    file = H5Fopen(arguments[2], H5F_ACC_RDONLY, access);
    dataset = H5Dopen2(file, "field", H5P_DEFAULT);
    CHECK(H5Dread(dataset, H5T_NATIVE_DOUBLE, memory_space, file_space, transfer, part.actual) >= 0);
    VerifyFieldPart(&part);
  }
  CHECK(H5Dclose(dataset) >= 0 && H5Fclose(file) >= 0 && H5close() >= 0);
  return MPI_Finalize();
}
