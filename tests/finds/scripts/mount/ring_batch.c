// Usage: ring_batch PATH SETUP_FLAGS OPEN_FLAGS ENTRY_FLAGS BATCH_SIZE READ_SIZE
// Submits 50 batches of reads, of which every second one passes the end of the file. Counts wrong results.
#include <fcntl.h>
#include <linux/io_uring.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 7) return 2;
  struct io_uring_params parameters = {.flags = atoi(argv[2])};
  const int file = open(argv[1], O_RDONLY | atoi(argv[3]));
  const int ring = syscall(SYS_io_uring_setup, 64, &parameters);
  const int batch_size = atoi(argv[5]), read_size = atoi(argv[6]);
  struct stat attributes;
  if (file < 0 || ring < 0 || fstat(file, &attributes) != 0) return perror("setup"), 2;
  char* queues =
      mmap(0, parameters.cq_off.cqes + 128 * 16 + 64 * 4, PROT_READ | PROT_WRITE, MAP_SHARED, ring, 0);
  struct io_uring_sqe* entries = mmap(0, 64 * 64, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  unsigned* tail = (unsigned*)(queues + parameters.sq_off.tail);
  unsigned* array = (unsigned*)(queues + parameters.sq_off.array);
  unsigned* head = (unsigned*)(queues + parameters.cq_off.head);
  unsigned* completion_tail = (unsigned*)(queues + parameters.cq_off.tail);
  struct io_uring_cqe* completions = (void*)(queues + parameters.cq_off.cqes);
  char* buffer = aligned_alloc(4096, (size_t)batch_size * read_size);
  int wrong_count = 0, read_count = 0, last_result = 0, last_expected = 0;
  for (int round = 0; round < 50; ++round) {
    for (int index = 0; index < batch_size; ++index) {
      const int is_short = read_count++ % 2 == 0;
      const unsigned slot = (*tail + index) % 64;
      array[slot] = slot;
      entries[slot] = (struct io_uring_sqe){.opcode = IORING_OP_READ,
                                            .flags = atoi(argv[4]),
                                            .fd = file,
                                            .off = is_short ? attributes.st_size - 1024 : 0,
                                            .addr = (size_t)buffer + (size_t)index * read_size,
                                            .len = read_size,
                                            .user_data = is_short ? 1024 : read_size};
    }
    __atomic_store_n(tail, *tail + batch_size, __ATOMIC_RELEASE);
    syscall(SYS_io_uring_enter, ring, batch_size, 0, IORING_ENTER_SQ_WAKEUP, 0, 0);
    for (int index = 0; index < batch_size; ++index) {
      while (*head == __atomic_load_n(completion_tail, __ATOMIC_ACQUIRE))
        syscall(SYS_io_uring_enter, ring, 0, 1, IORING_ENTER_GETEVENTS, 0, 0);
      const struct io_uring_cqe completion = completions[*head % 128];
      __atomic_store_n(head, *head + 1, __ATOMIC_RELEASE);
      if (completion.res == (int)completion.user_data) continue;
      ++wrong_count;
      last_result = completion.res;
      last_expected = completion.user_data;
    }
  }
  printf("%d of %d results are wrong", wrong_count, read_count);
  if (wrong_count != 0) printf(", the last: expected %d, got %d", last_expected, last_result);
  return wrong_count != 0;
}
