// Lookups, directories and links.
#include <linux/fs.h>

#include "fuse/kernel_request.h"

namespace fairfs {
namespace {

constexpr size_t kMinDirectoryEntrySize = 32;

NodeId RecordEntry(const KernelRequest& request, const FileAttributes& attributes) {
  OpenFileTable& files = request.mount().files;
  const FileId file{attributes.inode};
  const MountFile* state = files.Find(file);
  files.RecordSize(attributes);
  const bool has_aliases = state != nullptr && !state->aliased_processes.empty();
  return files.GetNodeId(file, has_aliases ? ReadProcessStatus(request.GetThreadId()).process_id : 0);
}

void ReplyNode(const KernelRequest& request, NodeId node, const FileAttributes& attributes) {
  const fuse_entry_param entry = BuildEntry(node, attributes);
  fuse_reply_entry(request.get(), &entry);
}

void ReplyEntry(const KernelRequest& request, const FileAttributes& attributes) {
  ReplyNode(request, RecordEntry(request, attributes), attributes);
}

// The kernel takes the size from every entry, and would cut off a mapping at a size that is too small.
void ReplyEntryWithExactSize(const KernelRequest& request, const FileAttributes& attributes) {
  if (attributes.is_size_exact) return ReplyEntry(request, attributes);
  request.mount().client.ResolveSize(request.BuildContext(), attributes, request.options(),
                                     request.MakeContinuation<FileAttributes>(ReplyEntry));
}

// Finds the inode of a name, pins it if the kernel is retrying, and resolves its size. Starts again if the
// inode is deleted meanwhile.
class Lookup : public std::enable_shared_from_this<Lookup> {
 public:
  Lookup(KernelRequest request, PathReference name) : request_(std::move(request)), name_(std::move(name)) {}

  void FindInode() {
    request_.CallMetadata(
        StatRequest{.path = name_},
        [self = shared_from_this()](const KernelRequest&, const FileAttributes& attributes) {
          self->attributes_ = attributes;
          self->PinInode();
        });
  }

 private:
  template <typename T, typename OnSuccess>
  Callback<T> MakeContinuation(OnSuccess on_success) {
    return [self = shared_from_this(), on_success](Result<T> result) {
      if (result) return on_success(std::move(*result));
      if (result.error().code == ErrorCode::kStaleHandle) return self->FindInode();
      self->request_.ReplyError(ConvertToErrno(result.error().code));
    };
  }

  void PinInode() {
    if (!request_.walk().is_retry()) return ResolveSize();
    ClientCore& client = request_.mount().client;
    const RequestContext context{{geteuid(), getegid()}};  // The caller may lack read permission.
    const FileId file{attributes_.inode};
    if (attributes_.type == FileType::kSymlink) {
      return client.CallMetadata(ReadLinkRequest{context, {file}}, request_.options(),
                                 MakeContinuation<ReadLinkReply>([this, file](ReadLinkReply reply) {
                                   request_.walk().PinSymlink(file, std::move(reply.target));
                                   ResolveSize();
                                 }));
    }
    if (attributes_.type != FileType::kRegular) return ResolveSize();
    client.Open({context, {file}}, /*write_behind_bytes=*/0, request_.options(),
                [self = shared_from_this()](Result<std::shared_ptr<FileHandle>> handle) {
                  if (!handle && handle.error().code == ErrorCode::kStaleHandle) return self->FindInode();
                  if (handle) self->request_.walk().PinFile(std::move(*handle));
                  self->ResolveSize();
                });
  }

  // A size query takes two more round trips, which hundreds of ranks that open one file would make in turn.
  // They need none: reads ignore the kernel's size, and stat asks for the exact one.
  void ResolveSize() {
    if (attributes_.is_size_exact) return SendReply(attributes_);
    const MountFile* state = request_.mount().files.Find(FileId{attributes_.inode});
    if (state != nullptr && state->IsGrowingInParallel() && state->reported_size) {
      attributes_.size = std::max(attributes_.size, *state->reported_size);
      return SendReply(attributes_);
    }
    request_.mount().client.ResolveSize(
        request_.BuildContext(), attributes_, request_.options(),
        MakeContinuation<FileAttributes>(
            [this](const FileAttributes& attributes) { SendReply(attributes); }));
  }

  void SendReply(const FileAttributes& attributes) {
    const NodeId node = request_.walk().FinishLookup(name_, RecordEntry(request_, attributes), attributes);
    ReplyNode(request_, node, attributes);
  }

