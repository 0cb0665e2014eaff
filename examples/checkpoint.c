#include "checkpoint.h"

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kPiecesPerMib = (1 << 20) / kPieceSize, kMaxSizeMib = 100 << 20 };

void AbortRun(const char* subject, const char* message) {
  fprintf(stderr, "%s: %s\n", subject, message);
  MPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
  abort();
}

uint64_t GetPieceOffset(const Checkpoint* checkpoint, int piece_index) {
  return ((uint64_t)piece_index * checkpoint->rank_count + checkpoint->rank) * kPieceSize;
}

double* GetPieceValues(const Checkpoint* checkpoint, int piece_index) {
  return checkpoint->values + (size_t)piece_index * kValuesPerPiece;
}

/* Each value is distinct and nonzero, so misplaced data and holes are both detected. */
static void ComputePiece(const Checkpoint* checkpoint, int piece_index, double* values) {
  const uint64_t first_index = GetPieceOffset(checkpoint, piece_index) / sizeof(double);
  for (int index = 0; index < kValuesPerPiece; ++index) values[index] = (double)(first_index + index) + 0.5;
}

Checkpoint StartRun(int argument_count, char** arguments) {
  MPI_Init(NULL, NULL);
  if (argument_count != 4 || (strcmp(arguments[1], "write") != 0 && strcmp(arguments[1], "restart") != 0)) {
    AbortRun("expected arguments", "write|restart PATH SIZE_MIB");
  }
  char* end = NULL;
  const long size_mib = strtol(arguments[3], &end, 10);
  if (*end != '\0' || size_mib < 1 || size_mib > kMaxSizeMib)
    AbortRun(arguments[3], "SIZE_MIB is not in [1, 104857600]");

  Checkpoint checkpoint = {.is_restart = strcmp(arguments[1], "restart") == 0,
                           .path = arguments[2],
                           .total_piece_count = (int)size_mib * kPiecesPerMib};
  MPI_Comm_rank(MPI_COMM_WORLD, &checkpoint.rank);
  MPI_Comm_size(MPI_COMM_WORLD, &checkpoint.rank_count);
  checkpoint.piece_count = checkpoint.total_piece_count / checkpoint.rank_count +
                           (checkpoint.rank < checkpoint.total_piece_count % checkpoint.rank_count);
  checkpoint.values = calloc(checkpoint.piece_count + 1, kPieceSize); /* A rank may have no pieces. */
  if (checkpoint.values == NULL) AbortRun("calloc", "out of memory");
  for (int index = 0; !checkpoint.is_restart && index < checkpoint.piece_count; ++index) {
    ComputePiece(&checkpoint, index, GetPieceValues(&checkpoint, index));
  }
  MPI_Barrier(MPI_COMM_WORLD);
  checkpoint.start_time = MPI_Wtime();
  return checkpoint;
}

static void VerifyState(const Checkpoint* checkpoint) {
  static double expected[kValuesPerPiece];
  for (int piece_index = 0; piece_index < checkpoint->piece_count; ++piece_index) {
    ComputePiece(checkpoint, piece_index, expected);
    const double* actual = GetPieceValues(checkpoint, piece_index);
    for (int index = 0; index < kValuesPerPiece; ++index) {
      if (actual[index] != expected[index])
        AbortRun(checkpoint->path, "the data differs from the model's state");
    }
  }
}

void FinishRun(Checkpoint* checkpoint) {
  MPI_Barrier(MPI_COMM_WORLD);
  const double elapsed_s = MPI_Wtime() - checkpoint->start_time;
  if (checkpoint->is_restart) VerifyState(checkpoint);
  MPI_Barrier(MPI_COMM_WORLD);
  const int size_mib = checkpoint->total_piece_count / kPiecesPerMib;
  if (checkpoint->rank == 0) {
    printf("%d ranks %s %d MiB at %.1f MiB/s\n", checkpoint->rank_count,
           checkpoint->is_restart ? "verified" : "wrote", size_mib, size_mib / elapsed_s);
  }
  free(checkpoint->values);
  MPI_Finalize();
}
