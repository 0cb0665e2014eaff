// Attributes, permissions, extended attributes and statfs.
#include <sys/xattr.h>

#include "fuse/kernel_request.h"

namespace fairfs {
namespace {

constexpr uint64_t kFragmentSize = 4096;
constexpr uint64_t kAdvertisedFileCapacity = uint64_t{1} << 40;  // There is no inode table to fill.

// Replies with `fallback`, if given, when the file has been deleted.
void ReplyAttributes(const KernelRequest& request, FileId file,
                     const std::optional<FileAttributes>& fallback = {}) {
  auto reply = request.MakeContinuation<FileAttributes>(
      [](const KernelRequest& self, const FileAttributes& attributes) {
        self.mount().files.RecordSize(attributes);
        const struct stat converted = BuildEntry(0, attributes).attr;
        fuse_reply_attr(self.get(), &converted, /*attr_timeout=*/0);
      });
  request.mount().client.Stat(
      {request.BuildContext(), {file}}, request.options(),
      [fallback, reply = std::move(reply)](Result<FileAttributes> attributes) mutable {
        if (fallback && !attributes && attributes.error().code == ErrorCode::kStaleHandle)
          attributes = *fallback;
        reply(std::move(attributes));
      });
}

void GetAttributes(fuse_req_t raw_request, fuse_ino_t node, fuse_file_info*) {
  const KernelRequest request(raw_request);
  SyncWriters(request, GetFileId(node), nullptr, [request, node] {
    ReplyAttributes(request, GetFileId(node), request.walk().FindLookupAttributes(node));
  });
}

// Times outside the years 1678 to 2262 are clamped, as on other file systems.
TimeUpdate ConvertTime(const timespec& time, bool is_now) {
  constexpr int64_t kMaxSeconds = INT64_MAX / 1'000'000'000 - 1;
  return {is_now, FileTime(std::chrono::seconds(std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds)) +
                           Duration(time.tv_nsec))};
}

void ChangeAttributes(const KernelRequest& request, FileId file, const struct stat& values, int fields) {
  // A truncation sets the modification time itself, and needs no ownership for it.
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) fields &= ~(FUSE_SET_ATTR_MTIME | FUSE_SET_ATTR_MTIME_NOW);
  SetAttributesRequest change{.path = {file}};
  if ((fields & FUSE_SET_ATTR_MODE) != 0) change.mode = values.st_mode & ALLPERMS;
  if ((fields & FUSE_SET_ATTR_UID) != 0) change.uid = values.st_uid;
  if ((fields & FUSE_SET_ATTR_GID) != 0) change.gid = values.st_gid;
  if ((fields & FUSE_SET_ATTR_ATIME) != 0)
    change.access_time = ConvertTime(values.st_atim, (fields & FUSE_SET_ATTR_ATIME_NOW) != 0);
  if ((fields & FUSE_SET_ATTR_MTIME) != 0)
    change.modification_time = ConvertTime(values.st_mtim, (fields & FUSE_SET_ATTR_MTIME_NOW) != 0);
  if (!change.mode && !change.uid && !change.gid && !change.access_time && !change.modification_time)
    return ReplyAttributes(request, file);
  request.CallMetadata(std::move(change), [file](const KernelRequest& self, const FileAttributes&) {
    ReplyAttributes(self, file);
  });
}

void SetAttributes(fuse_req_t raw_request, fuse_ino_t node, struct stat* values, int fields,
                   fuse_file_info* info) {
  const KernelRequest request(raw_request);
  const FileId file = GetFileId(node);
  const bool is_truncation = (fields & FUSE_SET_ATTR_SIZE) != 0;
  const MountHandle* handle = is_truncation && info != nullptr ? &GetHandle(info) : nullptr;
  SyncWriters(request, file, nullptr, [request, file, is_truncation, handle, values = *values, fields] {
    if (!is_truncation) return ChangeAttributes(request, file, values, fields);
    auto done = request.MakeContinuation<FileAttributes>(
        [file, values, fields](const KernelRequest& self, const FileAttributes&) {
          ChangeAttributes(self, file, values, fields);
        });
    const uint64_t size = values.st_size;
    if (handle != nullptr)
      return handle->file->Truncate(size, /*grow_only=*/false, request.options(), std::move(done));
    request.mount().client.Truncate({.context = request.BuildContext(), .path = {file}, .size = size},
                                    request.options(), std::move(done));
  });
}

