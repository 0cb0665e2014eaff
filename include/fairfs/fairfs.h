/* The C interface of fairfs. Link with -lfairfs. Every function is thread-safe. See docs/library.md.
 *
 * A function that returns int returns 0 or an error code; fairfs_get_error_message describes the error.
 * `call` may be NULL for the defaults. A zero-initialized options struct also selects the defaults. */
#ifndef FAIRFS_FAIRFS_H_
#define FAIRFS_FAIRFS_H_

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(readability-identifier-naming) */

typedef struct fairfs_client fairfs_client;
typedef struct fairfs_file fairfs_file;
typedef struct fairfs_cancellation fairfs_cancellation;

/* Errors. The codes are those of fairfs::ErrorCode in result.h. */

typedef enum {
  FAIRFS_RETRYABLE,       /* The operation had no effect. */
  FAIRFS_OUTCOME_UNKNOWN, /* It may have taken effect, or may still do so. */
  FAIRFS_PERMANENT,
} fairfs_error_class;

fairfs_error_class fairfs_classify_error(int error);
int fairfs_convert_to_errno(int error);
/* Describes the last error on this thread. Valid until the thread's next call or completion. */
const char* fairfs_get_error_message(void);

/* Clients. */

#define FAIRFS_NO_TIMEOUT INT64_MAX

typedef struct {
  const char* config_path; /* Default: $FAIRFS_CONFIG. */
  const char* job;         /* Default: $FAIRFS_JOB, else the Slurm job, else the user's job. */
  uint32_t thread_count;   /* Default: 1. */
  int64_t timeout_ms;      /* Default: 5 minutes. */
} fairfs_client_options;

typedef struct {
  int64_t timeout_ms;
  fairfs_cancellation* cancellation;
} fairfs_call_options;

int fairfs_connect(const fairfs_client_options* options, fairfs_client** client);
/* The client's open files stay usable. */
void fairfs_disconnect(fairfs_client* client);

fairfs_cancellation* fairfs_create_cancellation(void);
/* Makes the operations that were given `cancellation` complete soon. */
void fairfs_cancel(fairfs_cancellation* cancellation);
void fairfs_destroy_cancellation(fairfs_cancellation* cancellation);

/* Names and attributes. */

typedef struct {
  uint64_t inode;
  uint32_t mode; /* As st_mode, with the type. */
  uint32_t link_count;
  uint32_t uid;
  uint32_t gid;
  uint64_t size;
  int is_size_exact; /* Only a listing returns lower bounds. */
  int64_t access_time_ns;
  int64_t modification_time_ns;
  int64_t change_time_ns;
} fairfs_attributes;

/* NULL fields are left unchanged. */
typedef struct {
  const uint32_t* mode;
  const uint32_t* uid;
  const uint32_t* gid;
  const int64_t* access_time_ns;
  const int64_t* modification_time_ns;
} fairfs_attribute_changes;

/* Zero leaves the choice to the file system. */
typedef struct {
  uint32_t stripe_unit;
  uint32_t stripe_count;
} fairfs_layout;

typedef struct {
  uint64_t capacity_bytes;
  uint64_t free_bytes;
  uint64_t file_count;
} fairfs_usage;

/* Runs on the calling thread for each entry, in order of name. A nonzero result ends the listing. */
typedef int (*fairfs_entry_visitor)(void* user_data, const char* name, const fairfs_attributes* attributes);

int fairfs_stat(fairfs_client* client, const char* path, int follow_symlink, fairfs_attributes* attributes,
                const fairfs_call_options* call);
int fairfs_list_directory(fairfs_client* client, const char* path, fairfs_entry_visitor visit,
                          void* user_data, const fairfs_call_options* call);
int fairfs_make_directory(fairfs_client* client, const char* path, uint32_t mode,
                          const fairfs_call_options* call);
