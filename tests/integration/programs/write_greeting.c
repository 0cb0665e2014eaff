/* Writes the file /greeting through the installed C interface. */
#include <fairfs/fairfs.h>
#include <stdio.h>

int main(void) {
  const fairfs_client_options options = {0};
  fairfs_client* client = NULL;
  fairfs_file* file = NULL;
  if (fairfs_connect(&options, &client) ||
      fairfs_open(client, "/greeting", FAIRFS_OPEN_WRITE | FAIRFS_OPEN_CREATE, 0644, NULL, &file, NULL) ||
      fairfs_write(file, 0, "hello", 5, NULL) || fairfs_close(file, NULL)) {
    fprintf(stderr, "%s\n", fairfs_get_error_message());
    return 1;
  }
  fairfs_disconnect(client);
  return 0;
}