void GetUsage(fuse_req_t request, fuse_ino_t node) {
  KernelRequest(request).CallMetadata(
      GetPathUsageRequest{.path = {GetFileId(node)}}, [](const KernelRequest& self, const PathUsage& reply) {
        const FileSystemUsage& usage = reply.usage;
        struct statvfs result {};
        result.f_bsize = kMaxStripeUnit;
        result.f_frsize = kFragmentSize;
        result.f_blocks = usage.capacity_bytes / kFragmentSize;
        result.f_bfree = result.f_bavail = usage.free_bytes / kFragmentSize;
        result.f_files = reply.file_limit != 0 ? reply.file_limit : kAdvertisedFileCapacity;
        result.f_ffree = result.f_favail = result.f_files - std::min(result.f_files, usage.file_count);
        result.f_namemax = kMaxNameLength;
        fuse_reply_statfs(self.get(), &result);
      });
}

// `buffer_size` 0 asks for the size.
void ReplyExtendedAttribute(const KernelRequest& request, const std::string& value, size_t buffer_size) {
  if (buffer_size == 0) {
    fuse_reply_xattr(request.get(), value.size());
  } else if (value.size() > buffer_size) {
    request.ReplyError(ERANGE);
  } else {
    fuse_reply_buf(request.get(), value.data(), value.size());
  }
}

void GetExtendedAttribute(fuse_req_t raw_request, fuse_ino_t node, const char* name, size_t size) {
  const KernelRequest request(raw_request);
  // The kernel and ls ask for security labels all the time.
  if (!std::string_view(name).starts_with("user.") && !IsAclAttribute(name))
    return request.ReplyError(EOPNOTSUPP);
  request.CallMetadata(GetExtendedAttributeRequest{.path = {GetFileId(node)}, .name = name},
                       [size](const KernelRequest& self, const ExtendedAttributeReply& reply) {
                         ReplyExtendedAttribute(self, reply.value, size);
                       });
}

void ListExtendedAttributes(fuse_req_t request, fuse_ino_t node, size_t size) {
  KernelRequest(request).CallMetadata(ListExtendedAttributesRequest{.path = {GetFileId(node)}},
                                      [size](const KernelRequest& self, const ExtendedAttributeNames& reply) {
                                        std::string names;
                                        for (const std::string& name : reply.names) names += name + '\0';
                                        ReplyExtendedAttribute(self, names, size);
                                      });
}

void SetExtendedAttribute(fuse_req_t request, fuse_ino_t node, const char* name, const char* value,
                          size_t size, int flags) {
  SetExtendedAttributeRequest change{
      .path = {GetFileId(node)}, .name = name, .value = std::string(value, size)};
  if ((flags & XATTR_CREATE) != 0) change.mode = ExtendedAttributeMode::kCreate;
  if ((flags & XATTR_REPLACE) != 0) change.mode = ExtendedAttributeMode::kReplace;
  KernelRequest(request).CallMetadata(std::move(change));
}

}  // namespace

void AddAttributeOperations(fuse_lowlevel_ops& operations) {
  operations.getattr = GetAttributes;
  operations.setattr = SetAttributes;
  operations.statfs = GetUsage;
  operations.getxattr = GetExtendedAttribute;
  operations.listxattr = ListExtendedAttributes;
  operations.setxattr = SetExtendedAttribute;
  operations.removexattr = [](fuse_req_t request, fuse_ino_t node, const char* name) {
    KernelRequest(request).CallMetadata(SetExtendedAttributeRequest{.path = {GetFileId(node)}, .name = name});
  };
  operations.access = [](fuse_req_t request, fuse_ino_t node, int mask) {
    KernelRequest(request).CallMetadata(
        StatRequest{.path = {GetFileId(node)}, .access_mask = static_cast<uint32_t>(mask)});
  };
}

}  // namespace fairfs