int fairfs_remove_directory(fairfs_client* client, const char* path, const fairfs_call_options* call);
/* Removes an entry of any type, with its contents. Follows no symlink, and keeps what is moved out of `path`
 * meanwhile. The timeout applies to each entry. */
int fairfs_remove_tree(fairfs_client* client, const char* path, const fairfs_call_options* call);
int fairfs_unlink(fairfs_client* client, const char* path, const fairfs_call_options* call);
int fairfs_rename(fairfs_client* client, const char* source, const char* destination, int may_replace,
                  const fairfs_call_options* call);
int fairfs_link(fairfs_client* client, const char* source, const char* destination,
                const fairfs_call_options* call);
int fairfs_make_symlink(fairfs_client* client, const char* target, const char* path,
                        const fairfs_call_options* call);
/* Stores the target with a terminating NUL. A capacity of 4096 always suffices. */
int fairfs_read_link(fairfs_client* client, const char* path, char* target, size_t capacity,
                     const fairfs_call_options* call);
int fairfs_truncate(fairfs_client* client, const char* path, uint64_t size, const fairfs_call_options* call);
int fairfs_set_attributes(fairfs_client* client, const char* path, const fairfs_attribute_changes* changes,
                          const fairfs_call_options* call);
/* Gives a new directory the owner, group, mode, ACLs and readable user attributes of the directory `source`,
 * and the layout, pools and trash times that it has. A caller who may not set the owner stays the owner. One
 * who may not set the group grants nobody else new access. */
int fairfs_copy_permissions(fairfs_client* client, const char* source, const char* destination,
                            const fairfs_call_options* call);

/* As the functions without `_at`, but a relative path starts at the directory with the given inode number,
 * and an empty one names that directory. A directory that has been removed gives the error for ESTALE. */
int fairfs_stat_at(fairfs_client* client, uint64_t directory, const char* path, int follow_symlink,
                   fairfs_attributes* attributes, const fairfs_call_options* call);
int fairfs_list_directory_at(fairfs_client* client, uint64_t directory, const char* path,
                             fairfs_entry_visitor visit, void* user_data, const fairfs_call_options* call);
int fairfs_make_directory_at(fairfs_client* client, uint64_t directory, const char* path, uint32_t mode,
                             uint64_t* inode, const fairfs_call_options* call);
int fairfs_remove_directory_at(fairfs_client* client, uint64_t directory, const char* path,
                               const fairfs_call_options* call);
int fairfs_set_attributes_at(fairfs_client* client, uint64_t directory, const char* path,
                             const fairfs_attribute_changes* changes, const fairfs_call_options* call);
int fairfs_rename_at(fairfs_client* client, uint64_t source_directory, const char* source,
                     uint64_t destination_directory, const char* destination, int may_replace,
                     const fairfs_call_options* call);
int fairfs_copy_permissions_at(fairfs_client* client, uint64_t source_directory, const char* source,
                               uint64_t destination_directory, const char* destination,
                               const fairfs_call_options* call);

int fairfs_get_layout(fairfs_client* client, const char* path, fairfs_layout* layout,
                      const fairfs_call_options* call);
int fairfs_set_layout(fairfs_client* client, const char* path, const fairfs_layout* layout,
                      const fairfs_call_options* call);
int fairfs_get_usage(fairfs_client* client, fairfs_usage* usage, const fairfs_call_options* call);

/* Jobs. These need the cluster key. A reservation or limit of 0 is none. */

int fairfs_set_job(fairfs_client* client, const char* name, double weight, uint64_t reservation_bytes_per_s,
                   uint64_t limit_bytes_per_s, const fairfs_call_options* call);
int fairfs_remove_job(fairfs_client* client, const char* name, const fairfs_call_options* call);

/* Files. A buffer must stay valid until its operation completes, and is not touched afterwards. */

enum {
  FAIRFS_OPEN_READ = 1,
  FAIRFS_OPEN_WRITE = 2,
  FAIRFS_OPEN_CREATE = 4,
  FAIRFS_OPEN_EXCLUSIVE = 8,
  FAIRFS_OPEN_TRUNCATE = 16,
};

