#include "client/c_interface/conversions.h"

#include "client/file_mode.h"

namespace fairfs {
namespace {

thread_local std::string last_error_message;

}  // namespace

int ReportError(const Error& error) {
  last_error_message = error.message;
  return static_cast<int>(error.code);
}

std::optional<std::chrono::nanoseconds> ConvertTimeout(int64_t timeout_ms) {
  if (timeout_ms == 0) return std::nullopt;
  if (timeout_ms >= kNoTimeout / std::chrono::milliseconds(1)) return kNoTimeout;
  return std::chrono::milliseconds(std::max<int64_t>(timeout_ms, 0));
}

CallOptions ConvertCallOptions(const fairfs_call_options* call) {
  if (call == nullptr) return {};
  return {ConvertTimeout(call->timeout_ms),
          call->cancellation == nullptr ? nullptr : call->cancellation->token};
}

fairfs_attributes ConvertAttributes(const FileAttributes& attributes) {
  return {.inode = attributes.inode,
          .mode = GetPosixMode(attributes),
          .link_count = attributes.link_count,
          .uid = attributes.uid,
          .gid = attributes.gid,
          .size = attributes.size,
          .is_size_exact = attributes.is_size_exact,
          .access_time_ns = attributes.access_time.time_since_epoch().count(),
          .modification_time_ns = attributes.modification_time.time_since_epoch().count(),
          .change_time_ns = attributes.change_time.time_since_epoch().count()};
}

}  // namespace fairfs

fairfs_error_class fairfs_classify_error(int error) {
  return static_cast<fairfs_error_class>(fairfs::ClassifyError(static_cast<fairfs::ErrorCode>(error)));
}

int fairfs_convert_to_errno(int error) {
  return error == 0 ? 0 : fairfs::ConvertToErrno(static_cast<fairfs::ErrorCode>(error));
}

const char* fairfs_get_error_message() { return fairfs::last_error_message.c_str(); }

fairfs_cancellation* fairfs_create_cancellation() {
  return new fairfs_cancellation{std::make_shared<fairfs::CancellationToken>()};
}

void fairfs_cancel(fairfs_cancellation* cancellation) {
  if (cancellation != nullptr) cancellation->token->Cancel();
}

void fairfs_destroy_cancellation(fairfs_cancellation* cancellation) { delete cancellation; }
