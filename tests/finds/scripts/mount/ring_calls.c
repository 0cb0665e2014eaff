// Blocking io_uring reads and writes, for ctypes.
#define _GNU_SOURCE
#include <liburing.h>
#include <stdlib.h>
struct io_uring* create_ring(int entry_count, int nop_count) {
  struct io_uring* ring = malloc(sizeof(*ring));
  if (io_uring_queue_init(entry_count, ring, 0)) abort();
  for (int index = 0; index < nop_count; ++index) {
    io_uring_prep_nop(io_uring_get_sqe(ring));
    io_uring_submit_and_wait(ring, 1);
    io_uring_cq_advance(ring, 1);
  }
  return ring;
}
int run_transfer(struct io_uring* ring, int is_write, int descriptor, char* data, int length, long offset,
                 int flags) {
  struct io_uring_sqe* entry = io_uring_get_sqe(ring);
  struct io_uring_cqe* completion;
  io_uring_prep_rw(is_write ? IORING_OP_WRITE : IORING_OP_READ, entry, descriptor, data, length, offset);
  entry->rw_flags = flags;
  io_uring_submit(ring);
  while (io_uring_wait_cqe(ring, &completion)) {
  }
  const int result = completion->res;
  io_uring_cq_advance(ring, 1);
  return result;
}
