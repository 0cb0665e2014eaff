/* What both examples share: the arguments, the model's state and its verification.
 *
 * A checkpoint is one array of doubles, cut into pieces that are dealt to the ranks in turn. The file does
 * not depend on the number of ranks, so any number can restart from it. */
#ifndef FAIRFS_EXAMPLES_CHECKPOINT_H_
#define FAIRFS_EXAMPLES_CHECKPOINT_H_

#include <stdbool.h>
#include <stdint.h>

enum { kValuesPerPiece = 8192, kPieceSize = kValuesPerPiece * sizeof(double) };

typedef struct {
  bool is_restart;
  const char* path;
  int rank;
  int rank_count;
  int total_piece_count;
  int piece_count; /* Of this rank. */
  double* values;  /* This rank's pieces, one after another. */
  double start_time;
} Checkpoint;

/* Prints the message and aborts all ranks. */
_Noreturn void AbortRun(const char* subject, const char* message);

/* Starts MPI, parses "write|restart PATH SIZE_MIB" and, for a write, computes the state. */
Checkpoint StartRun(int argument_count, char** arguments);

uint64_t GetPieceOffset(const Checkpoint* checkpoint, int piece_index);
double* GetPieceValues(const Checkpoint* checkpoint, int piece_index);

/* Prints the bandwidth, verifies every value after a restart, and stops MPI. */
void FinishRun(Checkpoint* checkpoint);

#endif /* FAIRFS_EXAMPLES_CHECKPOINT_H_ */
