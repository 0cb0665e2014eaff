/* Usage: create_files DIRECTORY FILE_COUNT THREAD_COUNT
 *
 * Creates FILE_COUNT files in DIRECTORY and exits without closing them. The leader must then assume that they
 * hold data, so their removal costs the same as that of written files, but they take one request and no disk
 * space. */
#include <fairfs/fairfs.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static fairfs_client* client;
static const char* directory;
static atomic_long remaining_count;

static void CheckResult(int error, const char* operation) {
  if (error == 0) return;
  fprintf(stderr, "%s failed: %s\n", operation, fairfs_get_error_message());
  _exit(1);
}

static void* CreateFiles(void* unused) {
  for (long index; (index = remaining_count--) > 0;) {
    char path[300];
    snprintf(path, sizeof(path), "%s/%ld", directory, index);
    fairfs_file* file;
    CheckResult(fairfs_open(client, path, FAIRFS_OPEN_WRITE | FAIRFS_OPEN_CREATE, 0644, NULL, &file, NULL),
                "fairfs_open");
  }
  return unused;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  directory = arguments[1];
  remaining_count = atol(arguments[2]);
  const int thread_count = atoi(arguments[3]);
  CheckResult(fairfs_connect(NULL, &client), "fairfs_connect");
  CheckResult(fairfs_make_directory(client, directory, 0755, NULL), "fairfs_make_directory");
  pthread_t* threads = calloc(thread_count, sizeof(pthread_t));
  for (int index = 0; index < thread_count; ++index) pthread_create(&threads[index], NULL, CreateFiles, NULL);
  for (int index = 0; index < thread_count; ++index) pthread_join(threads[index], NULL);
  _exit(0);
}
