/* Closes a handle that holds a lock, and then asks for that lock from another client.
 * argv[1] is "cancel", "timeout" or "plain". In mode "timeout", it waits for a line before and after the
 * close. */
#include <fairfs/fairfs.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define CHECK(call) \
  if ((call) != 0) fprintf(stderr, "%s: %s\n", #call, fairfs_get_error_message()), exit(2)

static void wait_for_line(const char* prompt) {
  puts(prompt);
  fflush(stdout);
  getchar();
}

int main(int argument_count, char** arguments) {
  const char* mode = arguments[argument_count - 1];
  const int flags = FAIRFS_OPEN_READ | FAIRFS_OPEN_WRITE | FAIRFS_OPEN_CREATE;
  fairfs_client *holder, *waiter;
  fairfs_file *locked_file, *log_file, *waiting_file;
  CHECK(fairfs_connect(NULL, &holder));
  CHECK(fairfs_connect(NULL, &waiter));
  CHECK(fairfs_open(holder, "/log", flags, 0644, NULL, &log_file, NULL)); /* Keeps the session alive. */
  CHECK(fairfs_open(holder, mode, flags, 0644, NULL, &locked_file, NULL));
  CHECK(fairfs_set_lock(locked_file, FAIRFS_LOCK_EXCLUSIVE, 0, 100, 0, NULL));
  CHECK(fairfs_write(locked_file, 0, "data", 4, NULL));

  fairfs_call_options close_options = {0};
  if (strcmp(mode, "cancel") == 0) {
    close_options.cancellation = fairfs_create_cancellation();
    fairfs_cancel(close_options.cancellation);
  } else if (strcmp(mode, "timeout") == 0) {
    close_options.timeout_ms = 500;
    wait_for_line("locked");
  }
  const int close_error = fairfs_close(locked_file, &close_options);
  fprintf(stderr, "%s: fairfs_close returned %d (class %d: %s)\n", mode, close_error,
          fairfs_classify_error(close_error), close_error ? fairfs_get_error_message() : "");
  if (strcmp(mode, "timeout") == 0) wait_for_line("closed");

  const fairfs_call_options lock_options = {.timeout_ms = 45000}; /* Over twice the session timeout. */
  CHECK(fairfs_open(waiter, mode, flags, 0644, NULL, &waiting_file, NULL));
  const int lock_error = fairfs_set_lock(waiting_file, FAIRFS_LOCK_EXCLUSIVE, 0, 100, 1, &lock_options);
  puts(lock_error ? "not granted within 45 s" : "granted");
  return 0;
}
