#include "metadata/pending_writes.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "metadata/schema.h"

namespace fairfs {
namespace {

// The value and the batch for each key.
using WriteMap = std::map<std::string, std::pair<std::optional<std::string>, uint64_t>>;

TEST(PendingWritesTest, AgreesWithAReferenceModel) {
  PendingWrites writes;
  WriteMap expected;
  uint64_t oldest_batch = 1;
  uint64_t newest_batch = 1;
  std::mt19937_64 random(1);
  for (int step = 0; step < 50'000; ++step) {
    const std::string key = MakeKey(Table::kEntry, random() % 40);
    const uint64_t action = random() % 20;
    if (action == 0) {
      writes.OpenNextBatch();
      ++newest_batch;
    } else if (action <= 2 && oldest_batch < newest_batch) {
      writes.RemoveOldestBatch();
      std::erase_if(expected, [&](const auto& entry) { return entry.second.second == oldest_batch; });
      ++oldest_batch;
    } else if (action == 3) {
      const std::string end_key = MakeKey(Table::kEntry, GetKeyInteger(key, 0) + 20);
      WriteMap found;
      for (const PendingWrite* write : writes.FindRange({key, end_key})) {
        found.try_emplace(std::string(write->key.bytes), write->value, write->batch);
      }
      ASSERT_EQ(found, WriteMap(expected.lower_bound(key), expected.lower_bound(end_key)));
    } else if (action < 12) {
      std::optional<std::string> value;
      if (random() % 4 != 0) value.emplace(random() % 3, static_cast<char>(step));
      writes.Add(HashKey(key), value);
      expected[key] = {value, newest_batch};
    } else if (const PendingWrite* write = writes.Find(HashKey(key))) {
      ASSERT_EQ(WriteMap::mapped_type(write->value, write->batch), expected.at(key));
    } else {
      ASSERT_FALSE(expected.contains(key));
    }
  }
}

TEST(PendingWritesTest, FindsTheLastWriteUpToABatch) {
  PendingWrites writes;
  const std::string bytes = MakeKey(Table::kEntry, 1);
  const HashedKey key = HashKey(bytes);
  for (const char* value : {"first", "one"}) writes.Add(key, value);
  writes.OpenNextBatch();
  writes.OpenNextBatch();
  for (const char* value : {"third", "three"}) writes.Add(key, value);
  writes.Add(key, std::nullopt);
  EXPECT_EQ(writes.Find(key, 0), nullptr);
  EXPECT_EQ(writes.Find(key, 2)->value, "one");
  EXPECT_EQ(writes.Find(key, 3)->value, std::nullopt);
  writes.RemoveOldestBatch();
  EXPECT_EQ(writes.Find(key, 2), nullptr);
}

}  // namespace
}  // namespace fairfs
