/* Writes or verifies a checkpoint and prints its MiB/s, from the open to the end of the close.
 * Usage: mpi_workload write|read mpi-io|pnetcdf|hdf5|rows|pieces|files PATH FIELD_COUNT AGGREGATOR_COUNT
 *
 * The first four use 3D fields, with the ranks on a 2D grid; `rows` uses independent MPI-IO. `pieces`
 * interleaves the ranks' pieces with pwrite, as IOR's hard test does, and a restart reads those of the
 * opposite rank. `files` has a file for each rank and calls of 2 MiB, as IOR's easy test has. */
#include <fcntl.h>
#include <hdf5.h>
#include <mpi.h>
#include <pnetcdf.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define CHECK(condition)                                              \
  do {                                                                \
    if (!(condition)) {                                               \
      fprintf(stderr, "%s:%d: %s\n", __FILE__, __LINE__, #condition); \
      MPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);                        \
    }                                                                 \
  } while (0)

enum { kDimensionCount = 3, kPieceSize = 47008, kValuesPerPiece = kPieceSize / sizeof(double) };
enum { kFileCallSize = 2 << 20 };
static const int kFieldShape[kDimensionCount] = {16, 384, 3072}; /* 144 MiB; a quarter of a row is 6 KiB. */

typedef struct {
  bool is_write;
  bool is_pieces;
  const char* path;
  int field_count;
  MPI_Info hints;
  int rank;
  int rank_count;
  int start[kDimensionCount];
  int count[kDimensionCount];
  size_t value_count; /* Of this rank, in each field. */
  double* values;
} Workload;

static size_t CountFieldValues(void) { return (size_t)kFieldShape[0] * kFieldShape[1] * kFieldShape[2]; }

static void DivideFields(Workload* work) {
  int grid[2] = {0, 0};
  MPI_Dims_create(work->rank_count, 2, grid);
  const int position[2] = {work->rank / grid[1], work->rank % grid[1]};
  work->count[0] = kFieldShape[0];
  for (int axis = 0; axis < 2; ++axis) {
    const int length = kFieldShape[axis + 1];
    work->start[axis + 1] = position[axis] * length / grid[axis];
    work->count[axis + 1] = (position[axis] + 1) * length / grid[axis] - work->start[axis + 1];
  }
  work->value_count = work->is_pieces
                          ? CountFieldValues() / work->rank_count / kValuesPerPiece * kValuesPerPiece
                          : (size_t)work->count[0] * work->count[1] * work->count[2];
}

/* Returns the position in the checkpoint of this rank's value number `index`, which is also its value. */
static size_t GetPosition(const Workload* work, size_t index) {
  if (work->is_pieces) {
    const int slot = work->is_write ? work->rank : (work->rank + work->rank_count / 2) % work->rank_count;
    return (index / kValuesPerPiece * work->rank_count + slot) * kValuesPerPiece + index % kValuesPerPiece;
  }
  const size_t row = index / work->count[2];
  return (row / work->count[1] * kFieldShape[1] + work->start[1] + row % work->count[1]) * kFieldShape[2] +
         work->start[2] + index % work->count[2];
}

static void TransferPieces(const Workload* work) {
  const int descriptor = open(work->path, work->is_write ? O_WRONLY | O_CREAT : O_RDONLY, 0644);
  CHECK(descriptor >= 0);
  for (size_t index = 0; index < work->field_count * work->value_count; index += kValuesPerPiece) {
    const off_t offset = (off_t)(GetPosition(work, index) * sizeof(double));
    CHECK((work->is_write ? pwrite(descriptor, &work->values[index], kPieceSize, offset)
                          : pread(descriptor, &work->values[index], kPieceSize, offset)) == kPieceSize);
  }
  CHECK((!work->is_write || fsync(descriptor) == 0) && close(descriptor) == 0);
}

