// Usage: ring_read DIRECTORY MODE. Prints the count of failed reads.
#define _GNU_SOURCE
#include <fcntl.h>
#include <liburing.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
enum { kBlockSize = 65536, kReadCount = 64 };
static void* update_counter(void* mapping) {
  for (;; usleep(1000)) {
    ++*(char*)mapping;
    msync(mapping, 4096, MS_SYNC);
  }
}
int main(int argc, char** argv) {
  const char* mode = argv[2];
  if (chdir(argv[1])) return 2;
  int source = open("input", O_RDONLY | (strstr(mode, "direct") ? O_DIRECT : 0) |
                                 (strstr(mode, "nonblock") ? O_NONBLOCK : 0));
  char* mapping =
      mmap(0, kBlockSize * kReadCount, PROT_READ | PROT_WRITE, MAP_SHARED, open("mapped", O_RDWR), 0);
  if (!strstr(mode, "control")) {
    memset(mapping, 1, strstr(mode, "into") ? kBlockSize * kReadCount : 1);
    msync(mapping, kBlockSize * kReadCount, MS_SYNC);
  }
  sleep(2);
  if (strstr(mode, "concurrent") && !strstr(mode, "control")) {
    pthread_t thread;
    pthread_create(&thread, 0, update_counter, mapping);
  }
  char* buffer = strstr(mode, "into") ? mapping : aligned_alloc(4096, kBlockSize * kReadCount);
  struct io_uring ring;
  struct io_uring_cqe* completion;
  if (io_uring_queue_init(strstr(mode, "small") ? 8 : 128, &ring, 0)) return 2;
  int failure_count = 0, last_error = 0, round_count = strstr(mode, "rounds") ? 10 : 1;
  for (int round = 0; round < round_count; ++round) {
    if (strstr(mode, "select")) {
      io_uring_prep_provide_buffers(io_uring_get_sqe(&ring), buffer, kBlockSize, kReadCount, 0, 0);
      io_uring_submit(&ring);
      io_uring_wait_cqe(&ring, &completion);
      io_uring_cqe_seen(&ring, completion);
    }
    for (int index = 0; index < kReadCount; ++index) {
      struct io_uring_sqe* entry = io_uring_get_sqe(&ring);
      io_uring_prep_read(entry, source, buffer + index * kBlockSize, kBlockSize, index * kBlockSize);
      if (strstr(mode, "async")) entry->flags |= IOSQE_ASYNC;
      if (strstr(mode, "select")) {
        entry->flags |= IOSQE_BUFFER_SELECT;
        entry->addr = 0;
      }
      io_uring_submit(&ring);
    }
    for (int index = 0; index < kReadCount; ++index) {
      while (io_uring_wait_cqe(&ring, &completion)) {
      }
      if (completion->res != kBlockSize) {
        ++failure_count;
        last_error = completion->res;
      }
      io_uring_cqe_seen(&ring, completion);
    }
    if (!strstr(mode, "control")) {
      ++mapping[0];
      msync(mapping, 4096, MS_SYNC);
    }
  }
  printf("%s: expected 0 failed reads, got %d of %d (%s)\n", mode, failure_count, kReadCount * round_count,
         strerror(-last_error));
  return failure_count != 0;
}
