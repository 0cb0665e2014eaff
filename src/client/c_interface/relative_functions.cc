// The C functions whose paths are relative to a directory's inode.
#include "client/c_interface/conversions.h"
#include "client/threaded_client.h"

using namespace fairfs;

int fairfs_stat_at(fairfs_client* client, uint64_t directory, const char* path, int follow_symlink,
                   fairfs_attributes* attributes, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr);
  fairfs_client relative_client{CreateRelativeClient(*client->client, FileId{directory})};
  return fairfs_stat(&relative_client, path, follow_symlink, attributes, call);
}

int fairfs_list_directory_at(fairfs_client* client, uint64_t directory, const char* path,
                             fairfs_entry_visitor visit, void* user_data, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr);
  fairfs_client relative_client{CreateRelativeClient(*client->client, FileId{directory})};
  return fairfs_list_directory(&relative_client, path, visit, user_data, call);
}

int fairfs_make_directory_at(fairfs_client* client, uint64_t directory, const char* path, uint32_t mode,
                             uint64_t* inode, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && path != nullptr && inode != nullptr);
  const Result<FileAttributes> created =
      GetRuntime(*client->client)
          .CallMetadata(MakeNodeRequest{{}, {FileId{directory}, path}, FileType::kDirectory, mode},
                        ConvertCallOptions(call));
  if (created) *inode = created->inode;
  return ReportResult(created);
}

int fairfs_remove_directory_at(fairfs_client* client, uint64_t directory, const char* path,
                               const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr);
  fairfs_client relative_client{CreateRelativeClient(*client->client, FileId{directory})};
  return fairfs_remove_directory(&relative_client, path, call);
}

int fairfs_set_attributes_at(fairfs_client* client, uint64_t directory, const char* path,
                             const fairfs_attribute_changes* changes, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr);
  fairfs_client relative_client{CreateRelativeClient(*client->client, FileId{directory})};
  return fairfs_set_attributes(&relative_client, path, changes, call);
}

int fairfs_rename_at(fairfs_client* client, uint64_t source_directory, const char* source,
                     uint64_t destination_directory, const char* destination, int may_replace,
                     const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && source != nullptr && destination != nullptr);
  const RenameRequest request{{},
                              {FileId{source_directory}, source},
                              {FileId{destination_directory}, destination},
                              may_replace != 0 ? RenameMode::kReplace : RenameMode::kNoReplace};
  return ReportResult(GetRuntime(*client->client).CallMetadata(request, ConvertCallOptions(call)));
}
