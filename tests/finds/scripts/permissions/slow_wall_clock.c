// An LD_PRELOAD library that subtracts 30 s from CLOCK_REALTIME while the file FLAG_PATH exists.
#define _GNU_SOURCE
#include <errno.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int status = syscall(SYS_clock_gettime, clock_id, time);
  const int error_number = errno;
  if (status == 0 && clock_id == CLOCK_REALTIME && access(FLAG_PATH, F_OK) == 0) time->tv_sec -= 30;
  errno = error_number;
  return status;
}
