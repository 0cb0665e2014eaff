/* Checkpoint and restart on the C library, with no mount:
 *
 *   mpirun -n 8 checkpoint_library write /ocean.checkpoint 1024
 *   mpirun -n 5 checkpoint_library restart /ocean.checkpoint 1024 */
#include <fairfs/fairfs.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

#include "checkpoint.h"

/* The pieces of one list operation are in flight together, which hides the latency of each. */
enum { kPiecesPerList = 256, kMaxPathSize = 4096 };

static void CheckError(int error, const char* path) {
  if (error != 0) AbortRun(path, fairfs_get_error_message());
}

static void TransferPieces(fairfs_client* client, const char* path, const Checkpoint* checkpoint) {
  fairfs_file* file = NULL;
  CheckError(fairfs_open(client, path, checkpoint->is_restart ? FAIRFS_OPEN_READ : FAIRFS_OPEN_WRITE, 0, NULL,
                         &file, NULL),
             path);
  for (int piece_index = 0; piece_index < checkpoint->piece_count;) {
    fairfs_extent extents[kPiecesPerList];
    size_t count = 0;
    for (; count < kPiecesPerList && piece_index < checkpoint->piece_count; ++count, ++piece_index) {
      extents[count] = (fairfs_extent){.offset = GetPieceOffset(checkpoint, piece_index),
                                       .data = GetPieceValues(checkpoint, piece_index),
                                       .length = kPieceSize};
    }
    if (checkpoint->is_restart) {
      CheckError(fairfs_read_list(file, extents, count, NULL), path);
      if (extents[count - 1].read_length != kPieceSize) AbortRun(path, "the file is shorter than SIZE_MIB");
    } else {
      CheckError(fairfs_write_list(file, extents, count, NULL), path);
    }
  }
  CheckError(fairfs_close(file, NULL), path);
}

/* The rename is atomic, so a crash leaves either the previous checkpoint or the complete new one. */
static void WriteCheckpoint(fairfs_client* client, const Checkpoint* checkpoint) {
  char partial_path[kMaxPathSize];
  if (snprintf(partial_path, sizeof(partial_path), "%s.partial", checkpoint->path) >= kMaxPathSize) {
    AbortRun(checkpoint->path, "PATH is too long");
  }
  if (checkpoint->rank == 0) {
    fairfs_file* file = NULL;
    const int flags = FAIRFS_OPEN_WRITE | FAIRFS_OPEN_CREATE | FAIRFS_OPEN_TRUNCATE;
    CheckError(fairfs_open(client, partial_path, flags, 0644, NULL, &file, NULL), partial_path);
    CheckError(fairfs_close(file, NULL), partial_path);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  TransferPieces(client, partial_path, checkpoint);
  MPI_Barrier(MPI_COMM_WORLD);
  if (checkpoint->rank == 0) {
    CheckError(fairfs_rename(client, partial_path, checkpoint->path, /*may_replace=*/1, NULL),
               checkpoint->path);
  }
}

int main(int argument_count, char** arguments) {
  Checkpoint checkpoint = StartRun(argument_count, arguments);
  const fairfs_client_options options = {.timeout_ms = FAIRFS_NO_TIMEOUT};
  fairfs_client* client = NULL;
  CheckError(fairfs_connect(&options, &client), "connect");
  if (checkpoint.is_restart) {
    TransferPieces(client, checkpoint.path, &checkpoint);
  } else {
    WriteCheckpoint(client, &checkpoint);
  }
  fairfs_disconnect(client);
  FinishRun(&checkpoint);
  return EXIT_SUCCESS;
}
