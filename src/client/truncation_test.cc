#include "client/test_fixture.h"

namespace fairfs {
namespace {

using TruncationTest = ClientTest;

TEST_F(TruncationTest, EndsWithTheFailoverOfASilentServer) {
  std::vector<std::shared_ptr<FileHandle>> files;
  for (int index = 0; index < 16; ++index) {
    files.push_back(Open(first, std::to_string(index)));
    ASSERT_OK(Write(*files.back(), 0, "old"));
  }
  isolated_hosts = {"storage0"};
  const TimePoint start_time = executor.GetTime();
  size_t truncated_count = 0;
  for (const auto& file : files) {
    file->Truncate(0, /*grow_only=*/false, {}, [&](const Result<FileAttributes>& truncated) {
      EXPECT_OK(truncated);
      ++truncated_count;
    });
  }
  ASSERT_TRUE(executor.RunUntil([&] { return truncated_count == files.size(); }));
  EXPECT_LT(executor.GetTime() - start_time, 3s);
  for (const auto& file : files) EXPECT_EQ(Read(*file, 0, 10), "");
}

// The leader knows of no handle, so it fences only the objects that hold data.
TEST_F(TruncationTest, ReaderOfAnExpiredSessionDoesNotUseItsOldLayout) {
  const std::string old_data = GenerateBytes(kMiB + 10);
  const auto old_writer = Open(first);
  const auto reader = Wait<std::shared_ptr<FileHandle>>([&](auto done) {
                        second.core.Open({.path = {.path = "file"}}, 0, {}, std::move(done));
                      }).value();
  ASSERT_OK(Write(*old_writer, 0, old_data));
  ASSERT_OK(Close(*old_writer));
  ASSERT_TRUE(Read(*reader, 0, 2 * kMiB) == old_data);
  isolated_hosts = {"second"};
  executor.RunFor(2 * kSessionTimeout);
  ASSERT_OK(Call(first, TruncateRequest{.path = {.path = "file"}}));
  const std::string new_data = GenerateBytes(9 * kMiB, /*seed=*/2);
  ASSERT_OK(Write(*Open(first), 0, new_data));
  isolated_hosts = {};
  EXPECT_TRUE(Read(*reader, 2 * kMiB, 7 * kMiB) == new_data.substr(2 * kMiB));
  EXPECT_TRUE(Read(*reader, 0, 9 * kMiB) == new_data);
}

}  // namespace
}  // namespace fairfs
