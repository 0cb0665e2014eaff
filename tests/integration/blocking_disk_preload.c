/* Preloaded into a storage server: denies io_uring, and blocks the flushes of a file while PATH.blocked
 * exists. */
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int io_uring_queue_init(void) { return -EPERM; }

int fdatasync(int descriptor) {
  char link[64];
  char path[PATH_MAX] = "";
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof(path) - sizeof(".blocked")) > 0) {
    strcat(path, ".blocked");
    while (access(path, F_OK) == 0) usleep(10000);
  }
  return (int)syscall(SYS_fdatasync, descriptor);
}
