// The C functions that take a client.
#include <cstring>

#include "client/c_interface/conversions.h"
#include "client/threaded_client.h"
#include "client/tree_remover.h"

using namespace fairfs;

namespace {

std::optional<uint32_t> ConvertNumber(const uint32_t* value) {
  return value == nullptr ? std::nullopt : std::optional(*value);
}

std::optional<FileTime> ConvertTime(const int64_t* time_ns) {
  return time_ns == nullptr ? std::nullopt : std::optional(FileTime(std::chrono::nanoseconds(*time_ns)));
}

}  // namespace

int fairfs_connect(const fairfs_client_options* options, fairfs_client** client) {
  FAIRFS_REQUIRE(client != nullptr);
  ClientOptions converted;
  if (options != nullptr) {
    if (options->config_path != nullptr) converted.config_path = options->config_path;
    if (options->job != nullptr) converted.job = options->job;
    if (options->thread_count != 0) converted.thread_count = options->thread_count;
    converted.timeout = ConvertTimeout(options->timeout_ms).value_or(converted.timeout);
  }
  Result<std::unique_ptr<Client>> connected = Client::Connect(converted);
  *client = connected ? new fairfs_client{std::move(*connected)} : nullptr;
  return ReportResult(connected);
}

void fairfs_disconnect(fairfs_client* client) { delete client; }

int fairfs_stat(fairfs_client* client, const char* path, int follow_symlink, fairfs_attributes* attributes,
                const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && path != nullptr && attributes != nullptr);
  const Result<FileAttributes> result =
      client->client->Stat(path, follow_symlink != 0, ConvertCallOptions(call));
  if (result) *attributes = ConvertAttributes(*result);
  return ReportResult(result);
}

int fairfs_list_directory(fairfs_client* client, const char* path, fairfs_entry_visitor visit,
                          void* user_data, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && path != nullptr && visit != nullptr);
  const Result<std::vector<DirectoryEntry>> entries = client->client->List(path, ConvertCallOptions(call));
  if (!entries) return ReportResult(entries);
  for (const DirectoryEntry& entry : *entries) {
    const fairfs_attributes attributes = ConvertAttributes(entry.attributes);
    if (visit(user_data, entry.name.c_str(), &attributes) != 0) break;
  }
  return 0;
}

int fairfs_make_directory(fairfs_client* client, const char* path, uint32_t mode,
                          const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && path != nullptr);
  return ReportResult(client->client->MakeDirectory(path, mode, ConvertCallOptions(call)));
}

int fairfs_remove_directory(fairfs_client* client, const char* path, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && path != nullptr);
  return ReportResult(client->client->RemoveDirectory(path, ConvertCallOptions(call)));
}

int fairfs_remove_tree(fairfs_client* client, const char* path, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && path != nullptr);
  return ReportResult(
      fairfs::RemoveTree(fairfs::GetRuntime(*client->client), path, ConvertCallOptions(call)));
}

int fairfs_unlink(fairfs_client* client, const char* path, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && path != nullptr);
  return ReportResult(client->client->Unlink(path, ConvertCallOptions(call)));
}

int fairfs_rename(fairfs_client* client, const char* source, const char* destination, int may_replace,
                  const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && source != nullptr && destination != nullptr);
  const RenameMode mode = may_replace != 0 ? RenameMode::kReplace : RenameMode::kNoReplace;
  return ReportResult(client->client->Rename(source, destination, mode, ConvertCallOptions(call)));
}

int fairfs_link(fairfs_client* client, const char* source, const char* destination,
                const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && source != nullptr && destination != nullptr);
  return ReportResult(client->client->Link(source, destination, ConvertCallOptions(call)));
}

int fairfs_make_symlink(fairfs_client* client, const char* target, const char* path,
                        const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && target != nullptr && path != nullptr);
  return ReportResult(client->client->MakeSymlink(target, path, ConvertCallOptions(call)));
}

