// Lookups, directories and links.
#include <linux/fs.h>

#include <atomic>

#include "fuse/caller_credentials.h"
#include "fuse/kernel_request.h"

namespace fairfs {
namespace {

constexpr size_t kMinDirectoryEntrySize = 32;
constexpr Duration kPathInspectionTimeout = 1s;

// The attributes get no timeout, because a notice cannot invalidate them before the kernel has made the
// inode. So no caller sees the size, and the kernel's size matters only while the file is open.
// `is_new_entry` is for a request that has created the name. The kernel never discards its size.
void ReplyNode(const KernelRequest& request, NodeId node, const FileAttributes& attributes,
               Duration entry_timeout = 0s, bool is_new_entry = false) {
  const std::shared_ptr<KernelFile> kernel = request.mount().files.FindKernelFile(FileId{node});
  const FileAttributes sent =
      kernel ? kernel->AdjustAttributes(request.GetThreadId(), attributes) : attributes;
  fuse_entry_param entry = BuildEntry(node, sent);
  entry.entry_timeout = ConvertToSeconds(entry_timeout);
  if (attributes.link_count != 0 && request.mount().inode_locks.MayDecrementLinkCount(attributes.inode))
    ++entry.attr.st_nlink;
  if (is_new_entry && attributes.type == FileType::kRegular)
    request.mount().files.RecordSizeReply(FileId{node}, request.GetThreadId());
  request.mount().files.RecordPermissions(attributes);
  if (fuse_reply_entry(request.get(), &entry) != 0) return;
  request.mount().directories.RecordEntryReply(attributes);
  request.mount().files.sizes().RecordEntryReply(node, sent);
}

// Returns the directory that the kernel takes to be at `name` in this request, or zero.
FileId FindKernelDirectory(const KernelRequest& request, const PathReference& name) {
  const FileId recorded = request.mount().directories.FindDirectory(name);
  if (request.mount().files.timeouts().FindEntry(name) != FileId{}) return recorded;
  return request.walk().FindDirectory(name).value_or(recorded);
}

// Sends a rename or a removal. If its expected directory has moved, the kernel must repeat the lookups.
template <typename Request, typename OnSuccess>
void ChangeEntry(const KernelRequest& request, Request change, OnSuccess on_success) {
  change.context = request.BuildContext();
  const bool has_expected_directory = change.expected_directory != FileId{};
  request.mount().client.CallMetadata(
      std::move(change), request.options(),
      [request, has_expected_directory, on_success](const Result<typename Request::Reply>& reply) {
        if (reply) return on_success(request, *reply);
        if (has_expected_directory && reply.error().code == ErrorCode::kStaleHandle) {
          fuse_reply_err(request.get(), ESTALE);
          return;
        }
        request.ReplyError(ConvertToErrno(reply.error().code));
      });
}

// A directory is empty when it is deleted, and stays so.
int ConvertDirectoryError(const Error& error) {
  return error.code == ErrorCode::kStaleHandle ? ENOENT : ConvertToErrno(error.code);
}

// Each alias is new, because an earlier one may still have an entry in another parent.
NodeId AllocateAliasBits(MountState& mount) {
  return kRenameAliasBit | mount.directories.AllocateAliasNumber() << kAliasNumberShift;
}

// Sends a request that makes the entry `name`, and replies with its inode. A directory in an alias `parent`
// gets an alias too.
template <typename Request>
void MakeEntry(fuse_req_t raw_request, NodeId parent, const PathReference& name, Request change) {
  const KernelRequest request(raw_request);
  // If the name exists, the caller's next lookup must not find it cached as missing.
  request.mount().metadata.Erase(name.base);
  change.context = request.BuildContext();
  if constexpr (std::is_same_v<Request, LinkRequest>) {
    // The table lacks the attribute replies for an alias.
    if (const NodeId node = request.mount().channel.GetCurrentNode(); node == change.source.base.value)
      AddGroupProvedByLink(change.context.credentials,
                           request.mount().files.sizes().ListPossiblePermissions(node));
  }
  request.mount().client.CallMetadata(
      std::move(change), request.options(),
      request.MakeContinuation<FileAttributes>(
          [parent, name](const KernelRequest& self, const FileAttributes& attributes) {
            NodeId node = attributes.inode;
            if (attributes.type == FileType::kDirectory) {
              self.mount().directories.RecordName(name, FileId{attributes.inode});
              if (parent != name.base.value) node |= AllocateAliasBits(self.mount());
            }
            ReplyNode(self, node, attributes, 0s, /*is_new_entry=*/true);
          }));
}

// Finds the inode of a name, and pins it if the kernel is retrying. Starts again if the inode is deleted
// meanwhile.
class Lookup : public std::enable_shared_from_this<Lookup> {
 public:
  Lookup(KernelRequest request, PathReference name, bool is_in_alias)
      : request_(std::move(request)), name_(std::move(name)), is_in_alias_(is_in_alias) {}

