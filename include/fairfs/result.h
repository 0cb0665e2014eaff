// Error codes and the result type of every fallible fairfs call.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace fairfs {

// The values are part of the wire format and of the C interface.
enum class ErrorCode : uint16_t {
  // Retryable: this attempt had no effect.
  kUnavailable = 1,
  kNotLeader = 2,        // The message is the leader's address, or empty if it is unknown.
  kEpochMismatch = 3,    // Refresh the cluster map.
  kUsePrimary = 4,       // A secondary cannot answer this read.
  kStaleGeneration = 5,  // The file was truncated; refresh its layout.
  kCancelled = 6,
  kDeadlineExceeded = 7,
  kWouldBlock = 8,  // A conflicting lock is held.
  kCapabilityExpired = 9,

  // The operation may or may not have taken effect.
  kOutcomeUnknown = 50,

  // Permanent.
  kInvalidArgument = 100,
  kNotFound = 101,
  kAlreadyExists = 102,
  kNotDirectory = 103,
  kIsDirectory = 104,
  kNotEmpty = 105,
  kNameTooLong = 106,
  kPermissionDenied = 107,
  kNotPermitted = 108,
  kNoSpace = 109,
  kQuotaExceeded = 110,
  kCorrupt = 111,
  kIoError = 112,
  kUnsupported = 113,
  kLimitExceeded = 114,
  kSymlinkLoop = 115,
  kNoAttribute = 116,
  kFileTooLarge = 117,
  kStaleHandle = 118,  // The file has been deleted.
  kProtocolError = 119,
  kTooManyOpenFiles = 120,  // This process has reached its limit of file descriptors.
  kCrossProject = 121,      // A link or a directory's rename would cross the boundary of a project quota.
  kTooManyLinks = 122,
  kTooManyLocks = 123,
};

enum class ErrorClass : uint8_t { kRetryable, kOutcomeUnknown, kPermanent };

constexpr ErrorClass ClassifyError(ErrorCode code) {
  if (code == ErrorCode::kOutcomeUnknown) return ErrorClass::kOutcomeUnknown;
  return code < ErrorCode::kOutcomeUnknown ? ErrorClass::kRetryable : ErrorClass::kPermanent;
}

// Returns the errno value that corresponds to `code`.
int ConvertToErrno(ErrorCode code);

struct Error {
  ErrorCode code = ErrorCode::kIoError;
  std::string message;
};

template <typename T>
class [[nodiscard]] Result : public tl::expected<T, Error> {
 public:
  using tl::expected<T, Error>::expected;
};

}  // namespace fairfs