int fairfs_read_link(fairfs_client* client, const char* path, char* target, size_t capacity,
                     const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && path != nullptr && target != nullptr);
  const Result<std::string> link_target = client->client->ReadLink(path, ConvertCallOptions(call));
  if (!link_target) return ReportResult(link_target);
  FAIRFS_REQUIRE(capacity > link_target->size());
  std::memcpy(target, link_target->c_str(), link_target->size() + 1);
  return 0;
}

int fairfs_truncate(fairfs_client* client, const char* path, uint64_t size, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && path != nullptr);
  return ReportResult(client->client->Truncate(path, size, ConvertCallOptions(call)));
}

int fairfs_set_attributes(fairfs_client* client, const char* path, const fairfs_attribute_changes* changes,
                          const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && path != nullptr && changes != nullptr);
  const AttributeChanges converted{ConvertNumber(changes->mode), ConvertNumber(changes->uid),
                                   ConvertNumber(changes->gid), ConvertTime(changes->access_time_ns),
                                   ConvertTime(changes->modification_time_ns)};
  return ReportResult(client->client->SetAttributes(path, converted, ConvertCallOptions(call)));
}

int fairfs_get_layout(fairfs_client* client, const char* path, fairfs_layout* layout,
                      const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && path != nullptr && layout != nullptr);
  const Result<Layout> result = client->client->GetLayout(path, ConvertCallOptions(call));
  if (result) *layout = {result->stripe_unit, result->stripe_count};
  return ReportResult(result);
}

int fairfs_set_layout(fairfs_client* client, const char* path, const fairfs_layout* layout,
                      const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && path != nullptr && layout != nullptr);
  return ReportResult(
      client->client->SetLayout(path, {layout->stripe_unit, layout->stripe_count}, ConvertCallOptions(call)));
}

int fairfs_get_usage(fairfs_client* client, fairfs_usage* usage, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && usage != nullptr);
  const Result<FileSystemUsage> result = client->client->GetUsage(ConvertCallOptions(call));
  if (result) *usage = {result->capacity_bytes, result->free_bytes, result->file_count};
  return ReportResult(result);
}

int fairfs_set_job(fairfs_client* client, const char* name, double weight, uint64_t reservation_bytes_per_s,
                   uint64_t limit_bytes_per_s, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && name != nullptr);
  return ReportResult(client->client->SetJob(name, {weight, reservation_bytes_per_s, limit_bytes_per_s},
                                             ConvertCallOptions(call)));
}

int fairfs_remove_job(fairfs_client* client, const char* name, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && name != nullptr);
  return ReportResult(client->client->RemoveJob(name, ConvertCallOptions(call)));
}

int fairfs_open(fairfs_client* client, const char* path, int flags, uint32_t mode,
                const fairfs_open_options* options, fairfs_file** file, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(client != nullptr && path != nullptr && file != nullptr);
  FAIRFS_REQUIRE(flags > 0 && flags < 2 * FAIRFS_OPEN_TRUNCATE);
  OpenOptions converted{.read = (flags & FAIRFS_OPEN_READ) != 0,
                        .write = (flags & FAIRFS_OPEN_WRITE) != 0,
                        .create = (flags & FAIRFS_OPEN_CREATE) != 0,
                        .exclusive = (flags & FAIRFS_OPEN_EXCLUSIVE) != 0,
                        .truncate = (flags & FAIRFS_OPEN_TRUNCATE) != 0,
                        .mode = mode};
  if (options != nullptr) {
    if (options->job != nullptr) converted.job = options->job;
    if (options->layout != nullptr)
      converted.layout = {options->layout->stripe_unit, options->layout->stripe_count};
    converted.write_behind_bytes = options->write_behind_bytes;
  }
  Result<std::unique_ptr<File>> opened = client->client->Open(path, converted, ConvertCallOptions(call));
  *file = opened ? new fairfs_file{std::move(*opened)} : nullptr;
  return ReportResult(opened);
}
