/* Starts an asynchronous write in a forked child, and prints its outcome. With an argument, the child
 * connects again. */
#include <fairfs/fairfs.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static atomic_int completion_count;

static void count_completion(void* user_data, int error, size_t byte_count) { ++completion_count; }

static fairfs_file* open_file(void) {
  fairfs_client* client;
  fairfs_file* file = NULL;
  if (fairfs_connect(NULL, &client) == 0)
    fairfs_open(client, "/file", FAIRFS_OPEN_WRITE | FAIRFS_OPEN_CREATE, 0644, NULL, &file, NULL);
  return file;
}

int main(int argument_count, char** arguments) {
  fairfs_file* file = open_file();
  if (file == NULL) return 2;
  if (fork() != 0) return wait(NULL) < 0;
  if (argument_count > 1) file = open_file();
  const fairfs_call_options options = {.timeout_ms = 2000};
  const int error = fairfs_write_async(file, 0, "data", 4, count_completion, NULL, &options);
  sleep(6);
  printf("%d %d\n", error, completion_count);
  fflush(stdout);
  _exit(0);
}
