// A FUSE file system with one file, "disk", that passes I/O through to BACKING_FILE and injects faults.
// Usage: fault_disk BACKING_FILE CONTROL_FILE MOUNT_POINT. CONTROL_FILE holds a struct Control.
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

struct Range {
  uint64_t begin, end;
};

struct Control {
  struct Range read_error;   // Reads that overlap the range fail with EIO.
  struct Range write_error;  // Writes that overlap the range fail with EIO.
  struct Range read_hang;    // Reads that overlap the range block until the range is cleared.
  struct Range write_hang;   // Writes that overlap the range block until the range is cleared.
  uint64_t blocked_count;    // The number of operations that have blocked.
  uint64_t error_count;      // The number of operations that have failed.
};

static int backing_descriptor;
static volatile struct Control* control;

static int has_overlap(volatile struct Range* range, off_t offset, size_t size) {
  return (uint64_t)offset < range->end && range->begin < offset + size;
}

static int inject_fault(volatile struct Range* hang, volatile struct Range* error, off_t offset,
                        size_t size) {
  if (has_overlap(hang, offset, size)) __sync_fetch_and_add(&control->blocked_count, 1);
  while (has_overlap(hang, offset, size)) usleep(10000);
  if (!has_overlap(error, offset, size)) return 0;
  __sync_fetch_and_add(&control->error_count, 1);
  return -EIO;
}

static int get_attributes(const char* path, struct stat* status, struct fuse_file_info* file) {
  fstat(backing_descriptor, status);
  if (strcmp(path, "/") == 0) status->st_mode = S_IFDIR | 0755;
  return strcmp(path, "/") == 0 || strcmp(path, "/disk") == 0 ? 0 : -ENOENT;
}

static int open_file(const char* path, struct fuse_file_info* file) {
  file->direct_io = 1;
  return 0;
}

static int read_file(const char* path, char* data, size_t size, off_t offset, struct fuse_file_info* file) {
  if (inject_fault(&control->read_hang, &control->read_error, offset, size) != 0) return -EIO;
  const ssize_t result = pread(backing_descriptor, data, size, offset);
  return result < 0 ? -errno : result;
}

static int write_file(const char* path, const char* data, size_t size, off_t offset,
                      struct fuse_file_info* file) {
  if (inject_fault(&control->write_hang, &control->write_error, offset, size) != 0) return -EIO;
  const ssize_t result = pwrite(backing_descriptor, data, size, offset);
  return result < 0 ? -errno : result;
}

static int sync_file(const char* path, int is_data_only, struct fuse_file_info* file) { return 0; }

int main(int argc, char** argv) {
  static const struct fuse_operations operations = {.getattr = get_attributes,
                                                    .open = open_file,
                                                    .read = read_file,
                                                    .write = write_file,
                                                    .fsync = sync_file};
  if (argc != 4) return 2;
  backing_descriptor = open(argv[1], O_RDWR);
  control = mmap(NULL, sizeof(*control), PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[2], O_RDWR), 0);
  if (backing_descriptor < 0 || control == MAP_FAILED) return 1;
  char* arguments[] = {argv[0], "-f", argv[3], NULL};
  return fuse_main(3, arguments, &operations, NULL);
}