  void FindInode() {
    MountState& mount = request_.mount();
    if (request_.walk().is_retry()) mount.metadata.Erase(name_.base);
    Callback<FileAttributes> finish = [this, self = shared_from_this()](Result<FileAttributes> attributes) {
      if (attributes) {
        // The kernel would decrement a link count that already omits the removed name.
        if (InodeLockTracker& locks = request_.mount().inode_locks;
            locks.HasUnappliedLinkRemoval(attributes->inode))
          return locks.WaitUntilApplied(attributes->inode, [self] { self->FindInode(); });
        attributes_ = *attributes;
        return PinInode();
      }
      const int error_number = ConvertDirectoryError(attributes.error());
      if (error_number == ENOENT) RecordDirectory({});
      request_.ReplyError(error_number);
    };
    if (const FileId directory = mount.directories.ParsePlaceholderName(name_.path); directory != FileId{})
      return mount.directories.LookUpPlaceholder(name_.base, directory, request_.options(),
                                                 std::move(finish));
    mount.metadata.LookUp(request_.GetCaller(), name_.base, name_.path, std::move(finish));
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
    if (attributes_.type == FileType::kDirectory || !request_.walk().is_retry()) return SendReply();
    ClientCore& client = request_.mount().client;
    // The caller may lack read permission. On a user's own mount, it may have groups that the daemon lacks.
    const RequestContext context = geteuid() == 0 ? BuildDaemonContext() : request_.BuildContext();
    const FileId file{attributes_.inode};
    if (attributes_.type == FileType::kSymlink) {
      return client.CallMetadata(ReadLinkRequest{context, {file}}, request_.options(),
                                 MakeContinuation<ReadLinkReply>([this, file](ReadLinkReply reply) {
                                   request_.walk().PinSymlink(file, std::move(reply.target));
                                   SendReply();
                                 }));
    }
    if (attributes_.type != FileType::kRegular) return SendReply();
    client.Open({context, {file}}, /*write_behind_bytes=*/0, request_.options(),
                [self = shared_from_this()](Result<std::shared_ptr<FileHandle>> handle) {
                  if (!handle && handle.error().code == ErrorCode::kStaleHandle) return self->FindInode();
                  if (handle) self->request_.walk().PinFile(std::move(*handle));
                  self->SendReply();
                });
  }

  // Returns whether the kernel must move its entry of `directory` for a caller other than the agent.
  bool RecordDirectory(FileId directory) {
    MountState& mount = request_.mount();
    request_.walk().RecordFoundDirectory(name_, directory);
    const bool is_agent_lookup =
        directory != FileId{} && IsThreadOfProcess(request_.GetThreadId(), mount.agent.process_id());
    const bool is_move_pending = mount.directories.DetectPendingMove(name_, directory, is_agent_lookup);
    detached_directory_ = mount.directories.RecordName(name_, directory);
    request_.walk().RecordMovedDirectory(detached_directory_, /*is_detached=*/true);
    return is_move_pending && !is_agent_lookup;
  }

  void SendReply() {
    const bool is_directory = attributes_.type == FileType::kDirectory;
    const bool needs_move = RecordDirectory(FileId{is_directory ? attributes_.inode : 0});
    if (is_directory && is_in_alias_) return ReplyWithAlias(AllocateAliasBits(request_.mount()));
    needs_move ? InspectCall() : ReplyWithAlias(0);
  }

  // The kernel repeats no creation, and a rename only once, if it fails to move the entry of a last
  // component. An alias needs no move.
  void InspectCall() {
    MountState& mount = request_.mount();
    const uint32_t thread_id = request_.GetThreadId();
    const auto needs_alias = std::make_shared<std::atomic<bool>>(false);
    const auto is_created = std::make_shared<std::atomic<bool>>(false);
    mount.inspector.Inspect(
        thread_id,
        [&mount, deadline = mount.loop.GetTime() + kPathInspectionTimeout] {
          return mount.loop.GetTime() >= deadline;
        },
        [self = shared_from_this(), needs_alias, is_created](const ProcessSettings&) {
          const bool has_created_name = *is_created;
          self->request_.walk().RecordCreatedName(has_created_name ? self->name_.path : "");
          self->ReplyMovedDirectory(*needs_alias || has_created_name);
        },
        [thread_id, name = name_.path, needs_alias, is_created,
         may_be_repeated = detached_directory_ == FileId{} && request_.walk().MayBeRepeatedRename(name_),
         may_be_destination = request_.walk().FollowsRelocatedDirectory(),
         has_refused_alias = request_.walk().HasRefusedAlias()] {
          const NameOccurrences occurrences =
              may_be_repeated ? FindNameInRenameCall(thread_id, name) : NameOccurrences();
          *needs_alias = occurrences.is_last && (!occurrences.is_ancestor || may_be_destination);
          *is_created = !has_refused_alias && IsCreatingName(thread_id, name);
        });
  }

