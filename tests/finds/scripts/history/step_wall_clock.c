// An LD_PRELOAD library that adds the int64 seconds in the file WALL_CLOCK_OFFSET_PATH to CLOCK_REALTIME.
// Absolute timeouts on that clock follow a step, as they do in the kernel.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static int64_t zero_offset;
static volatile int64_t* offset_s = &zero_offset;

__attribute__((constructor)) static void map_offset(void) {
  const int descriptor = open(getenv("WALL_CLOCK_OFFSET_PATH"), O_RDONLY);
  offset_s = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

static int read_real_clock(clockid_t clock_id, struct timespec* time) {
  static int (*next)(clockid_t, struct timespec*);
  if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
  return next(clock_id, time);
}

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int status = read_real_clock(clock_id, time);
  if (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE) time->tv_sec += *offset_s;
  return status;
}

int gettimeofday(struct timeval* time, void* zone) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  *time = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return result ? (*result = now.tv_sec) : now.tv_sec;
}

// Converts `deadline` to the real clock. Returns 1 if it was shortened, so that the offset is read again.
static int convert_deadline(const struct timespec* deadline, struct timespec* converted) {
  struct timespec now;
  read_real_clock(CLOCK_REALTIME, &now);
  const int is_shortened = deadline->tv_sec - *offset_s > now.tv_sec + 1;
  *converted = is_shortened ? (struct timespec){now.tv_sec + 1, now.tv_nsec}
                            : (struct timespec){deadline->tv_sec - *offset_s, deadline->tv_nsec};
  return is_shortened;
}

int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                           const struct timespec* deadline) {
  if (deadline->tv_sec < 100000000)
    return pthread_cond_clockwait(condition, mutex, CLOCK_MONOTONIC, deadline);
  struct timespec converted;
  const int is_shortened = convert_deadline(deadline, &converted);
  const int status = pthread_cond_clockwait(condition, mutex, CLOCK_REALTIME, &converted);
  return status == ETIMEDOUT && is_shortened ? 0 : status;
}

long syscall(long number, ...) {
  static long (*next)(long, ...);
  if (!next) next = dlsym(RTLD_NEXT, "syscall");
  long values[6];
  va_list list;
  va_start(list, number);
  for (int index = 0; index < 6; ++index) values[index] = va_arg(list, long);
  va_end(list);
  const int is_realtime = number == SYS_futex && (values[1] & FUTEX_CLOCK_REALTIME) && values[3];
  for (;;) {
    struct timespec converted;
    const int is_shortened = is_realtime && convert_deadline((struct timespec*)values[3], &converted);
    const long result = next(number, values[0], values[1], values[2],
                             is_realtime ? (long)&converted : values[3], values[4], values[5]);
    if (!is_shortened || result != -1 || errno != ETIMEDOUT) return result;
  }
}
