/* Checkpoint and restart on MPI-IO, through a mount. Nothing here is specific to fairfs.
 *
 *   mpirun -n 8 checkpoint_mpi_io write /scratch/ocean.checkpoint 1024 --collective
 *   mpirun -n 5 checkpoint_mpi_io restart /scratch/ocean.checkpoint 1024 */
#include <mpi.h>
#include <stdlib.h>
#include <string.h>

#include "checkpoint.h"

/* Each rank transfers its own pieces, one call for each. */
static void TransferIndependently(MPI_File file, const Checkpoint* checkpoint) {
  for (int index = 0; index < checkpoint->piece_count; ++index) {
    const MPI_Offset offset = (MPI_Offset)GetPieceOffset(checkpoint, index);
    double* values = GetPieceValues(checkpoint, index);
    if (checkpoint->is_restart) {
      MPI_File_read_at(file, offset, values, kValuesPerPiece, MPI_DOUBLE, MPI_STATUS_IGNORE);
    } else {
      MPI_File_write_at(file, offset, values, kValuesPerPiece, MPI_DOUBLE, MPI_STATUS_IGNORE);
    }
  }
}

/* A view describes each rank's pieces, so that MPI can gather them into large contiguous requests. */
static void TransferCollectively(MPI_File file, const Checkpoint* checkpoint) {
  MPI_Datatype piece = MPI_DATATYPE_NULL;
  MPI_Datatype strided_piece = MPI_DATATYPE_NULL;
  MPI_Type_contiguous(kValuesPerPiece, MPI_DOUBLE, &piece);
  MPI_Type_create_resized(piece, 0, (MPI_Aint)checkpoint->rank_count * kPieceSize, &strided_piece);
  MPI_Type_commit(&piece);
  MPI_Type_commit(&strided_piece);
  MPI_File_set_view(file, (MPI_Offset)GetPieceOffset(checkpoint, 0), MPI_DOUBLE, strided_piece, "native",
                    MPI_INFO_NULL);
  if (checkpoint->is_restart) {
    MPI_File_read_all(file, checkpoint->values, checkpoint->piece_count, piece, MPI_STATUS_IGNORE);
  } else {
    MPI_File_write_all(file, checkpoint->values, checkpoint->piece_count, piece, MPI_STATUS_IGNORE);
  }
  MPI_Type_free(&strided_piece);
  MPI_Type_free(&piece);
}

int main(int argument_count, char** arguments) {
  const bool is_collective = strcmp(arguments[argument_count - 1], "--collective") == 0;
  Checkpoint checkpoint = StartRun(argument_count - is_collective, arguments);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL); /* The default for files ignores errors. */
  MPI_File file = MPI_FILE_NULL;
  const int access_mode = checkpoint.is_restart ? MPI_MODE_RDONLY : MPI_MODE_WRONLY | MPI_MODE_CREATE;
  MPI_File_open(MPI_COMM_WORLD, checkpoint.path, access_mode, MPI_INFO_NULL, &file);
  if (is_collective) {
    TransferCollectively(file, &checkpoint);
  } else {
    TransferIndependently(file, &checkpoint);
  }
  MPI_File_close(&file);
  FinishRun(&checkpoint);
  return EXIT_SUCCESS;
}
