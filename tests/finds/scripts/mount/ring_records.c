// Usage: ring_records PATH LETTER LENGTH MODE. Appends one record, and prints the result.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  const char* mode = argv[4];
  const int length = atoi(argv[3]);
  const int descriptor = open(argv[1], O_WRONLY | (strstr(mode, "direct") ? O_DIRECT : 0) |
                                           (strstr(mode, "ordinary") ? O_APPEND : 0));
  char* record = aligned_alloc(4096, 1 << 20);
  memset(record, argv[2][0], length);
  struct io_uring ring;
  struct io_uring_cqe* completion;
  if (descriptor < 0 || io_uring_queue_init(32, &ring, 0)) return 2;
  // Earlier requests make the submission queue wrap around, as in any long-running program.
  for (int index = 0; index < (strstr(mode, "wrapped") ? 32 : 0); ++index) {
    io_uring_prep_nop(io_uring_get_sqe(&ring));
    io_uring_submit_and_wait(&ring, 1);
    io_uring_cq_advance(&ring, 1);
  }
  puts("ready");
  fflush(stdout);
  getchar();
  if (strstr(mode, "ordinary")) {
    const int count = write(descriptor, record, length);
    printf("%d\n", count < 0 ? -errno : count);
    return 0;
  }
  struct io_uring_sqe* entry = io_uring_get_sqe(&ring);
  io_uring_prep_write(entry, descriptor, record, length, 0);
  entry->rw_flags = RWF_APPEND;
  io_uring_submit(&ring);
  while (io_uring_wait_cqe(&ring, &completion)) {
  }
  printf("%d\n", completion->res);
}
