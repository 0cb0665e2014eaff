// GoogleTest assertions on Result values, and a helper that waits for a callback in virtual time.
#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <optional>

#include "common/result.h"
#include "fakes/manual_executor.h"

namespace fairfs {

template <typename T>
testing::AssertionResult IsOk(const Result<T>& result) {
  if (result) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "error " << static_cast<int>(result.error().code) << ": "
                                     << result.error().message;
}

template <typename T>
testing::AssertionResult IsError(const Result<T>& result, ErrorCode expected) {
  if (result) return testing::AssertionFailure() << "expected error " << static_cast<int>(expected);
  return result.error().code == expected ? testing::AssertionSuccess() : IsOk(result);
}

// Calls `start` with a Callback<T>, and runs `executor` until that callback is invoked.
template <typename T, typename Start>
Result<T> WaitForResult(ManualExecutor& executor, Start start, Duration timeout = 60s) {
  auto result = std::make_shared<std::optional<Result<T>>>();
  start(Callback<T>([result](Result<T> value) { result->emplace(std::move(value)); }));
  if (!executor.RunUntil([&] { return result->has_value(); }, timeout)) {
    return MakeError(ErrorCode::kDeadlineExceeded, "no callback within {} s", ConvertToSeconds(timeout));
  }
  return std::move(**result);
}

}  // namespace fairfs

#define ASSERT_OK(result) ASSERT_TRUE(::fairfs::IsOk(result))
#define EXPECT_OK(result) EXPECT_TRUE(::fairfs::IsOk(result))
#define EXPECT_ERROR(result, code) EXPECT_TRUE(::fairfs::IsError(result, code))
