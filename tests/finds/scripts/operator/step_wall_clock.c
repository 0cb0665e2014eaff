// An LD_PRELOAD library that adds the int64 seconds in the file $WALL_CLOCK_FILE to CLOCK_REALTIME.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t* offset_s;
static int (*real_clock_gettime)(clockid_t, struct timespec*);

__attribute__((constructor)) static void map_offset(void) {
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  const int descriptor = open(getenv("WALL_CLOCK_FILE"), O_RDONLY);
  offset_s = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int status =
      real_clock_gettime ? real_clock_gettime(clock_id, time) : syscall(SYS_clock_gettime, clock_id, time);
  if (status == 0 && clock_id == CLOCK_REALTIME && offset_s) time->tv_sec += *offset_s;
  return status;
}
