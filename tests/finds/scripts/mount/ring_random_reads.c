// Usage: ring_random_reads PATH MODE SECONDS. Each byte of the file is its offset modulo 251.
// Threads share one descriptor and submit batches of reads. Exits with 1 after a wrong count or byte.
#define _GNU_SOURCE
#include <fcntl.h>
#include <liburing.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { kThreadCount = 3, kBatchSize = 8, kMaxReadSize = 3 << 20 };
static int descriptor;
static long file_size;
static time_t deadline;
static const char* mode;

static int has_option(const char* name) { return strstr(mode, name) != NULL; }

static void check_read(long offset, long size, long count, const unsigned char* data) {
  long index = 0;
  const long expected_count = size < file_size - offset ? size : file_size - offset;
  while (index < count && data[index] == (offset + index) % 251) ++index;
  if (count == expected_count && index == count) return;
  printf("%s: read of size=%ld at offset=%ld: expected %ld, got %ld, of which %ld bytes are correct\n", mode,
         size, offset, expected_count, count, index);
  fflush(stdout);
  _exit(1);
}

static void* run_batches(void* argument) {
  const long distances[] = {0, 100, 200, 1 << 20, file_size};  // From the end of the file.
  const long sizes[] = {100, 200, 300, 1 << 20, kMaxReadSize};
  unsigned seed = (long)argument;
  unsigned char* buffer = malloc(kBatchSize * kMaxReadSize);
  struct io_uring ring;
  const int setup_flags = has_option("sqpoll")  ? IORING_SETUP_SQPOLL
                          : has_option("defer") ? IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN
                                                : 0;
  const int status = io_uring_queue_init(kBatchSize, &ring, setup_flags);
  if (status != 0) {
    fprintf(stderr, "%s: io_uring_queue_init gave %d\n", mode, status);
    _exit(2);
  }
  do {
    long offsets[kBatchSize], lengths[kBatchSize];
    for (int index = 0; index < kBatchSize; ++index) {
      const int choice_count = has_option("small") ? 3 : 5;
      offsets[index] = file_size - distances[rand_r(&seed) % choice_count];
      lengths[index] = sizes[rand_r(&seed) % choice_count];
      // With IORING_SETUP_SQPOLL, the kernel can release an entry after its completion.
      while (io_uring_sq_space_left(&ring) == 0) usleep(100);
      struct io_uring_sqe* entry = io_uring_get_sqe(&ring);
      io_uring_prep_read(entry, descriptor, buffer + index * kMaxReadSize, lengths[index], offsets[index]);
      entry->user_data = index;
      if (has_option("async") && rand_r(&seed) % 2) entry->flags |= IOSQE_ASYNC;
      if (has_option("link") && index % 2 == 0) entry->flags |= IOSQE_IO_HARDLINK;
    }
    io_uring_submit(&ring);
    unsigned char bytes[100];
    struct pollfd request = {descriptor, POLLIN | POLLRDNORM | POLLPRI | POLLRDHUP};
    while (poll(&request, 1, 0) < 0) {
    }
    if (request.revents != (POLLIN | POLLRDNORM)) {
      fprintf(stderr, "%s: poll gave revents=%#x\n", mode, request.revents);
      _exit(1);
    }
    check_read(file_size - 100, 100, pread(descriptor, bytes, 100, file_size - 100), bytes);
    for (int count = 0; count < kBatchSize; ++count) {
      struct io_uring_cqe* completion;
      while (io_uring_wait_cqe(&ring, &completion)) {
      }
      const int index = completion->user_data;
      check_read(offsets[index], lengths[index], completion->res, buffer + index * kMaxReadSize);
      io_uring_cqe_seen(&ring, completion);
    }
  } while (time(NULL) < deadline);
  return NULL;
}

int main(int argc, char** argv) {
  mode = argv[2];
  deadline = time(NULL) + atoi(argv[3]);
  descriptor = open(
      argv[1], O_RDONLY | (has_option("direct") ? O_DIRECT : 0) | (has_option("nonblock") ? O_NONBLOCK : 0));
  if (descriptor < 0) return 2;
  file_size = lseek(descriptor, 0, SEEK_END);
  pthread_t threads[kThreadCount];
  for (long index = 0; index < kThreadCount; ++index)
    pthread_create(&threads[index], NULL, run_batches, (void*)index);
  for (int index = 0; index < kThreadCount; ++index) pthread_join(threads[index], NULL);
  return 0;
}