static void TransferOwnFile(const Workload* work) {
  char path[4096];
  snprintf(path, sizeof(path), "%s.%d", work->path, work->rank);
  const int descriptor = open(path, work->is_write ? O_WRONLY | O_CREAT : O_RDONLY, 0644);
  CHECK(descriptor >= 0);
  const size_t size = work->field_count * work->value_count * sizeof(double);
  for (size_t offset = 0; offset < size; offset += kFileCallSize) {
    char* data = (char*)work->values + offset;
    const size_t length = size - offset < kFileCallSize ? size - offset : kFileCallSize;
    CHECK((work->is_write ? write(descriptor, data, length) : read(descriptor, data, length)) ==
          (ssize_t)length);
  }
  CHECK((!work->is_write || fsync(descriptor) == 0) && close(descriptor) == 0);
}

static void TransferWithMpiIo(const Workload* work, bool is_collective) {
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File file = MPI_FILE_NULL;
  MPI_File_open(MPI_COMM_WORLD, work->path,
                work->is_write ? MPI_MODE_WRONLY | MPI_MODE_CREATE : MPI_MODE_RDONLY, work->hints, &file);
  MPI_Datatype block = MPI_DATATYPE_NULL;
  MPI_Type_create_subarray(kDimensionCount, kFieldShape, work->count, work->start, MPI_ORDER_C, MPI_DOUBLE,
                           &block);
  MPI_Type_commit(&block);
  if (is_collective) MPI_File_set_view(file, 0, MPI_DOUBLE, block, "native", work->hints);
  const int count = is_collective ? (int)work->value_count : work->count[2];
  for (size_t index = 0; index < work->field_count * work->value_count; index += count) {
    double* values = &work->values[index];
    const MPI_Offset offset = (MPI_Offset)(is_collective ? index : GetPosition(work, index) * sizeof(double));
    if (work->is_write) {
      (is_collective ? MPI_File_write_at_all : MPI_File_write_at)(file, offset, values, count, MPI_DOUBLE,
                                                                  MPI_STATUS_IGNORE);
    } else {
      (is_collective ? MPI_File_read_at_all : MPI_File_read_at)(file, offset, values, count, MPI_DOUBLE,
                                                                MPI_STATUS_IGNORE);
    }
  }
  MPI_Type_free(&block);
  if (work->is_write) MPI_File_sync(file);
  MPI_File_close(&file);
}

static void TransferWithPnetcdf(const Workload* work) {
  int file = 0;
  if (work->is_write) {
    int dimensions[kDimensionCount];
    CHECK(ncmpi_create(MPI_COMM_WORLD, work->path, NC_64BIT_DATA, work->hints, &file) == NC_NOERR);
    for (int axis = 0; axis < kDimensionCount; ++axis) {
      CHECK(ncmpi_def_dim(file, (char[]){"zyx"[axis], '\0'}, kFieldShape[axis], &dimensions[axis]) ==
            NC_NOERR);
    }
    for (int field = 0, variable = 0; field < work->field_count; ++field) {
      char name[32];
      snprintf(name, sizeof(name), "field%d", field);
      CHECK(ncmpi_def_var(file, name, NC_DOUBLE, kDimensionCount, dimensions, &variable) == NC_NOERR);
    }
    CHECK(ncmpi_enddef(file) == NC_NOERR);
  } else {
    CHECK(ncmpi_open(MPI_COMM_WORLD, work->path, NC_NOWRITE, work->hints, &file) == NC_NOERR);
  }
  const MPI_Offset start[] = {0, work->start[1], work->start[2]};
  const MPI_Offset count[] = {work->count[0], work->count[1], work->count[2]};
  for (int field = 0; field < work->field_count; ++field) {
    double* values = &work->values[field * work->value_count];
    CHECK((work->is_write ? ncmpi_put_vara_double_all(file, field, start, count, values)
                          : ncmpi_get_vara_double_all(file, field, start, count, values)) == NC_NOERR);
  }
  CHECK((!work->is_write || ncmpi_sync(file) == NC_NOERR) && ncmpi_close(file) == NC_NOERR);
}

