// Runs one process for each ROLE:PATH on a file that only grows. Readers and mappings use only bytes below a
// size whose write or ftruncate has returned, so no call may fail.
// Usage: growing_file SECONDS EXIT_CONDITION ROLE:PATH...   (EXIT_CONDITION is error, stall or none)
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kMappingLength = 1 << 28, kPageSize = 4096, kRecordSize = 100 };
static const double kStallSeconds = 1.4;

static struct {
  pthread_mutex_t growth_mutex;
  _Atomic long size, call_count, error_count, stall_count;
} * shared;
static sigjmp_buf jump;

static double get_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static void handle_sigbus(int number) { siglongjmp(jump, number); }

static void check_result(const char* role, long expected, long actual) {
  if (expected == actual) return;
  const char* const format = actual < 0 ? "%s: expected %ld, got %ld: %m\n" : "%s: expected %ld, got %ld\n";
  printf(format, role, expected, actual);
  ++shared->error_count;
}

static void grow_file(const char* role, int descriptor) {
  char record[kRecordSize];
  memset(record, 'x', sizeof(record));
  pthread_mutex_lock(&shared->growth_mutex);
  if (strcmp(role, "ftruncate") == 0) {
    check_result(role, 0, ftruncate(descriptor, shared->size + kRecordSize));
  } else {
    check_result(role, kRecordSize, pwrite(descriptor, record, kRecordSize, shared->size));
  }
  shared->size += kRecordSize;
  pthread_mutex_unlock(&shared->growth_mutex);
}

static void load_through_new_mapping(const char* path, int flags, long offset) {
  const int descriptor = open(path, flags);
  volatile char* const mapping = mmap(NULL, offset + 1, PROT_READ, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) exit(2);
  close(descriptor);
  (void)mapping[offset];
  munmap((char*)mapping, offset + 1);
}

static void run_role(const char* role, const char* path, int index, double end_time, const char* condition) {
  const int flags = strcmp(role, "map-readonly") == 0 ? O_RDONLY : O_RDWR;
  const int descriptor = open(path, strcmp(role, "append") == 0 ? O_WRONLY | O_APPEND : flags);
  const int output = memfd_create("output", 0);
  const int is_mapped = strcmp(role, "store") == 0 || strcmp(role, "load") == 0;
  volatile char* const mapping =
      is_mapped ? mmap(NULL, kMappingLength, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0) : NULL;
  if (descriptor < 0 || mapping == MAP_FAILED) exit(2);
  signal(SIGBUS, handle_sigbus);
  srandom(getpid());
  while (get_time() < end_time && !(strcmp(condition, "error") == 0 && shared->error_count > 0) &&
         !(strcmp(condition, "stall") == 0 && shared->stall_count > 0)) {
    usleep(random() % 4000);
    const volatile double start_time = get_time();
    const volatile long offset = shared->size - 1 - index;
    if (sigsetjmp(jump, 1) != 0) {
      printf("%s: SIGBUS at offset %ld, below the acknowledged size %ld\n", role, offset, shared->size);
      ++shared->error_count;
    } else if (strcmp(role, "store") == 0) {
      ++mapping[offset];
      check_result(role, 0, msync((char*)mapping + offset / kPageSize * kPageSize, kPageSize, MS_SYNC));
    } else if (strcmp(role, "load") == 0) {
      (void)mapping[offset];
    } else if (strcmp(role, "sendfile") == 0) {
      lseek(output, 0, SEEK_SET);
      check_result(role, 1, sendfile(output, descriptor, &(off_t){offset}, 1));
    } else if (strncmp(role, "map-", 4) == 0) {
      load_through_new_mapping(path, strcmp(role, "map-readonly") == 0 ? O_RDONLY : O_RDWR, offset);
    } else if (strcmp(role, "overwrite") == 0) {
      check_result(role, 1, pwrite(descriptor, "x", 1, offset));
    } else if (strcmp(role, "open") == 0) {
      check_result(role, 0, close(open(path, O_RDWR)));
    } else {
      grow_file(role, descriptor);
    }
    ++shared->call_count;
    if (get_time() - start_time > kStallSeconds) {
      printf("%s: one call took %.1f s\n", role, get_time() - start_time);
      ++shared->stall_count;
    }
  }
  exit(0);
}

int main(int count, char** arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  shared = mmap(NULL, sizeof(*shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutex_init(&shared->growth_mutex, &attributes);
  const int descriptor = open(strchr(arguments[3], ':') + 1, O_WRONLY | O_CREAT | O_EXCL, 0644);
  if (descriptor < 0) return 2;
  grow_file("pwrite", descriptor);
  close(descriptor);
  const double end_time = get_time() + atof(arguments[1]);
  for (int index = 3; index < count; ++index) {
    if (fork() != 0) continue;
    char* const path = strchr(arguments[index], ':');
    *path = '\0';
    run_role(arguments[index], path + 1, index, end_time, arguments[2]);
  }
  int status, has_failed = 0;
  while (wait(&status) > 0) has_failed |= status != 0;
  printf("call_count=%ld error_count=%ld stall_count=%ld\n", shared->call_count, shared->error_count,
         shared->stall_count);
  return has_failed ? 2 : 0;
}
