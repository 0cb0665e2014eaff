#include "common/result.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>

namespace fairfs {
namespace {

using ErrnoMapping = std::pair<ErrorCode, int>;

constexpr auto kErrnoMappings = std::to_array<ErrnoMapping>({
    {ErrorCode::kUnavailable, EAGAIN},
    {ErrorCode::kCancelled, EINTR},
    {ErrorCode::kDeadlineExceeded, ETIMEDOUT},
    {ErrorCode::kInvalidArgument, EINVAL},
    {ErrorCode::kNotFound, ENOENT},
    {ErrorCode::kAlreadyExists, EEXIST},
    {ErrorCode::kNotDirectory, ENOTDIR},
    {ErrorCode::kIsDirectory, EISDIR},
    {ErrorCode::kNotEmpty, ENOTEMPTY},
    {ErrorCode::kNameTooLong, ENAMETOOLONG},
    {ErrorCode::kPermissionDenied, EACCES},
    {ErrorCode::kNotPermitted, EPERM},
    {ErrorCode::kNoSpace, ENOSPC},
    {ErrorCode::kQuotaExceeded, EDQUOT},
    {ErrorCode::kUnsupported, EOPNOTSUPP},
    {ErrorCode::kLimitExceeded, E2BIG},
    {ErrorCode::kSymlinkLoop, ELOOP},
    {ErrorCode::kNoAttribute, ENODATA},
    {ErrorCode::kFileTooLarge, EFBIG},
    {ErrorCode::kStaleHandle, ESTALE},
    {ErrorCode::kProtocolError, EPROTO},
    {ErrorCode::kCrossProject, EXDEV},
    {ErrorCode::kTooManyLinks, EMLINK},
    {ErrorCode::kTooManyLocks, ENOLCK},
    {ErrorCode::kTooManyOpenFiles, EMFILE},
    {ErrorCode::kTooManyOpenFiles, ENFILE},
});

}  // namespace

int ConvertToErrno(ErrorCode code) {
  const auto* mapping = std::ranges::find(kErrnoMappings, code, &ErrnoMapping::first);
  if (mapping != kErrnoMappings.end()) return mapping->second;
  return ClassifyError(code) == ErrorClass::kRetryable ? EAGAIN : EIO;
}

tl::unexpected<Error> MakeSystemError(int error_number, std::string_view context) {
  const auto* mapping = std::ranges::find(kErrnoMappings, error_number, &ErrnoMapping::second);
  return MakeError(mapping == kErrnoMappings.end() ? ErrorCode::kIoError : mapping->first, "{}: {}", context,
                   std::generic_category().message(error_number));
}

void AbortOnFailedCheck(const char* condition, const char* file, int line) {
  spdlog::shutdown();
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace fairfs
