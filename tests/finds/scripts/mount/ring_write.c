// Usage: ring_write DIRECTORY_ON_A DIRECTORY_ON_B MODE.
#define _GNU_SOURCE
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>
static struct io_uring ring;
static int write_record(int file_index, const char* record, int flags) {
  struct io_uring_sqe* entry = io_uring_get_sqe(&ring);
  struct io_uring_cqe* completion;
  io_uring_prep_write(entry, file_index, record, 4, -1);
  entry->flags |= IOSQE_FIXED_FILE;
  entry->rw_flags = flags;
  io_uring_submit(&ring);
  while (io_uring_wait_cqe(&ring, &completion)) {
  }
  const int result = completion->res;
  io_uring_cqe_seen(&ring, completion);
  return result;
}
int main(int argc, char** argv) {
  const int directory_a = open(argv[1], O_PATH), directory_b = open(argv[2], O_PATH);
  const int files[] = {openat(directory_a, "data", O_RDWR | O_CREAT, 0644),
                       openat(directory_a, "log", O_RDWR | O_CREAT, 0644)};
  const int other = openat(directory_b, "data", O_RDWR);
  if (io_uring_queue_init(64, &ring, 0) || io_uring_register_files(&ring, files, 2)) return 2;
  char record[4], actual[64] = "";
  memcpy(record, "log\n", 4);
  write_record(1, record, strstr(argv[3], "control") ? 0 : RWF_APPEND);
  if (write(other, "old1old2", 8) != 8) return 2;
  memcpy(record, "NEW1", 4);
  const int result = write_record(0, record, 0);
  if (pread(other, actual, 63, 0) < 0) return 2;
  printf("%s: the write at position 0 returned %d; expected NEW1old2, got %s\n", argv[3], result, actual);
  return result == 4 && strcmp(actual, "NEW1old2") != 0;
}
