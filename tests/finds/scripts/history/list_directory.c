// Usage: list_directory CONFIG PATH THREAD_COUNT LISTINGS_PER_THREAD
// Waits for a line on standard input. Then each thread lists PATH, and prints a line for each listing.
#include <fairfs/fairfs.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

static fairfs_client* client;
static const char* path;
static int listing_count;
static pthread_barrier_t barrier;

static int count_entry(void* count, const char* name, const fairfs_attributes* attributes) {
  ++*(int*)count;
  return 0;
}

static void* run_listings(void* unused) {
  pthread_barrier_wait(&barrier);
  for (int index = 0; index < listing_count; ++index) {
    int entry_count = 0;
    const int code = fairfs_list_directory(client, path, count_entry, &entry_count, NULL);
    dprintf(1, "%d %d\n", code, entry_count);
  }
  return NULL;
}

int main(int argc, char** argv) {
  const fairfs_client_options options = {.config_path = argv[1], .thread_count = 1};
  fairfs_attributes attributes;
  path = argv[2];
  const int thread_count = atoi(argv[3]);
  listing_count = atoi(argv[4]);
  if (fairfs_connect(&options, &client) != 0 || fairfs_stat(client, path, 0, &attributes, NULL) != 0)
    return 2;
  pthread_t threads[thread_count];
  pthread_barrier_init(&barrier, NULL, thread_count + 1);
  for (int index = 0; index < thread_count; ++index)
    pthread_create(&threads[index], NULL, run_listings, NULL);
  getchar();
  pthread_barrier_wait(&barrier);
  for (int index = 0; index < thread_count; ++index) pthread_join(threads[index], NULL);
  return 0;
}
