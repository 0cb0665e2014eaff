/* A two-dimensional field whose columns are divided among the ranks, so each rank's part is strided. */
#pragma once

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kRowCount = 48, kColumnCount = 1201 };

#define CHECK(condition)                                              \
  do {                                                                \
    if (!(condition)) {                                               \
      fprintf(stderr, "%s:%d: %s\n", __FILE__, __LINE__, #condition); \
      MPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);                        \
    }                                                                 \
  } while (0)

typedef struct {
  int first_column;
  int column_count;
  double expected[kRowCount * kColumnCount];
  double actual[kRowCount * kColumnCount];
} FieldPart;

/* Each value is its index in the whole field. */
static inline void ComputeFieldPart(FieldPart* part) {
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  part->first_column = rank * kColumnCount / rank_count;
  part->column_count = (rank + 1) * kColumnCount / rank_count - part->first_column;
  for (int row = 0; row < kRowCount; ++row) {
    for (int column = 0; column < part->column_count; ++column) {
      part->expected[row * part->column_count + column] = row * kColumnCount + part->first_column + column;
    }
  }
}

static inline void VerifyFieldPart(const FieldPart* part) {
  for (int index = 0; index < kRowCount * part->column_count; ++index)
    CHECK(part->actual[index] == part->expected[index]);
}