  void ReplyMovedDirectory(bool needs_alias) {
    MountState& mount = request_.mount();
    if (needs_alias) return ReplyWithAlias(AllocateAliasBits(mount));
    if (detached_directory_ == FileId{}) {
      request_.walk().RecordMovedDirectory(FileId{attributes_.inode}, /*is_detached=*/false);
      // A repeated walk then sends a getattr before it takes any lock, and that waits for the agent's lookup.
      InvalidateAttributes(mount.agent.device(), name_.base.value);
    }
    ReplyWithAlias(0);
  }

  void ReplyWithAlias(NodeId alias_bits) {
    const uint32_t thread_id = request_.GetThreadId();
    KernelTimeouts& timeouts = request_.mount().files.timeouts();
    const PathReference* old_name =
        alias_bits == 0 ? timeouts.FindRevokedName(FileId{attributes_.inode}) : nullptr;
    const NodeId node =
        request_.walk().FinishLookup(thread_id, name_, attributes_.inode | alias_bits, attributes_, old_name);
    // The kernel moves the entry of a directory, and another thread may yet apply a timeout to that.
    if (old_name != nullptr && old_name->base != name_.base && attributes_.type == FileType::kDirectory)
      timeouts.RecordMove(*old_name, name_);
    if (node != attributes_.inode && attributes_.type == FileType::kDirectory)
      request_.mount().directories.RecordAlias(FileId{attributes_.inode});
    ReplyNode(request_, node, attributes_,
              node == attributes_.inode
                  ? request_.mount().files.GrantEntryTimeout(thread_id, name_, attributes_)
                  : 0s);
  }

