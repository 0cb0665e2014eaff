#include "common/coroutine.h"

#include <gtest/gtest.h>

#include <functional>
#include <memory>

namespace fairfs {
namespace {

Coroutine AddResults(int call_count, std::function<void(Callback<int>)> call, Callback<int> done) {
  int sum = 0;
  for (int index = 0; index < call_count; ++index) {
    const Result<int> value = co_await AwaitCallback<int>([&](auto resume) { call(std::move(resume)); });
    if (!value) co_return done(value);
    sum += *value;
  }
  done(sum);
}

TEST(CoroutineTest, SynchronousCallbacksDoNotGrowTheStack) {
  int sum = 0;
  AddResults(
      1'000'000, [](Callback<int> done) { done(1); }, [&](Result<int> result) { sum = *result; });
  EXPECT_EQ(sum, 1'000'000);
}

TEST(CoroutineTest, ContinuesInsideTheCallback) {
  Callback<int> pending;
  int sum = 0;
  AddResults(
      2, [&](Callback<int> done) { pending = std::move(done); }, [&](Result<int> result) { sum = *result; });
  std::exchange(pending, nullptr)(3);
  EXPECT_EQ(sum, 0);
  std::exchange(pending, nullptr)(4);
  EXPECT_EQ(sum, 7);
}

TEST(CoroutineTest, DestroyedCallbackDestroysTheCoroutine) {
  const auto token = std::make_shared<int>();
  Callback<int> pending;
  AddResults(
      1, [&](Callback<int> done) { pending = std::move(done); }, [token](const Result<int>&) { FAIL(); });
  EXPECT_EQ(token.use_count(), 2);
  pending = nullptr;
  EXPECT_EQ(token.use_count(), 1);

  AddResults(
      1, [](Callback<int>) {}, [token](const Result<int>&) { FAIL(); });
  EXPECT_EQ(token.use_count(), 1);
}

}  // namespace
}  // namespace fairfs