static void TransferWithHdf5(const Workload* work) {
  const hid_t access = H5Pcreate(H5P_FILE_ACCESS);
  const hid_t transfer = H5Pcreate(H5P_DATASET_XFER);
  CHECK(H5Pset_fapl_mpio(access, MPI_COMM_WORLD, work->hints) >= 0);
  CHECK(H5Pset_dxpl_mpio(transfer, H5FD_MPIO_COLLECTIVE) >= 0);
  const hsize_t start[] = {0, work->start[1], work->start[2]};
  const hsize_t count[] = {work->count[0], work->count[1], work->count[2]};
  const hid_t memory_space = H5Screate_simple(kDimensionCount, count, NULL);
  const hid_t file_space =
      H5Screate_simple(kDimensionCount, (hsize_t[]){kFieldShape[0], kFieldShape[1], kFieldShape[2]}, NULL);
  CHECK(H5Sselect_hyperslab(file_space, H5S_SELECT_SET, start, NULL, count, NULL) >= 0);
  const hid_t file = work->is_write ? H5Fcreate(work->path, H5F_ACC_TRUNC, H5P_DEFAULT, access)
                                    : H5Fopen(work->path, H5F_ACC_RDONLY, access);
  for (int field = 0; field < work->field_count; ++field) {
    char name[32];
    snprintf(name, sizeof(name), "field%d", field);
    double* values = &work->values[field * work->value_count];
    const hid_t dataset = work->is_write ? H5Dcreate2(file, name, H5T_NATIVE_DOUBLE, file_space, H5P_DEFAULT,
                                                      H5P_DEFAULT, H5P_DEFAULT)
                                         : H5Dopen2(file, name, H5P_DEFAULT);
    CHECK((work->is_write
               ? H5Dwrite(dataset, H5T_NATIVE_DOUBLE, memory_space, file_space, transfer, values)
               : H5Dread(dataset, H5T_NATIVE_DOUBLE, memory_space, file_space, transfer, values)) >= 0);
    CHECK(H5Dclose(dataset) >= 0);
  }
  CHECK((!work->is_write || H5Fflush(file, H5F_SCOPE_GLOBAL) >= 0) && H5Fclose(file) >= 0 && H5close() >= 0);
}

int main(int argument_count, char** arguments) {
  MPI_Init(NULL, NULL);
  CHECK(argument_count == 6);
  const char* interface = arguments[2];
  Workload work = {.is_write = strcmp(arguments[1], "write") == 0,
                   .is_pieces = strcmp(interface, "pieces") == 0,
                   .path = arguments[3],
                   .field_count = atoi(arguments[4])};
  MPI_Comm_rank(MPI_COMM_WORLD, &work.rank);
  MPI_Comm_size(MPI_COMM_WORLD, &work.rank_count);
  MPI_Info_create(&work.hints);
  MPI_Info_set(work.hints, "cb_nodes", arguments[5]);
  MPI_Info_set(work.hints, "cb_config_list",
               "*:*"); /* ROMIO otherwise allows one aggregator for each host. */
  DivideFields(&work);
  const size_t value_count = work.field_count * work.value_count;
  work.values = malloc(value_count * sizeof(double));
  CHECK(work.values != NULL);
  for (size_t index = 0; index < value_count; ++index)
    work.values[index] = work.is_write ? (double)GetPosition(&work, index) : -1;

  MPI_Barrier(MPI_COMM_WORLD);
  const double start_time = MPI_Wtime();
  if (work.is_pieces) {
    TransferPieces(&work);
  } else if (strcmp(interface, "files") == 0) {
    TransferOwnFile(&work);
  } else if (strcmp(interface, "pnetcdf") == 0) {
    TransferWithPnetcdf(&work);
  } else if (strcmp(interface, "hdf5") == 0) {
    TransferWithHdf5(&work);
  } else {
    TransferWithMpiIo(&work, /*is_collective=*/strcmp(interface, "mpi-io") == 0);
  }
  double size_mib = (double)(value_count * sizeof(double)) / (1 << 20);
  MPI_Allreduce(MPI_IN_PLACE, &size_mib, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  const double elapsed_s = MPI_Wtime() - start_time;

  for (size_t index = 0; !work.is_write && index < value_count; ++index)
    CHECK(work.values[index] == (double)GetPosition(&work, index));
  if (work.rank == 0) printf("%.1f\n", size_mib / elapsed_s);
  free(work.values);
  return MPI_Finalize();
}
