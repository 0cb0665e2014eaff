// Usage: ring_append DIRECTORY INDEX MODE. Appends each record to `log`, and writes it to a private copy.
#define _GNU_SOURCE
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  if (chdir(argv[1])) return 2;
  const int files[] = {open("log", O_WRONLY), open(argv[2], O_WRONLY | O_CREAT, 0644)};
  struct io_uring ring;
  struct io_uring_cqe* completion;
  if (io_uring_queue_init(strstr(argv[3], "control") ? 64 : 1, &ring, 0) ||
      io_uring_register_files(&ring, files, 2))
    return 2;
  getchar();
  for (int index = 0; index < 2; ++index) {
    struct io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_write(entry, index, argv[2], 1, 0);
    entry->flags |= IOSQE_FIXED_FILE | IOSQE_ASYNC;
    entry->rw_flags = index == 0 ? RWF_APPEND : 0;
    entry->user_data = index;
    io_uring_submit(&ring);
  }
  for (int index = 0; index < 2; ++index) {
    while (io_uring_wait_cqe(&ring, &completion)) {
    }
    if (completion->user_data == 0 && completion->res == 1) fputs(argv[2], stdout);
    io_uring_cqe_seen(&ring, completion);
  }
}