  const KernelRequest request_;
  const PathReference name_;
  FileAttributes attributes_;
};

void LookUp(fuse_req_t raw_request, fuse_ino_t parent, const char* name) {
  const KernelRequest request(raw_request);
  request.walk().BeginLookup();
  std::make_shared<Lookup>(request, PathReference{GetFileId(parent), name})->FindInode();
}

void ReadLink(fuse_req_t raw_request, fuse_ino_t node) {
  const KernelRequest request(raw_request);
  request.walk().BeginReadLink();
  const auto reply = [](const KernelRequest& self, const ReadLinkReply& link) {
    fuse_reply_readlink(self.get(), link.target.c_str());
  };
  if (const std::string* target = request.walk().FindSymlinkTarget(GetFileId(node)))
    return reply(request, {*target});
  request.CallMetadata(ReadLinkRequest{.path = {GetFileId(node)}}, reply);
}

void MakeNode(fuse_req_t request, fuse_ino_t parent, const char* name, FileType type, mode_t mode,
              const char* target = "", dev_t device_number = 0) {
  KernelRequest(request).CallMetadata(MakeNodeRequest{.path = {GetFileId(parent), name},
                                                      .type = type,
                                                      .mode = mode & ALLPERMS,
                                                      .symlink_target = target,
                                                      .device_number = device_number,
                                                      .umask = fuse_req_ctx(request)->umask},
                                      ReplyEntry);
}

void MakeSpecialNode(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                     dev_t device_number) {
  if (S_ISREG(mode)) return MakeNode(request, parent, name, FileType::kRegular, mode);
  if (S_ISFIFO(mode)) return MakeNode(request, parent, name, FileType::kFifo, mode);
  if (S_ISSOCK(mode)) return MakeNode(request, parent, name, FileType::kSocket, mode);
  MakeNode(request, parent, name, S_ISBLK(mode) ? FileType::kBlockDevice : FileType::kCharacterDevice, mode,
           "", device_number);
}

void Rename(fuse_req_t request, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
            const char* new_name, unsigned flags) {
  RenameRequest rename{.source = {GetFileId(parent), name}, .destination = {GetFileId(new_parent), new_name}};
  if (flags == RENAME_NOREPLACE) {
    rename.mode = RenameMode::kNoReplace;
  } else if (flags == RENAME_EXCHANGE) {
    rename.mode = RenameMode::kExchange;
  } else if (flags != 0) {
    fuse_reply_err(request, EINVAL);
    return;
  }
  KernelRequest(request).CallMetadata(std::move(rename));
}

// The offsets of "." and ".." are 1 and 2, and each entry's is its cookie.
void ReplyDirectoryPage(const KernelRequest& request, ListReply page, size_t size, uint64_t offset) {
  const auto build_dot = [](const char* name, uint64_t cookie, FileId directory) {
    return DirectoryEntry{name, cookie, {.inode = directory.value, .type = FileType::kDirectory}};
  };
  page.entries.insert(page.entries.begin(),
                      {build_dot(".", 1, page.directory), build_dot("..", 2, page.parent)});
  std::vector<char> buffer(size);
  size_t used_size = 0;
  for (const DirectoryEntry& entry : page.entries) {
    if (entry.cookie <= offset) continue;
    const struct stat attributes = BuildEntry(0, entry.attributes).attr;
    const size_t entry_size = fuse_add_direntry(request.get(), buffer.data() + used_size, size - used_size,
                                                entry.name.c_str(), &attributes, entry.cookie);
    if (entry_size > size - used_size) break;
    used_size += entry_size;
  }
  fuse_reply_buf(request.get(), buffer.data(), used_size);
}

void ReadDirectory(fuse_req_t request, fuse_ino_t node, size_t size, off_t offset, fuse_file_info*) {
  const uint32_t entry_count = std::clamp<size_t>(size / kMinDirectoryEntrySize, 1, kMaxListPageSize);
  KernelRequest(request).CallMetadata(
      ListRequest{
          .path = {GetFileId(node)}, .cookie = static_cast<uint64_t>(offset), .max_entry_count = entry_count},
      [size, offset](const KernelRequest& self, ListReply page) {
        ReplyDirectoryPage(self, std::move(page), size, offset);
      });
}

}  // namespace

void AddNamespaceOperations(fuse_lowlevel_ops& operations) {
  operations.lookup = LookUp;
  operations.mknod = MakeSpecialNode;
  operations.rename = Rename;
  operations.readdir = ReadDirectory;
  operations.mkdir = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
    MakeNode(request, parent, name, FileType::kDirectory, mode);
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent, const char* name) {
    MakeNode(request, parent, name, FileType::kSymlink, ACCESSPERMS, target);
  };
  operations.unlink = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    KernelRequest(request).CallMetadata(RemoveRequest{.path = {GetFileId(parent), name}});
  };
  operations.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    KernelRequest(request).CallMetadata(
        RemoveRequest{.path = {GetFileId(parent), name}, .is_directory = true});
  };
  operations.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t parent, const char* name) {
    KernelRequest(request).CallMetadata(
        LinkRequest{.source = {GetFileId(node)}, .destination = {GetFileId(parent), name}},
        ReplyEntryWithExactSize);
  };
  operations.readlink = ReadLink;
  operations.opendir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* info) {
    KernelRequest(request).CallMetadata(StatRequest{.path = {GetFileId(node)}, .access_mask = R_OK},
                                        [info = *info](const KernelRequest& self, const FileAttributes&) {
                                          fuse_reply_open(self.get(), &info);
                                        });
  };
}

}  // namespace fairfs
