// Usage: follow_size write|read PATH DURATION_S.
// A writer extends the file by one page at a time. A reader loads the last byte of the size from fstat.
#define _GNU_SOURCE
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static sigjmp_buf jump_buffer;

static double get_time(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static void handle_signal(int number) { siglongjmp(jump_buffer, 1); }

int main(int argc, char** argv) {
  static char page[4096];
  static struct stat status;
  static volatile double stat_time, load_time;
  static volatile long count;
  const int is_writer = strcmp(argv[1], "write") == 0;
  const int descriptor = open(argv[2], is_writer ? O_WRONLY : O_RDONLY);
  const double deadline = get_time() + atof(argv[3]);
  if (descriptor < 0) return 2;
  setlinebuf(stdout);
  memset(page, 1, sizeof(page));
  while (is_writer && get_time() < deadline) {
    if (write(descriptor, page, sizeof(page)) != sizeof(page)) return 2;
    usleep(random() % 20000);
  }
  if (is_writer) return 0;
  volatile char* mapping = mmap(NULL, 1L << 30, PROT_READ, MAP_SHARED, descriptor, 0);
  signal(SIGBUS, handle_signal);
  srandom(getpid());
  if (sigsetjmp(jump_buffer, 1)) {
    const double load_s = get_time() - load_time;
    struct statx cached = {0};
    statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &cached);
    printf("%s load time=%.3f fstat_size=%ld kernel_size=%llu fstat_s=%.3f load_s=%.3f\n",
           load_s < 0.4 ? "SIGBUS_AT_ONCE" : "SIGBUS", load_time, status.st_size, cached.stx_size,
           load_time - stat_time, load_s);
  }
  for (; get_time() < deadline; ++count) {
    usleep(random() % 5000);
    stat_time = get_time();
    if (fstat(descriptor, &status) != 0) return 2;
    load_time = get_time();
    if (status.st_size != 0 && mapping[status.st_size - 1] != 1)
      printf("WRONG_DATA load time=%.3f fstat_size=%ld\n", load_time, status.st_size);
  }
  printf("COUNT slots %ld\n", count);
  return 0;
}
