/* Writes 8-byte extents at a stride of 64 bytes with one fairfs_write_list, and then syncs.
 * Arguments: the extent count, write_behind_bytes, and the client's timeout in ms. */
#include <fairfs/fairfs.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  const size_t extent_count = atol(arguments[1]);
  const fairfs_open_options open_options = {.write_behind_bytes = atol(arguments[2])};
  const fairfs_client_options client_options = {.timeout_ms = atol(arguments[3])};
  fairfs_client* client;
  fairfs_file* file;
  if (fairfs_connect(&client_options, &client) != 0 ||
      fairfs_open(client, "/column", FAIRFS_OPEN_WRITE | FAIRFS_OPEN_CREATE, 0644, &open_options, &file,
                  NULL) != 0)
    return 2;
  static char value[] = "12345678";
  fairfs_extent* extents = calloc(extent_count, sizeof(*extents));
  for (size_t index = 0; index < extent_count; ++index)
    extents[index] = (fairfs_extent){64 * index, value, 8};
  const time_t start_time = time(NULL);
  int error = fairfs_write_list(file, extents, extent_count, NULL);
  if (error == 0) error = fairfs_sync(file, NULL);
  fprintf(stderr, "%zu extents, write_behind_bytes %s: %ld s\n", extent_count, arguments[2],
          time(NULL) - start_time);
  printf("%s\n", error == 0 ? "success" : fairfs_get_error_message());
  fflush(stdout);
  _exit(0);
}
