#include "client/test_fixture.h"

namespace fairfs {
namespace {

using WriteBehindTest = ClientTest;

TEST_F(WriteBehindTest, SmallSequentialWritesAreMerged) {
  const auto file = Open(first, "file", kMiB);
  const std::string data = GenerateBytes(200 * kKiB);
  for (size_t offset = 0; offset < data.size(); offset += 100)
    ASSERT_OK(Write(*file, offset, data.substr(offset, 100)));
  ASSERT_OK(Close(*file));
  EXPECT_LT(first.transport.call_counts[WriteRequest::kType], 10);
  EXPECT_TRUE(Read(*Open(second), 0, kMiB) == data);
}

TEST_F(WriteBehindTest, OverlappingWritesKeepTheirOrderDespiteARetry) {
  const auto file = Open(first, "file", kMiB);
  RefuseCalls(first, WriteRequest::kType, ErrorCode::kUnavailable, 3);
  ASSERT_OK(Write(*file, 0, "aaaa"));
  ASSERT_OK(Write(*file, 1, "bb"));
  ASSERT_OK(Write(*file, 2, "ccc"));
  EXPECT_EQ(Read(*file, 0, 10), "abccc");
}

TEST_F(WriteBehindTest, OtherHandlesAndPathsOfTheClientSeeBufferedWrites) {
  const auto file = Open(first, "file", kMiB);
  const auto other = Open(first);
  RefuseCalls(first, WriteRequest::kType, ErrorCode::kUnavailable, 8);
  ASSERT_OK(Write(*file, 0, "a"));
  EXPECT_EQ(Read(*other, 0, 10), "a");
  RefuseCalls(first, WriteRequest::kType, ErrorCode::kUnavailable, 8);
  ASSERT_OK(Write(*file, 1, "b"));
  EXPECT_EQ(GetSize(first), 2);
  RefuseCalls(first, WriteRequest::kType, ErrorCode::kUnavailable, 8);
  ASSERT_OK(Write(*file, 2, "c"));
  ASSERT_OK(Wait<FileAttributes>(
      [&](auto done) { first.core.Truncate({.path = {.path = "file"}}, {}, std::move(done)); }));
  ASSERT_OK(Sync(*file));
  EXPECT_EQ(GetSize(second), 0);
}

TEST_F(WriteBehindTest, TruncationByPathDoesNotWaitForOtherFiles) {
  const auto log = Open(first, "log");
  ASSERT_OK(Write(*log, 0, "abc"));
  const auto file = Open(first, "file", kMiB);
  RefuseCalls(first, WriteRequest::kType, ErrorCode::kUnavailable);
  ASSERT_OK(Write(*file, 0, "a"));
  ASSERT_OK(Wait<FileAttributes>([&](auto done) {
    first.core.Truncate({.path = {.path = "log"}, .size = 1}, {.timeout = 3s}, std::move(done));
  }));
  EXPECT_EQ(Read(*log, 0, 10), "a");
  const auto truncated = Wait<std::shared_ptr<FileHandle>>([&](auto done) {
    first.core.Open({.path = {.path = "log"}, .is_writable = true, .create = true, .truncate = true},
                    /*write_behind_bytes=*/0, {.timeout = 3s}, std::move(done));
  });
  ASSERT_OK(truncated);
  EXPECT_EQ(Read(**truncated, 0, 10), "");
  EXPECT_TRUE(file->HasBufferedWrites());
}

TEST_F(WriteBehindTest, TruncatingOpenOfADanglingSymlinkDoesNotWaitForOtherFiles) {
  ASSERT_OK(Call(
      first, MakeNodeRequest{.path = {.path = "link"}, .type = FileType::kSymlink, .symlink_target = "log"}));
  const auto file = Open(first, "file", kMiB);
  RefuseCalls(first, WriteRequest::kType, ErrorCode::kUnavailable);
  ASSERT_OK(Write(*file, 0, "a"));
  EXPECT_OK(Wait<std::shared_ptr<FileHandle>>([&](auto done) {
    first.core.Open({.path = {.path = "link"}, .is_writable = true, .create = true, .truncate = true},
                    /*write_behind_bytes=*/0, {.timeout = 3s}, std::move(done));
  }));
  EXPECT_TRUE(file->HasBufferedWrites());
}

// While the open waits for the file at its path, a rename gives that path to another file with buffered
// writes.
TEST_F(WriteBehindTest, TruncatingOpenFollowsARenameDuringItsWait) {
  const auto log = Open(first, "log", kMiB);
  const auto file = Open(first, "file", kMiB);
  RefuseCalls(first, WriteRequest::kType, ErrorCode::kUnavailable);
  ASSERT_OK(Write(*log, 0, "old"));
  ASSERT_OK(Write(*file, 0, "new"));
  std::optional<Result<std::shared_ptr<FileHandle>>> opened;
  first.core.Open({.path = {.path = "log"}, .is_writable = true, .create = true, .truncate = true},
                  /*write_behind_bytes=*/0, {},
                  [&](Result<std::shared_ptr<FileHandle>> result) { opened = std::move(result); });
  executor.RunFor(1s);
  ASSERT_OK(Call(second, RenameRequest{{}, {.path = "log"}, {.path = "log.1"}}));
  ASSERT_OK(Call(second, RenameRequest{{}, {.path = "file"}, {.path = "log"}}));

  const FileId delayed_file{Call(second, StatRequest{.path = {.path = "log"}}).value().inode};
  first.transport.interceptor = [&](const Address&, const Message& request, Callback<Message>& done) {
    if (request.type != WriteRequest::kType ||
        DecodeMessage<WriteRequest>(request.body).value().target.object.file != delayed_file)
      return false;
    executor.Post(
        [done = std::move(done)]() mutable { done(MakeError(ErrorCode::kUnavailable, "injected")); });
    return true;
  };
  executor.RunFor(10s);
  EXPECT_FALSE(log->HasBufferedWrites());
  EXPECT_FALSE(opened.has_value());

  first.transport.interceptor = nullptr;
  executor.RunFor(10s);
  ASSERT_TRUE(opened.has_value());
  ASSERT_OK(*opened);
  EXPECT_EQ(Read(*log, 0, 10), "old");
  EXPECT_EQ(Read(*file, 0, 10), "");
}

TEST_F(WriteBehindTest, ReadWaitsOnlyForBufferedWritesThatChangeItsResult) {
  const auto file = Open(first, "file", kMiB);
  ASSERT_OK(Write(*file, 0, "abcd"));
  ASSERT_OK(Sync(*file));
  RefuseCalls(first, WriteRequest::kType, ErrorCode::kUnavailable, 8);
  ASSERT_OK(Write(*file, 2, "C"));
  ASSERT_OK(Write(*file, 3, "D"));
  EXPECT_EQ(Read(*file, 0, 2), "ab");
  EXPECT_TRUE(file->HasBufferedWrites());
  EXPECT_EQ(Read(*file, 3, 1), "D");

  RefuseCalls(first, WriteRequest::kType, ErrorCode::kUnavailable, 8);
  ASSERT_OK(Write(*file, 8, "x"));
  EXPECT_EQ(Read(*file, 3, 3), std::string("D\0\0", 3));
}

TEST_F(WriteBehindTest, FullBufferBlocksTheWriter) {
  const auto file = Open(first, "file", 64 * kKiB);
  isolated_hosts = {"first"};
  ASSERT_OK(Write(*file, 0, std::string(40 * kKiB, 'a')));
  EXPECT_ERROR(Write(*file, 40 * kKiB, std::string(40 * kKiB, 'b'), {.timeout = 1s}),
               ErrorCode::kDeadlineExceeded);
  EXPECT_ERROR(Sync(*file, {.timeout = 1s}), ErrorCode::kOutcomeUnknown);
  isolated_hosts = {};
  ASSERT_OK(Sync(*file));
  EXPECT_EQ(GetSize(second), 40 * kKiB);
}

TEST_F(WriteBehindTest, SyncAndCloseReportEachFailureOnce) {
  const auto file = Open(first, "file", kMiB);
  RefuseCalls(first, WriteRequest::kType, ErrorCode::kNoSpace);
  ASSERT_OK(Write(*file, 0, "a"));
  EXPECT_ERROR(Sync(*file), ErrorCode::kNoSpace);
  EXPECT_OK(Sync(*file));
  ASSERT_OK(Write(*file, 0, "a"));
  EXPECT_ERROR(Close(*file), ErrorCode::kNoSpace);
}

TEST_F(WriteBehindTest, LongListHasBoundedWritesInFlight) {
  const auto file = Open(first, "file", kMiB);
  ASSERT_OK(Write(*file, 0, "a"));
  ASSERT_OK(Sync(*file));
  const std::string data = "b";
  std::vector<WriteExtent> extents(6000, WriteExtent{0, data});
  for (size_t index = 0; index < extents.size(); ++index) extents[index].offset = 2 * index;
  size_t pending_count = 0;
  size_t max_pending_count = 0;
  first.transport.interceptor = [&](const Address&, const Message& request, Callback<Message>& done) {
    if (request.type != WriteRequest::kType) return false;
    max_pending_count = std::max(max_pending_count, ++pending_count);
    done = [&, done = std::move(done)](Result<Message> reply) mutable {
      --pending_count;
      done(std::move(reply));
    };
    return false;
  };
  ASSERT_OK(Wait<void>([&](auto done) { file->WriteList(extents, {}, std::move(done)); }));
  ASSERT_OK(Sync(*file));
  EXPECT_LE(max_pending_count, 4096);
}

}  // namespace
}  // namespace fairfs
