// Usage: store_after_fstat PATH DURATION_S INDEX fstat|pread.
// With INDEX 0, extends the file by 16 bytes at a time. Otherwise stores 2 into byte `size - INDEX` of a
// mapping, where `size` is from fstat or from a pread to the end of the file, calls msync, and prints the
// offset of each store that has succeeded.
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

enum { kRecordSize = 16, kMappingSize = 1 << 20 };

static sigjmp_buf jump_buffer;

static double get_time(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static void handle_signal(int number) { siglongjmp(jump_buffer, 1); }

int main(int argc, char** argv) {
  static char record[kRecordSize], buffer[kMappingSize];
  static volatile off_t last_size;
  static volatile double access_time;
  static const char* volatile access_name;
  const int index = atoi(argv[3]);
  const int uses_pread = strcmp(argv[4], "pread") == 0;
  const int descriptor = open(argv[1], index == 0 ? O_WRONLY : O_RDWR);
  const double deadline = get_time() + atof(argv[2]);
  if (descriptor < 0) return 2;
  setlinebuf(stdout);
  srandom(getpid());
  memset(record, 1, sizeof(record));
  while (index == 0 && get_time() < deadline) {
    if (write(descriptor, record, sizeof(record)) != sizeof(record)) return 2;
    usleep(random() % 1000000);
  }
  if (index == 0) return 0;
  char* mapping = mmap(NULL, kMappingSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  signal(SIGBUS, handle_signal);
  if (sigsetjmp(jump_buffer, 1)) {
    printf("SIGBUS after %.3f s in the %s at size %ld\n", get_time() - access_time, access_name, last_size);
  }
  while (get_time() < deadline) {
    struct stat status;
    usleep(random() % 20000);
    access_time = get_time();
    access_name = "load";
    if (last_size != 0 && ((volatile char*)mapping)[last_size - kRecordSize] != 1) return 3;
    if (!uses_pread && fstat(descriptor, &status) != 0) return 2;
    if (uses_pread && (status.st_size = pread(descriptor, buffer, kMappingSize, 0)) < 0) return 2;
    if (status.st_size == last_size) continue;
    last_size = status.st_size;
    access_time = get_time();
    access_name = "store";
    ((volatile char*)mapping)[last_size - index] = 2;
    struct statx cached = {0};
    statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &cached);
    if (msync(mapping, kMappingSize, MS_SYNC) != 0) return 2;
    printf("%ld %.3f reported size %ld, kernel size %llu\n", last_size - index, get_time(), last_size,
           cached.stx_size);
  }
  return 0;
}
