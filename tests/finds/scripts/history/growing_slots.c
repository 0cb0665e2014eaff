// Writes disjoint slots of a growing shared file, and reads the slots that others have completed.
// Usage: growing_slots DIRECTORY STATE_FILE DURATION_S SLOT_SIZE WRITE_METHODS READ_METHODS
// Write methods: w (pwrite), s (store if the slot is inside the file), a (fallocate, then store),
// f (fallocate, then pwrite), d (as s, with a delay before msync), i (AIO), e (sendfile),
// c (copy_file_range from a private file), p (as s, by a pread from that file into the mapping).
// Read methods: r (pread), l (load), e (sendfile), z (SEEK_END), i (AIO), c (copy_file_range to a private
// file), k (pwrite from the mapping to that file), t (fstat).
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { kSlotCount = 256, kMaxSlotSize = 65536 };

struct State {
  uint64_t next_number;
  volatile char is_complete[1 << 22];
};

static sigjmp_buf jump_buffer;
static const char* volatile step;
static double step_time;
static char label[256];

static double get_time(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static void print_event(const char* kind, long value) {
  printf("%s %s value=%ld %s start=%.3f duration=%.3f\n", kind, step, value, label, step_time,
         get_time() - step_time);
}

static void begin_step(const char* name) {
  if (step && get_time() - step_time > 2) print_event("STALL", 0);
  step = name;
  step_time = get_time();
}

static void handle_signal(int number) { siglongjmp(jump_buffer, 1); }

static void fill_slot(char* data, size_t size, uint64_t number) {
  for (size_t index = 0; index < size; ++index) data[index] = 1 + (number * 7 + index) % 251;
}

static off_t get_size(int descriptor) {
  struct stat status = {0};
  begin_step("fstat");
  if (fstat(descriptor, &status) != 0) print_event("ERROR", errno);
  return status.st_size;
}

static ssize_t run_aio(int opcode, int descriptor, char* data, size_t size, off_t offset) {
  static aio_context_t context;
  struct iocb block = {.aio_lio_opcode = opcode,
                       .aio_fildes = descriptor,
                       .aio_buf = (uint64_t)data,
                       .aio_nbytes = size,
                       .aio_offset = offset};
  struct iocb* pointer = &block;
  struct io_event event;
  if (!context) syscall(SYS_io_setup, 1, &context);
  if (syscall(SYS_io_submit, context, 1, &pointer) != 1) return -1;
  while (syscall(SYS_io_getevents, context, 1, 1, &event, NULL) != 1) continue;
  if (event.res < 0) errno = -event.res;
  return event.res < 0 ? -1 : event.res;
}

int main(int argc, char** argv) {
  static char expected[kMaxSlotSize], actual[kMaxSlotSize], path[4096];
  static int descriptor = -1;
  static char* mapping;
  static uint64_t epoch, count;
  struct State* state = mmap(NULL, sizeof(*state), 3, MAP_SHARED, open(argv[2], O_RDWR), 0);
  const double deadline = get_time() + atof(argv[3]);
  const size_t size = atoi(argv[4]);
  const int sink = memfd_create("sink", 0);
  sprintf(path, "%s/private-%d", argv[1], getpid());
  const int private_descriptor = open(path, O_RDWR | O_CREAT, 0644);
  setlinebuf(stdout);
  srandom(getpid());
  signal(SIGBUS, handle_signal);
  if (sigsetjmp(jump_buffer, 1)) {
    struct statx cached = {0};
    statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &cached);
    print_event(get_time() - step_time < 0.4 ? "SIGBUS_AT_ONCE" : "SIGBUS", cached.stx_size);
  }
  for (; get_time() < deadline; ++count) {
    const uint64_t number = __sync_fetch_and_add(&state->next_number, 1) ^ 5;
    if (descriptor < 0 || epoch != number / kSlotCount || random() % 10 == 0) {
      begin_step("reopen");
      if (descriptor >= 0) munmap(mapping, size * kSlotCount), close(descriptor);
      epoch = number / kSlotCount;
      sprintf(path, "%s/%lu", argv[1], epoch);
      if ((descriptor = open(path, O_RDWR | O_CREAT, 0644)) < 0) return print_event("ERROR", errno), 1;
      mapping = mmap(NULL, size * kSlotCount, 3, MAP_SHARED, descriptor, 0);
    }
    off_t offset = number % kSlotCount * size;
    const char method = argv[5][random() % strlen(argv[5])];
    sprintf(label, "file=%lu offset=%ld method=%c", epoch, offset, method);
    fill_slot(expected, size, number);
    begin_step("fallocate");
    if (strchr("af", method) && fallocate(descriptor, 0, offset, size)) print_event("ERROR", errno);
    off_t private_offset = 0;
    ssize_t written_size = size;
    if (strchr("cp", method) && pwrite(private_descriptor, expected, size, 0) != size) return 1;
    if (strchr("asdp", method) && get_size(descriptor) >= offset + size) {
      begin_step(method == 'p' ? "read_into_mapping" : "store");
      if (method != 'p') memcpy(mapping + offset, expected, size);
      if (method == 'p' && pread(private_descriptor, mapping + offset, size, 0) != size) {
        print_event("ERROR", errno);
        continue;
      }
      if (method == 'd') usleep(random() % 100000);
      begin_step("msync");
      if (msync(mapping, size * kSlotCount, MS_SYNC)) written_size = -1;
    } else if (method == 'i') {
      begin_step("aio_write");
      written_size = run_aio(IOCB_CMD_PWRITE, descriptor, expected, size, offset);
    } else if (method == 'e') {
      begin_step("sendfile_in");
      if (pwrite(sink, expected, size, 0) != size) return 1;
      lseek(descriptor, offset, SEEK_SET);
      written_size = sendfile(descriptor, sink, &private_offset, size);
    } else if (method == 'c') {
      begin_step("copy_in");
      written_size = copy_file_range(private_descriptor, &private_offset, descriptor, &offset, size, 0);
    } else {
      begin_step("pwrite");
      written_size = pwrite(descriptor, expected, size, offset);
    }
    if (written_size != size) {
      print_event(written_size < 0 ? "ERROR" : "SHORT", written_size < 0 ? errno : written_size);
      continue;
    }
    state->is_complete[number] = strcmp(step, "pwrite") ? method : 'w';
    uint64_t other = epoch * kSlotCount + kSlotCount;
    for (int round = 0; round < 2; ++round) {
      do --other;
      while (other + 1 > epoch * kSlotCount && (!state->is_complete[other] || (round && random() % 3)));
      if (other + 1 == epoch * kSlotCount) break;
      offset = other % kSlotCount * size;
      sprintf(label, "file=%lu offset=%ld writer=%c", epoch, offset, state->is_complete[other]);
      fill_slot(expected, size, other);
      const char read_method = argv[6][random() % strlen(argv[6])];
      ssize_t length = size;
      if (read_method == 'z' || read_method == 't') {
        begin_step("lseek");
        length = read_method == 'z' ? lseek(descriptor, 0, SEEK_END) : get_size(descriptor);
        if (length < offset + size || length > size * kSlotCount) print_event("WRONG_SIZE", length);
        continue;
      } else if (read_method == 'l') {
        begin_step("load");
        memcpy(actual, mapping + offset, size);
      } else if (read_method == 'i') {
        begin_step("aio_read");
        length = run_aio(IOCB_CMD_PREAD, descriptor, actual, size, offset);
      } else if (read_method == 'c' || read_method == 'k') {
        begin_step(read_method == 'c' ? "copy_out" : "write_from_mapping");
        private_offset = 0;
        length = read_method == 'c'
                     ? copy_file_range(descriptor, &offset, private_descriptor, &private_offset, size, 0)
                     : pwrite(private_descriptor, mapping + offset, size, 0);
        if (length > 0) length = pread(private_descriptor, actual, length, 0);
      } else if (read_method == 'e') {
        begin_step("sendfile");
        lseek(sink, 0, SEEK_SET);
        if ((length = sendfile(sink, descriptor, &offset, size)) > 0) length = pread(sink, actual, length, 0);
      } else {
        begin_step("pread");
        length = pread(descriptor, actual, size, offset);
      }
      if (length != size) {
        print_event(length < 0 ? "ERROR" : "SHORT", length < 0 ? errno : length);
      } else if (memcmp(actual, expected, size)) {
        print_event("WRONG_DATA", actual[size - 1]);
      }
    }
  }
  printf("COUNT slots %lu\n", count);
  return 0;
}
