/* Starts an asynchronous write, closes the file with a shorter timeout, disconnects, and prints the
 * result of the close and the completion count. It waits for a line before the write and after the
 * disconnection. */
#include <fairfs/fairfs.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

static atomic_int completion_count;

static void count_completion(void* user_data, int error, size_t byte_count) { ++completion_count; }

static void wait_for_line(const char* prompt) {
  puts(prompt);
  fflush(stdout);
  getchar();
}

int main(void) {
  fairfs_client* client;
  fairfs_file* file;
  if (fairfs_connect(NULL, &client) != 0 ||
      fairfs_open(client, "/file", FAIRFS_OPEN_WRITE | FAIRFS_OPEN_CREATE, 0644, NULL, &file, NULL) != 0)
    return 2;
  wait_for_line("opened");
  const fairfs_call_options write_options = {.timeout_ms = 5000};
  const fairfs_call_options close_options = {.timeout_ms = 1000};
  if (fairfs_write_async(file, 0, "data", 4, count_completion, NULL, &write_options) != 0) return 2;
  const int error = fairfs_close(file, &close_options);
  fairfs_disconnect(client);
  wait_for_line("disconnected");
  sleep(10);
  printf("%d %d\n", error, completion_count);
  return 0;
}
