/* Prints the median number of milliseconds by which a waiting call exceeds its timeout.
 * With an argument the call is a read, which must have no server to answer it; otherwise it waits for a lock.
 */
#include <fairfs/fairfs.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { kTrialCount = 31 };

static long get_time_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static int compare_delays(const void* first, const void* second) {
  return *(const long*)first - *(const long*)second;
}

int main(int argument_count, char** arguments) {
  const int flags = FAIRFS_OPEN_READ | FAIRFS_OPEN_WRITE | FAIRFS_OPEN_CREATE;
  fairfs_client* client;
  fairfs_file *holder, *waiter;
  if (fairfs_connect(NULL, &client) != 0 ||
      fairfs_open(client, "/file", flags, 0644, NULL, &holder, NULL) != 0 ||
      fairfs_open(client, "/file", flags, 0644, NULL, &waiter, NULL) != 0 ||
      fairfs_set_lock(holder, FAIRFS_LOCK_EXCLUSIVE, 0, 1, 0, NULL) != 0)
    return 2;
  long delays[kTrialCount];
  for (int trial = 0; trial < kTrialCount; ++trial) {
    const fairfs_call_options options = {.timeout_ms = 300 + 7 * trial};
    const long start_time = get_time_ms();
    char byte;
    size_t length;
    const int error = argument_count > 1 ? fairfs_read(waiter, 0, &byte, 1, &length, &options)
                                         : fairfs_set_lock(waiter, FAIRFS_LOCK_EXCLUSIVE, 0, 1, 1, &options);
    if (error == 0) return 2;
    delays[trial] = get_time_ms() - start_time - options.timeout_ms;
  }
  qsort(delays, kTrialCount, sizeof(*delays), compare_delays);
  printf("%ld\n", delays[kTrialCount / 2]);
  fflush(stdout);
  _Exit(0);
}
