// Conversions between the types of the C and C++ interfaces.
#pragma once

#include <sys/stat.h>

#include "common/result.h"
#include "fairfs/client.h"
#include "fairfs/fairfs.h"

// NOLINTBEGIN(readability-identifier-naming)
struct fairfs_client {
  std::unique_ptr<fairfs::Client> client;
};

struct fairfs_file {
  std::unique_ptr<fairfs::File> file;
};

struct fairfs_cancellation {
  std::shared_ptr<fairfs::CancellationToken> token;
};
// NOLINTEND(readability-identifier-naming)

// Returns from the enclosing function with kInvalidArgument, naming `condition`, if that is false.
#define FAIRFS_REQUIRE(condition)                                                                        \
  if (!(condition))                                                                                      \
  return ::fairfs::ReportError(                                                                          \
      ::fairfs::MakeError(::fairfs::ErrorCode::kInvalidArgument, "{} requires {}", __func__, #condition) \
          .value())

namespace fairfs {

// Records the message for fairfs_get_error_message, and returns the code.
int ReportError(const Error& error);

template <typename T>
int ReportResult(const Result<T>& result) {
  return result ? 0 : ReportError(result.error());
}

// Returns nothing for 0, which selects the default.
std::optional<std::chrono::nanoseconds> ConvertTimeout(int64_t timeout_ms);
CallOptions ConvertCallOptions(const fairfs_call_options* call);
fairfs_attributes ConvertAttributes(const FileAttributes& attributes);

}  // namespace fairfs
