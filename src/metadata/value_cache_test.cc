#include "metadata/value_cache.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace fairfs {
namespace {

TEST(ValueCacheTest, ReturnsOnlyTheLatestValueWhileTheRingWraps) {
  constexpr size_t kCapacityBytes = 2000;
  ValueCache cache(kCapacityBytes);
  std::map<std::string, std::optional<std::string>> expected;
  std::mt19937 random(1);
  for (int step = 0; step < 5000; ++step) {
    const std::string new_key = std::to_string(random() % 60);
    std::optional<std::string> new_value;
    const bool is_oversized = random() % 50 == 0;
    if (is_oversized || random() % 4 != 0) {
      new_value.emplace(is_oversized ? kCapacityBytes : random() % 200, static_cast<char>(step));
    }
    expected[new_key] = new_value;
    cache.Insert(HashKey(new_key), new_value);
    ASSERT_EQ(cache.Find(HashKey(new_key)).has_value(), !is_oversized);
    for (const auto& [key, value] : expected) {
      ASSERT_EQ(cache.Find(HashKey(key)).value_or(ValueView{value}).value, value);
    }
  }
}

TEST(ValueCacheTest, RemembersAWriteAfterItsEviction) {
  ValueCache cache(100);
  cache.RecordWrite(HashKey("a"), "value", /*batch=*/7);
  cache.Insert(HashKey("b"), std::string(90, 'b'));
  EXPECT_FALSE(cache.Find(HashKey("a")));
  EXPECT_TRUE(cache.MayHaveBeenWrittenSince(HashKey("a"), 7));
  EXPECT_FALSE(cache.MayHaveBeenWrittenSince(HashKey("a"), 8));
}

}  // namespace
}  // namespace fairfs