typedef struct {
  const char* job;             /* Default: the client's. */
  const fairfs_layout* layout; /* For a new file. Default: its directory's. */
  /* If not zero, writes complete once they are copied, with at most this many bytes unacknowledged.
   * fairfs_sync or fairfs_close is then the acknowledgement, and reports any error. */
  uint64_t write_behind_bytes;
} fairfs_open_options;

typedef struct {
  uint64_t offset;
  void* data;
  size_t length;
  size_t read_length; /* Set by a successful read. */
} fairfs_extent;

/* Runs on an event-loop thread, where only the _async functions may be called. `byte_count` is the total that
 * was read or written. It runs exactly if the function that started the operation returned 0. */
typedef void (*fairfs_completion)(void* user_data, int error, size_t byte_count);

/* `mode` applies to a new file, with no umask. `options` may be NULL. */
int fairfs_open(fairfs_client* client, const char* path, int flags, uint32_t mode,
                const fairfs_open_options* options, fairfs_file** file, const fairfs_call_options* call);
/* Waits for the file's operations, and releases its locks and `file` itself, also on an error. */
int fairfs_close(fairfs_file* file, const fairfs_call_options* call);

/* `*read_length` is less than `length` only at the end of the file. */
int fairfs_read(fairfs_file* file, uint64_t offset, void* data, size_t length, size_t* read_length,
                const fairfs_call_options* call);
/* Returns once all of `data` is on stable storage on two servers. */
int fairfs_write(fairfs_file* file, uint64_t offset, const void* data, size_t length,
                 const fairfs_call_options* call);
int fairfs_read_list(fairfs_file* file, fairfs_extent* extents, size_t count,
                     const fairfs_call_options* call);
int fairfs_write_list(fairfs_file* file, const fairfs_extent* extents, size_t count,
                      const fairfs_call_options* call);
/* Writes at the end of the file, atomically with respect to other appends. `offset` may be NULL. */
int fairfs_append(fairfs_file* file, const void* data, size_t length, uint64_t* offset,
                  const fairfs_call_options* call);

int fairfs_read_async(fairfs_file* file, uint64_t offset, void* data, size_t length, fairfs_completion done,
                      void* user_data, const fairfs_call_options* call);
int fairfs_write_async(fairfs_file* file, uint64_t offset, const void* data, size_t length,
                       fairfs_completion done, void* user_data, const fairfs_call_options* call);
/* `extents` must stay valid until the completion. */
int fairfs_read_list_async(fairfs_file* file, fairfs_extent* extents, size_t count, fairfs_completion done,
                           void* user_data, const fairfs_call_options* call);
int fairfs_write_list_async(fairfs_file* file, const fairfs_extent* extents, size_t count,
                            fairfs_completion done, void* user_data, const fairfs_call_options* call);

int fairfs_stat_file(fairfs_file* file, fairfs_attributes* attributes, const fairfs_call_options* call);
int fairfs_truncate_file(fairfs_file* file, uint64_t size, const fairfs_call_options* call);
/* Waits for the file's earlier writes, and records the size and the modification time in the inode. */
int fairfs_sync(fairfs_file* file, const fairfs_call_options* call);

typedef enum { FAIRFS_UNLOCK, FAIRFS_LOCK_SHARED, FAIRFS_LOCK_EXCLUSIVE } fairfs_lock_mode;

/* Sets an advisory lock on [begin, end), which `file` owns. It conflicts with fcntl locks on mounts. */
int fairfs_set_lock(fairfs_file* file, int lock_mode, uint64_t begin, uint64_t end, int wait,
                    const fairfs_call_options* call);

/* NOLINTEND(readability-identifier-naming) */

#ifdef __cplusplus
}
#endif

#endif /* FAIRFS_FAIRFS_H_ */
