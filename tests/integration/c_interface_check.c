/* Exercises libfairfs.so from C against the cluster in FAIRFS_CONFIG. The argument selects a scenario. */
#include <errno.h>
#include <fairfs/fairfs.h>
#include <fcntl.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(condition) \
  if (!(condition)) exit_with_failure(__LINE__, #condition)

enum {
  CREATE_FLAGS = FAIRFS_OPEN_READ | FAIRFS_OPEN_WRITE | FAIRFS_OPEN_CREATE,
  PIECE_SIZE = 47008,
  PIECE_COUNT = 100
};

static void exit_with_failure(int line, const char* condition) {
  fprintf(stderr, "line %d: %s is false; last error: %s\n", line, condition, fairfs_get_error_message());
  exit(1);
}

static fairfs_file* open_file(fairfs_client* client, const char* path) {
  fairfs_file* file = NULL;
  CHECK(fairfs_open(client, path, CREATE_FLAGS, 0640, NULL, &file, NULL) == 0);
  return file;
}

static int append_name(void* names, const char* name, const fairfs_attributes* attributes) {
  sprintf((char*)names + strlen(names), "%s%s ", name, S_ISLNK(attributes->mode) ? "@" : "");
  return 0;
}

static void check_names(fairfs_client* client) {
  CHECK(fairfs_make_directory(client, "/names", 0755, NULL) == 0);
  CHECK(fairfs_close(open_file(client, "/names/a"), NULL) == 0);
  CHECK(fairfs_make_symlink(client, "b", "/names/link", NULL) == 0);
  CHECK(fairfs_rename(client, "/names/a", "/names/b", 0, NULL) == 0);
  CHECK(fairfs_link(client, "/names/b", "/names/c", NULL) == 0);
  CHECK(fairfs_truncate(client, "/names/c", 7, NULL) == 0);
  const uint32_t mode = 0600;
  CHECK(fairfs_set_attributes(client, "/names/c", &(fairfs_attribute_changes){.mode = &mode}, NULL) == 0);
  fairfs_attributes attributes;
  CHECK(fairfs_stat(client, "/names/link", 1, &attributes, NULL) == 0);
  CHECK(attributes.mode == (S_IFREG | 0600) && attributes.size == 7 && attributes.link_count == 2);
  char text[64] = "";
  CHECK(fairfs_list_directory(client, "/names", append_name, text, NULL) == 0 &&
        strcmp(text, "b c link@ ") == 0);
  CHECK(fairfs_read_link(client, "/names/link", text, sizeof(text), NULL) == 0 && strcmp(text, "b") == 0);
  CHECK(fairfs_convert_to_errno(fairfs_read_link(client, "/names/link", text, 1, NULL)) == EINVAL);
  CHECK(fairfs_convert_to_errno(fairfs_remove_directory(client, "/names", NULL)) == ENOTEMPTY);
  const int error = fairfs_unlink(client, "/names/missing", NULL);
  CHECK(fairfs_convert_to_errno(error) == ENOENT && fairfs_classify_error(error) == FAIRFS_PERMANENT);
  CHECK(strstr(fairfs_get_error_message(), "missing") != NULL);
  CHECK(fairfs_convert_to_errno(fairfs_unlink(client, NULL, NULL)) == EINVAL);
}

typedef struct {
  fairfs_file* file;
  char* data;
  size_t next_index;
  sem_t finished;
} write_chain;

/* Starts each write from the completion of the previous one. */
static void write_next_piece(void* user_data, int error, size_t byte_count) {
  write_chain* chain = user_data;
  CHECK(error == 0 && byte_count == PIECE_SIZE);
  const size_t offset = chain->next_index++ * PIECE_SIZE;
  if (offset < (size_t)PIECE_SIZE * PIECE_COUNT) {
    CHECK(fairfs_write_async(chain->file, offset, chain->data + offset, PIECE_SIZE, write_next_piece, chain,
                             NULL) == 0);
  } else {
    CHECK(fairfs_convert_to_errno(fairfs_sync(chain->file, NULL)) == EPERM);
    sem_post(&chain->finished);
  }
}

static void check_data(fairfs_client* client) {
  const size_t size = (size_t)PIECE_SIZE * PIECE_COUNT;
  write_chain chain = {.file = open_file(client, "/data"), .data = malloc(size)};
  char* copy = malloc(size + 10);
  for (size_t index = 0; index < size; ++index) chain.data[index] = (char)(index % 251);
  sem_init(&chain.finished, 0, 0);
  write_next_piece(&chain, 0, PIECE_SIZE);
  sem_wait(&chain.finished);

  fairfs_file* reader = open_file(client, "/data");
  size_t length = 0;
  CHECK(fairfs_read(reader, 0, copy, size + 10, &length, NULL) == 0);
  CHECK(length == size && memcmp(copy, chain.data, size) == 0);
  uint64_t offset = 0;
  CHECK(fairfs_append(reader, "end", 3, &offset, NULL) == 0 && offset == size);
  CHECK(fairfs_write_list(reader, (fairfs_extent[]){{1, "a", 1}, {2, "b", 1}}, 2, NULL) == 0);
  fairfs_extent extents[] = {{1, copy, 2}, {size, copy + 2, 10}};
  CHECK(fairfs_read_list(chain.file, extents, 2, NULL) == 0);
  CHECK(extents[0].read_length == 2 && extents[1].read_length == 3 && memcmp(copy, "abend", 5) == 0);
  CHECK(fairfs_close(reader, NULL) == 0 && fairfs_close(chain.file, NULL) == 0);
  free(copy);
  free(chain.data);
}

static void check_locks(fairfs_client* client) {
  fairfs_file* holder = open_file(client, "/lock");
  fairfs_file* waiter = open_file(client, "/lock");
  CHECK(fairfs_set_lock(holder, FAIRFS_LOCK_EXCLUSIVE, 0, 10, 0, NULL) == 0);
  CHECK(fairfs_convert_to_errno(fairfs_set_lock(waiter, FAIRFS_LOCK_SHARED, 5, 6, 0, NULL)) == EAGAIN);
  CHECK(fairfs_close(holder, NULL) == 0);
  CHECK(fairfs_set_lock(waiter, FAIRFS_LOCK_SHARED, 5, 6, 0, NULL) == 0);
  CHECK(fairfs_close(waiter, NULL) == 0);
}

typedef struct {
  int error;
  sem_t finished;
} completion_result;

static void record_completion(void* user_data, int error, size_t byte_count) {
  (void)byte_count;
  completion_result* result = user_data;
  result->error = error;
  sem_post(&result->finished);
}

static void check_fork(fairfs_client* client) {
  fairfs_usage usage;
  fairfs_file* file = open_file(client, "/fork");
  const pid_t child = fork();
  if (child == 0) {
    const int error = fairfs_get_usage(client, &usage, NULL);
    completion_result result = {0};
    sem_init(&result.finished, 0, 0);
    CHECK(fairfs_write_async(file, 0, "a", 1, record_completion, &result, NULL) == 0);
    CHECK(sem_trywait(&result.finished) == 0 && fairfs_convert_to_errno(result.error) == EPERM);
    fairfs_disconnect(client);
    _exit(fairfs_convert_to_errno(error) == EPERM ? 0 : 1);
  }
  int status = -1;
  CHECK(waitpid(child, &status, 0) == child && status == 0);
  CHECK(fairfs_get_usage(client, &usage, NULL) == 0 && usage.capacity_bytes > 0);
  CHECK(fairfs_close(file, NULL) == 0);
}

/* The test pauses the storage servers between the two lines that this prints. */
static void check_disconnect(fairfs_client* unused_client) {
  (void)unused_client;
  fairfs_client* client = NULL;
  CHECK(fairfs_connect(NULL, &client) == 0);
  fairfs_file* file = open_file(client, "/disconnect");
  CHECK(puts("written") >= 0 && fflush(stdout) == 0 && getchar() == '\n');
  completion_result result = {0};
  sem_init(&result.finished, 0, 0);
  CHECK(fairfs_write_async(file, 0, "a", 1, record_completion, &result, NULL) == 0);
  CHECK(fairfs_close(file, &(fairfs_call_options){.timeout_ms = 200}) != 0);
  fairfs_disconnect(client);
  CHECK(puts("timed out") >= 0 && fflush(stdout) == 0 && getchar() == '\n');
  alarm(120);
  CHECK(sem_wait(&result.finished) == 0 && result.error == 0);
}

/* The test pauses the storage servers between the two lines that this prints. The write is larger than the
 * socket buffers, so any later access to its unmapped buffer is a crash or a failed system call. */
static void check_timeout(fairfs_client* client) {
  const size_t size = (size_t)64 << 20;
  fairfs_file* file = open_file(client, "/timeout");
  char* data = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memset(data, 'a', size);
  CHECK(fairfs_write(file, 0, data, size, NULL) == 0);
  CHECK(puts("written") >= 0 && fflush(stdout) == 0 && getchar() == '\n');
  const int error = fairfs_write(file, 0, data, size, &(fairfs_call_options){.timeout_ms = 200});
  CHECK(error != 0 && fairfs_classify_error(error) == FAIRFS_OUTCOME_UNKNOWN);
  CHECK(mprotect(data, size, PROT_NONE) == 0);
  CHECK(puts("timed out") >= 0 && fflush(stdout) == 0 && getchar() == '\n');
  char* copy = malloc(size);
  size_t length = 0;
  CHECK(fairfs_write(file, size, "a", 1, NULL) == 0);
  CHECK(fairfs_read(file, 1, copy, size, &length, NULL) == 0);
  CHECK(length == size && copy[0] == 'a' && memcmp(copy, copy + 1, size - 1) == 0);
  CHECK(fairfs_close(file, NULL) == 0);
  free(copy);
}

/* Leaves exactly `count` descriptors free. */
static void limit_free_descriptors(int count) {
  struct rlimit limit;
  CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  for (limit.rlim_cur = 0; count > 0 || fcntl((int)limit.rlim_cur, F_GETFD) >= 0; ++limit.rlim_cur)
    count -= fcntl((int)limit.rlim_cur, F_GETFD) < 0;
  CHECK(setrlimit(RLIMIT_NOFILE, &limit) == 0);
}

/* With too few descriptors each call fails with EMFILE. With fewer than one for each server, all succeed. */
static void check_descriptors(fairfs_client* unused_client) {
  (void)unused_client;
  enum { SIZE = 8 << 20, LOOP_DESCRIPTOR_COUNT = 4 };
  char* data = malloc(SIZE);
  char* copy = malloc(SIZE);
  for (int count = 0; count <= LOOP_DESCRIPTOR_COUNT + 4; ++count) {
    limit_free_descriptors(count);
    fairfs_client* client = NULL;
    fairfs_file* file = NULL;
    int result = fairfs_connect(&(fairfs_client_options){.thread_count = 1}, &client);
    if (result == 0) result = fairfs_open(client, "/descriptors", CREATE_FLAGS, 0640, NULL, &file, NULL);
    if (count < LOOP_DESCRIPTOR_COUNT + 2) {
      CHECK(fairfs_convert_to_errno(result) == EMFILE);
    } else {
      size_t length = 0;
      memset(data, count, SIZE);
      CHECK(result == 0 && fairfs_write(file, 0, data, SIZE, NULL) == 0);
      CHECK(fairfs_read(file, 0, copy, SIZE, &length, NULL) == 0);
      CHECK(length == SIZE && memcmp(data, copy, SIZE) == 0 && fairfs_close(file, NULL) == 0);
    }
    fairfs_disconnect(client);
  }
  free(data);
  free(copy);
}

int main(int argument_count, char** arguments) {
  const struct {
    const char* name;
    void (*check)(fairfs_client*);
  } scenarios[] = {{"names", check_names},
                   {"data", check_data},
                   {"locks", check_locks},
                   {"fork", check_fork},
                   {"descriptors", check_descriptors},
                   {"disconnect", check_disconnect},
                   {"timeout", check_timeout}};
  for (size_t index = 0; argument_count == 2 && index < sizeof(scenarios) / sizeof(scenarios[0]); ++index) {
    if (strcmp(arguments[1], scenarios[index].name) != 0) continue;
    fairfs_client* client = NULL;
    CHECK(fairfs_connect(&(fairfs_client_options){.thread_count = 2}, &client) == 0);
    scenarios[index].check(client);
    fairfs_disconnect(client);
    return 0;
  }
  fputs("usage: c_interface_check names|data|locks|fork|descriptors|disconnect|timeout\n", stderr);
  return 2;
}
