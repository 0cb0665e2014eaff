// Construction and propagation of errors, and invariant checks.
#pragma once

#include <absl/functional/any_invocable.h>
#include <fmt/format.h>

#include <utility>

#include "fairfs/result.h"

namespace fairfs {

using Task = absl::AnyInvocable<void()>;

// Invoked at most once. A callback is destroyed without invocation only when its executor shuts down.
template <typename T>
using Callback = absl::AnyInvocable<void(Result<T>)>;

template <typename... Args>
tl::unexpected<Error> MakeError(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected<Error>(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

// Returns the error of the failed `result` in a form that converts to any Result type.
template <typename T>
tl::unexpected<Error> ForwardError(const Result<T>& result) {
  return tl::unexpected<Error>(result.error());
}

// Returns an error for `error_number` with the message "<context>: <strerror>".
tl::unexpected<Error> MakeSystemError(int error_number, std::string_view context);

[[noreturn]] void AbortOnFailedCheck(const char* condition, const char* file, int line);

}  // namespace fairfs

// Aborts if an invariant is broken, in release builds too.
#define FAIRFS_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::fairfs::AbortOnFailedCheck(#condition, __FILE__, __LINE__))

#define FAIRFS_RETURN_IF_ERROR(expression)                                                    \
  do {                                                                                        \
    if (const auto& checked = (expression); !checked) return ::fairfs::ForwardError(checked); \
  } while (false)