  const KernelRequest request_;
  const PathReference name_;
  const bool is_in_alias_;
  const std::shared_ptr<void> entry_pin_ = request_.mount().files.timeouts().PinEntries();
  FileAttributes attributes_;
  FileId detached_directory_;  // The directory that `name_` had before, or zero.
};

// The kernel keeps it, so that it never asks about its attributes.
void ReplyProbeDirectory(const KernelRequest& request) {
  constexpr double kTimeoutSeconds = 1e9;
  fuse_entry_param entry = BuildEntry(kProbeDirectoryNode, {.inode = kProbeDirectoryNode,
                                                            .type = FileType::kDirectory,
                                                            .mode = S_IXUSR,
                                                            .link_count = 2,
                                                            .uid = geteuid(),
                                                            .gid = getegid()});
  entry.attr_timeout = entry.entry_timeout = kTimeoutSeconds;
  fuse_reply_entry(request.get(), &entry);
}

void ReplyProbedFile(const KernelRequest& request, const char* name) {
  const FileId file{std::strtoull(name, nullptr, 10)};
  const std::optional<FileAttributes> attributes = request.mount().files.FindKernelAttributes(file);
  attributes ? ReplyNode(request, file.value, *attributes) : request.ReplyError(ENOENT);
}

void LookUp(fuse_req_t raw_request, fuse_ino_t parent, const char* name) {
  const KernelRequest request(raw_request);
  request.mount().files.timeouts().RecordRequest(request.GetThreadId());
  if (parent == kProbeDirectoryNode) return ReplyProbedFile(request, name);
  if (parent == FUSE_ROOT_ID && name == request.mount().files.probe_directory())
    return ReplyProbeDirectory(request);
  // The alias was not a final component. The kernel would attach entries to it, and no relocation moves an
  // alias, so their ancestors would stay old. The kernel repeats the walk, except for the last lookup of a
  // creation, which therefore continues in the alias.
  const bool is_in_alias = parent != GetFileId(parent).value;
  if (is_in_alias && name != request.walk().created_name()) {
    const auto refuse = [request, parent] {
      request.walk().RecordRefusedAlias(GetFileId(parent));
      fuse_reply_err(request.get(), ESTALE);
    };
    if (request.walk().created_name().empty()) return refuse();
    // The repeated walk is the last, so it must not need a move. A creation holds only the alias's lock.
    return request.mount().directories.RelocateAfterRenames(GetFileId(parent), request.options(), refuse);
  }
  const FileId moved_directory = request.walk().TakeMovedDirectory();
  const bool is_detached = request.walk().is_moved_directory_detached();
  request.walk().BeginLookup();
  const PathReference path{GetFileId(parent), name};
  const auto lookup = std::make_shared<Lookup>(request, path, is_in_alias);
  // The agent's lookup of `path` would wait for this one.
  if (moved_directory == FileId{} || moved_directory == request.mount().directories.FindDirectory(path))
    return lookup->FindInode();
  DirectoryTracker& directories = request.mount().directories;
  Task resume = [lookup] { lookup->FindInode(); };
  if (!is_detached)
    return directories.RelocateAfterRenames(moved_directory, request.options(), std::move(resume));
  // The agent's next lookup may need this entry, and no caller depends on their order.
  if (IsThreadOfProcess(request.GetThreadId(), request.mount().agent.process_id())) {
    directories.Relocate(moved_directory, [] {});
    return resume();
  }
  if (IsInEntryCreatingCall(request.GetThreadId()))
    return directories.RelocateUnderLock(moved_directory, std::move(resume));
  directories.Relocate(moved_directory, std::move(resume));
}

void ReadLink(fuse_req_t raw_request, fuse_ino_t node) {
  const KernelRequest request(raw_request);
  request.walk().BeginReadLink();
  const auto reply = [](const KernelRequest& self, const std::string& target) {
    fuse_reply_readlink(self.get(), target.c_str());
  };
  if (const std::string* target = request.walk().FindSymlinkTarget(GetFileId(node)))
    return reply(request, *target);
  request.mount().metadata.ReadLink(request.GetCaller(), GetFileId(node),
                                    request.MakeContinuation<std::string>(reply));
}

void MakeNode(fuse_req_t request, fuse_ino_t parent, const char* name, FileType type, mode_t mode,
              const char* target = "", dev_t device_number = 0) {
  const PathReference path{GetFileId(parent), name};
  MakeEntry(request, parent, path,
            MakeNodeRequest{.path = path,
                            .type = type,
                            .mode = mode & ALLPERMS,
                            .symlink_target = target,
                            .device_number = device_number,
                            .umask = fuse_req_ctx(request)->umask});
}

void MakeSpecialNode(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                     dev_t device_number) {
  if (S_ISREG(mode)) return MakeNode(request, parent, name, FileType::kRegular, mode);
  if (S_ISFIFO(mode)) return MakeNode(request, parent, name, FileType::kFifo, mode);
  if (S_ISSOCK(mode)) return MakeNode(request, parent, name, FileType::kSocket, mode);
  MakeNode(request, parent, name, S_ISBLK(mode) ? FileType::kBlockDevice : FileType::kCharacterDevice, mode,
           "", device_number);
}

// The kernel decrements the link count of the file at `name` after a successful reply. Invokes `done` with a
// function to call directly before that reply.
void BeginLinkRemoval(const KernelRequest& request, const PathReference& name,
                      absl::AnyInvocable<void(std::function<void()>)> done) {
  OpenFileTable& files = request.mount().files;
  FileId file = files.timeouts().FindEntry(name);
  const std::shared_ptr<CachedInode> inode = request.mount().metadata.Find(file);
  bool has_other_name = !inode || HasSeveralLinks(inode->attributes);
  if (file == FileId{}) {
    file = FileId{request.walk().FindLookupNode(name)};
    has_other_name = file != FileId{} && request.walk().HasFoundSeveralLinks();
  }
  const std::function<void()> record_reply =
      has_other_name ? request.mount().inode_locks.BeginLinkRemoval(file.value, request.GetThreadId())
                     : nullptr;
  Task finish = [&files, file, record_reply, done = std::move(done)]() mutable {
    done([&files, file, record_reply] {
      if (MountFile* state = files.Find(file)) state->may_have_zero_link_count = true;
      if (record_reply) record_reply();
    });
  };
  // The caller holds the file's lock, so no write overlaps this refresh.
  has_other_name ? files.RefreshLinkCount(file, std::move(finish)) : finish();
}

void Remove(fuse_req_t raw_request, const PathReference& name, bool is_directory) {
  const KernelRequest request(raw_request);
  const DirectoryChange change = request.mount().files.BeginDirectoryChange(name.base);
  // No notice will end the entry's timeout, and other clients see the removal before this kernel does.
  if (KernelTimeouts& timeouts = request.mount().files.timeouts(); timeouts.FindEntry(name) != FileId{})
    timeouts.Revoke(name.base);
  const RemoveRequest removal{
      .path = name,
      .is_directory = is_directory,
      .directory_grant = change.grant,
      .expected_directory = is_directory ? FindKernelDirectory(request, name) : FileId{}};
  BeginLinkRemoval(request, name, [request, removal, change](const std::function<void()>& record_removal) {
    ChangeEntry(request, removal,
                [change, name = removal.path.path, record_removal](const KernelRequest& self,
                                                                   const RemoveReply& reply) {
                  record_removal();
                  self.mount().metadata.FinishChange(change, name, FileId{}, reply.directory);
                  self.ReplyError(0);
                });
  });
}

void SendRename(const KernelRequest& request, const RenameRequest& rename,
                const std::function<void()>& record_removal) {
  // The kernel moves its own entries.
  ChangeEntry(request, rename, [rename, record_removal](const KernelRequest& self, const EmptyReply&) {
    if (record_removal) record_removal();
    KernelTimeouts& timeouts = self.mount().files.timeouts();
    timeouts.RecordMove(rename.source, rename.destination);
    DirectoryTracker& directories = self.mount().directories;
    const FileId moved = directories.RecordName(rename.source, {});
    const FileId replaced = directories.RecordName(rename.destination, moved);
    directories.RelocateIfAliased(moved);
    if (rename.mode == RenameMode::kExchange) {
      timeouts.RecordMove(rename.destination, rename.source);
      directories.RecordName(rename.source, replaced);
      directories.RelocateIfAliased(replaced);
    }
    self.ReplyError(0);
  });
}

void Rename(fuse_req_t raw_request, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
            const char* new_name, unsigned flags) {
  RenameRequest rename{.source = {GetFileId(parent), name}, .destination = {GetFileId(new_parent), new_name}};
  if (flags == RENAME_NOREPLACE) {
    rename.mode = RenameMode::kNoReplace;
  } else if (flags == RENAME_EXCHANGE) {
    rename.mode = RenameMode::kExchange;
  } else if (flags != 0) {
    fuse_reply_err(raw_request, EINVAL);
    return;
  }
  const KernelRequest request(raw_request);
  // The kernel marks the replaced directory as removed, which does no harm to an alias.
  if (rename.mode == RenameMode::kReplace && !request.walk().HasAlias(rename.destination))
    rename.expected_directory = FindKernelDirectory(request, rename.destination);
  if (rename.mode != RenameMode::kReplace) return SendRename(request, rename, /*record_removal=*/nullptr);
  BeginLinkRemoval(request, rename.destination, std::bind_front(SendRename, request, rename));
}

// The offset of an entry is its cookie.
void ReplyDirectoryPage(const KernelRequest& request, std::span<const ListedName> names, size_t size) {
  std::vector<char> buffer(size);
  size_t used_size = 0;
  for (const ListedName& name : names) {
    const struct stat attributes = BuildEntry(0, {.inode = name.file.value, .type = name.type}).attr;
    const size_t entry_size = fuse_add_direntry(request.get(), buffer.data() + used_size, size - used_size,
                                                name.name.c_str(), &attributes, name.cookie);
    if (entry_size > size - used_size) break;
    used_size += entry_size;
  }
  fuse_reply_buf(request.get(), buffer.data(), used_size);
}

void ReadDirectory(fuse_req_t raw_request, fuse_ino_t node, size_t size, off_t offset, fuse_file_info*) {
  const KernelRequest request(raw_request);
  request.mount().metadata.List(request.GetCaller(), GetFileId(node), offset,
                                std::max<size_t>(size / kMinDirectoryEntrySize, 1),
                                [request, size](const Result<std::span<const ListedName>>& names) {
                                  if (!names) return request.ReplyError(ConvertDirectoryError(names.error()));
                                  ReplyDirectoryPage(request, *names, size);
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
    Remove(request, {GetFileId(parent), name}, /*is_directory=*/false);
  };
  operations.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Remove(request, {GetFileId(parent), name}, /*is_directory=*/true);
  };
  operations.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t parent, const char* name) {
    const PathReference path{GetFileId(parent), name};
    MakeEntry(request, parent, path, LinkRequest{.source = {GetFileId(node)}, .destination = path});
  };
  operations.readlink = ReadLink;
  operations.forget = [](fuse_req_t request, fuse_ino_t node, uint64_t reference_count) {
    MountState& mount = *static_cast<MountState*>(fuse_req_userdata(request));
    mount.directories.Forget(GetFileId(node), reference_count);
    mount.files.sizes().Forget(node, reference_count);
    fuse_reply_none(request);
  };
}

}  // namespace fairfs
