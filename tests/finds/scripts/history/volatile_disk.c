// A FUSE file system with one file, "disk", that models a volatile write cache over BACKING_FILE.
// Usage: volatile_disk BACKING_FILE MOUNT_POINT MAX_FLUSH_DELAY_US
// stat("power_off") makes all I/O fail. stat("power_on") reverts a random subset of the unflushed sectors.
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

struct Undo {
  struct Undo* older;
  uint64_t sequence, offset, size;
  char data[];
};

static int backing_descriptor, max_flush_delay_us, is_off;
static uint64_t last_sequence, boot_count;
static struct Undo* newest;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static void revert_writes(void) {
  const int mode = rand() % 4;  // 0: everything, 1: whole writes, 2: 4 KiB blocks, 3: rare sectors.
  uint64_t reverted_bytes = 0;
  while (newest) {
    struct Undo* undo = newest;
    const uint64_t step = mode < 2 ? undo->size : mode == 2 ? 4096 : 512;
    for (uint64_t offset = 0; offset < undo->size; offset += step) {
      if (mode != 0 && rand() % (mode == 3 ? 200 : 2) != 0) continue;
      reverted_bytes += pwrite(backing_descriptor, undo->data + offset, step, undo->offset + offset);
    }
    newest = undo->older;
    free(undo);
  }
  fprintf(stderr, "mode %d reverted %lu bytes\n", mode, reverted_bytes);
}

static int get_attributes(const char* path, struct stat* status, struct fuse_file_info* file) {
  fstat(backing_descriptor, status);
  if (strcmp(path, "/") == 0) status->st_mode = S_IFDIR | 0755;
  if (strcmp(path, "/") == 0 || strcmp(path, "/disk") == 0) return 0;
  pthread_mutex_lock(&mutex);
  if (strcmp(path, "/power_off") == 0) is_off = 1, ++boot_count;
  if (strcmp(path, "/power_on") == 0 && is_off) revert_writes(), is_off = 0;
  pthread_mutex_unlock(&mutex);
  return -ENOENT;
}

static int open_file(const char* path, struct fuse_file_info* file) {
  file->direct_io = 1;
  file->fh = boot_count;
  return 0;
}

static int read_file(const char* path, char* data, size_t size, off_t offset, struct fuse_file_info* file) {
  return file->fh != boot_count ? -EIO : pread(backing_descriptor, data, size, offset);
}

static int write_file(const char* path, const char* data, size_t size, off_t offset,
                      struct fuse_file_info* file) {
  int result = -EIO;
  pthread_mutex_lock(&mutex);
  if (file->fh == boot_count) {
    struct Undo* undo = malloc(sizeof(*undo) + size);
    *undo = (struct Undo){newest, ++last_sequence, offset, size};
    pread(backing_descriptor, undo->data, size, offset);
    newest = undo;
    result = pwrite(backing_descriptor, data, size, offset);
  }
  pthread_mutex_unlock(&mutex);
  return result;
}

static int sync_file(const char* path, int is_data_only, struct fuse_file_info* file) {
  pthread_mutex_lock(&mutex);
  const uint64_t sequence = last_sequence;
  pthread_mutex_unlock(&mutex);
  usleep(rand() % max_flush_delay_us);
  pthread_mutex_lock(&mutex);
  const int result = file->fh == boot_count ? 0 : -EIO;
  for (struct Undo** link = &newest; result == 0 && *link;) {
    struct Undo* undo = *link;
    if (undo->sequence > sequence) {
      link = &undo->older;
    } else {
      *link = undo->older;
      free(undo);
    }
  }
  pthread_mutex_unlock(&mutex);
  return result;
}

int main(int argc, char** argv) {
  static const struct fuse_operations operations = {.getattr = get_attributes,
                                                    .open = open_file,
                                                    .read = read_file,
                                                    .write = write_file,
                                                    .fsync = sync_file};
  if (argc != 4 || (backing_descriptor = open(argv[1], O_RDWR)) < 0) return 2;
  max_flush_delay_us = atoi(argv[3]);
  srand(getpid());
  char* arguments[] = {argv[0], "-f", argv[2], NULL};
  return fuse_main(3, arguments, &operations, NULL);
}
