// Usage: ring_short_read PATH MODE. Exits with 1 if an io_uring read has an unexpected result.
#define _GNU_SOURCE
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <unistd.h>

enum { kMebibyte = 1 << 20 };
static struct io_uring ring;
static int descriptor, failure_count;
static long file_size;
static const char* mode;
static char* buffer;

static int has_option(const char* name) { return strstr(mode, name) != NULL; }

static void prepare_read(long offset, long size) {
  struct io_uring_sqe* entry = io_uring_get_sqe(&ring);
  io_uring_prep_read(entry, descriptor, buffer, size, offset);
  entry->user_data = offset << 32 | size;
}

static void check_completion(void) {
  struct io_uring_cqe* completion;
  while (io_uring_wait_cqe(&ring, &completion)) {
  }
  const long offset = completion->user_data >> 32, size = completion->user_data & 0xffffffff;
  const long remaining_size = offset < file_size ? file_size - offset : 0;
  const long expected_count = size < remaining_size ? size : remaining_size;
  if (size != 0 && completion->res != expected_count && ++failure_count <= 3)
    printf("%s: read of size=%ld at offset=%ld: expected %ld, got %d (%s)\n", mode, size, offset,
           expected_count, completion->res, completion->res < 0 ? strerror(-completion->res) : "count");
  io_uring_cqe_seen(&ring, completion);
}

static void run_read(long offset, long size) {
  prepare_read(offset, size);
  io_uring_submit(&ring);
  check_completion();
}

int main(int argc, char** argv) {
  struct stat status;
  mode = argv[2];
  descriptor = open(argv[1], O_RDONLY);
  if (descriptor < 0 || fstat(descriptor, &status) != 0) return 2;
  file_size = status.st_size;
  buffer = aligned_alloc(4096, 4 * kMebibyte);
  const int setup_flags = has_option("defer") ? IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN : 0;
  if (io_uring_queue_init(256, &ring, setup_flags)) return 2;
  if (has_option("truncate")) {  // With "defer", the continuation runs after the truncation.
    prepare_read(0, 2 * file_size);
    io_uring_submit(&ring);
    if (truncate(argv[1], 0) != 0) return 2;
    check_completion();
    if (pread(descriptor, buffer, 1, 0) != 0) {
      perror("pread of an empty file");
      ++failure_count;
    }
  }
  if (has_option("passes")) {  // Each pass reads blocks until a count of 0.
    const long block_size = has_option("small") ? kMebibyte / 2 : kMebibyte;
    for (int pass = 0; pass < 5; ++pass) {
      for (long offset = 0; offset < file_size; offset += block_size) run_read(offset, block_size);
      run_read(file_size, block_size);
    }
  }
  if (has_option("eventfd")) {  // The thread waits for the completions in read(2) on an eventfd.
    const int event = eventfd(0, 0);
    io_uring_register_eventfd(&ring, event);
    struct __kernel_timespec delay = {.tv_nsec = 20000000};
    const int is_linked = has_option("linked");
    if (is_linked) {
      struct io_uring_sqe* entry = io_uring_get_sqe(&ring);
      io_uring_prep_timeout(entry, &delay, 0, IORING_TIMEOUT_ETIME_SUCCESS);
      entry->flags |= IOSQE_IO_LINK;
      entry->user_data = 0;
    }
    prepare_read(0, 4096);
    io_uring_submit(&ring);
    eventfd_t value;
    while (!has_option("enter") && io_uring_cq_ready(&ring) < 1 + is_linked) eventfd_read(event, &value);
    for (int index = 0; index <= is_linked; ++index) check_completion();
  }
  if (has_option("batch")) {  // The second read has the size of the first one's continuation.
    prepare_read(0, 2 * file_size);
    prepare_read(0, has_option("other") ? file_size - 1 : file_size);
    io_uring_submit(&ring);
    check_completion();
    check_completion();
  }
  if (has_option("wrap")) {  // One batch reads the file in blocks, and then its first block again.
    const long block_size = has_option("small") ? kMebibyte / 8 : kMebibyte;
    int read_count = 1;
    for (long offset = 0; offset < file_size; offset += block_size, ++read_count)
      prepare_read(offset, block_size);
    prepare_read(0, block_size);
    io_uring_submit(&ring);
    while (read_count--) check_completion();
  }
  printf("%s: file_size=%ld, %d unexpected results\n", mode, file_size, failure_count);
  return failure_count != 0;
}
