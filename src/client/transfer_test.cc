#include "client/test_fixture.h"

namespace fairfs {
namespace {

constexpr uint64_t kFarOffset = 41 * kTiB + 12345;

using TransferTest = ClientTest;

TEST_F(ClientTest, OpeningAStripedFileConnectsToTheShards) {
  const auto writer = Open(first);
  ASSERT_OK(Write(*writer, 0, GenerateBytes(kFirstSegmentSize)));
  ASSERT_OK(Sync(*writer));
  ASSERT_OK(Close(*Open(second)));
  executor.RunFor(1s);
  EXPECT_TRUE(second.transport.eager_connections.empty());

  ASSERT_OK(Write(*writer, 8 * kMiB, "end"));
  ASSERT_OK(Close(*writer));
  ASSERT_OK(Close(*Open(second)));
  executor.RunFor(1s);
  EXPECT_EQ(second.transport.eager_connections.size(), kServerCount);
}

TEST_F(TransferTest, UnalignedWriteAcrossSegmentsIsVisibleToAnotherClient) {
  const auto writer = Open(first);
  const auto reader = Open(second);
  const std::string data = GenerateBytes(3 * kMiB + 17);
  ASSERT_OK(Write(*writer, 1001, data));
  EXPECT_TRUE(Read(*reader, 0, 4 * kMiB) == std::string(1001, 0) + data);
  EXPECT_EQ(GetSize(second), 1001 + data.size());
}

TEST_F(TransferTest, WritesCarryTheEarlierBytesOfTheirOwnHandle) {
  const auto writer = Open(first);
  const auto other_writer = Open(first);
  std::vector<uint64_t> written_bytes;
  first.transport.interceptor = [&](const Address&, const Message& request, Callback<Message>&) {
    if (request.type == WriteRequest::kType)
      written_bytes.push_back(DecodeMessage<WriteRequest>(request.body)->tag.written_bytes);
    return false;
  };
  ASSERT_OK(Write(*writer, 900, "abc"));
  ASSERT_OK(Write(*other_writer, 500, "defgh"));
  ASSERT_OK(Write(*writer, 100, "ij"));
  ASSERT_OK(Write(*writer, 102, "k"));
  first.transport.interceptor = nullptr;
  EXPECT_EQ(written_bytes, (std::vector<uint64_t>{0, 0, 3, 5}));
}

TEST_F(TransferTest, StreamingReadsUseBothReplicasWithFewRedirections) {
  constexpr uint64_t kPieceSize = 64 * kKiB;
  constexpr uint64_t kPieceCount = 1536;
  const Result<std::shared_ptr<FileHandle>> file = Wait<std::shared_ptr<FileHandle>>([&](auto done) {
    OpenRequest request{.path = {.path = "file"}, .is_writable = true, .create = true};
    request.policy = {.servers = {ServerId{0}, ServerId{1}}};
    first.core.Open(request, 0, {}, std::move(done));
  });
  ASSERT_OK(file);
  const std::string data = GenerateBytes(kPieceSize);
  for (uint64_t index = 0; index < kPieceCount; ++index) ASSERT_OK(Write(**file, index * kPieceSize, data));
  const uint64_t retry_count = (*file)->GetStatistics().retry_count;
  executor.RunFor(2s);
  for (uint64_t index = 0; index < kPieceCount; ++index) {
    ASSERT_TRUE(Read(**file, index * kPieceSize, kPieceSize) == data);
  }
  EXPECT_LT(first.transport.call_counts[ReadRequest::kType], kPieceCount + 20);
  EXPECT_EQ((*file)->GetStatistics().retry_count, retry_count);
  const auto get_read_bytes = [&](uint32_t server) {
    return servers[server].shard.disks().front()->engine()->GetDiskCounters().device_read_bytes;
  };
  EXPECT_GT(std::min(get_read_bytes(0), get_read_bytes(1)), kPieceCount * kPieceSize / 4);
  EXPECT_LT(get_read_bytes(0) + get_read_bytes(1), kPieceCount * kPieceSize * 11 / 10);
}

TEST_F(TransferTest, StretchIsTheLastReplyTimeOverTheMeanReplyTime) {
  const auto file = Open(first);
  ASSERT_OK(Write(*file, 0, "one fragment"));
  EXPECT_EQ(file->GetStatistics().striped_operation_count, 0);
  const std::string data = GenerateBytes(4 * kMiB);
  ASSERT_OK(Write(*file, 0, data));
  const FileStatistics before = file->GetStatistics();
  EXPECT_EQ(before.striped_operation_count, 1);

  // If one of n replies takes nearly all the time, the stretch is nearly n.
  bool is_first_read = true;
  first.transport.interceptor = [&](const Address&, const Message& request, Callback<Message>& done) {
    if (request.type != ReadRequest::kType || !std::exchange(is_first_read, false)) return false;
    done = [this, inner = std::move(done)](Result<Message> reply) mutable {
      executor.ScheduleAfter(
          400ms, [inner = std::move(inner), reply = std::move(reply)]() mutable { inner(std::move(reply)); });
    };
    return false;
  };
  EXPECT_TRUE(Read(*file, 0, data.size()) == data);
  first.transport.interceptor = nullptr;
  const FileStatistics after = file->GetStatistics();
  const auto fragment_count = static_cast<double>(after.request_count - before.request_count);
  EXPECT_EQ(after.striped_operation_count, 2);
  EXPECT_NEAR(after.stretch_sum - before.stretch_sum, fragment_count, 0.2 * fragment_count);
}

TEST_F(TransferTest, HolesReadAsZerosAndTheEndIsExact) {
  const auto writer = Open(first);
  const auto reader = Open(second);
  EXPECT_EQ(Read(*reader, 0, 10), "");
  ASSERT_OK(Write(*writer, kFarOffset, "end"));
  EXPECT_EQ(Read(*reader, 5, 4), std::string(4, 0));
  EXPECT_EQ(Read(*reader, kTiB, 4), std::string(4, 0));
  EXPECT_EQ(Read(*reader, kFarOffset - 1, 100), std::string("\0end", 4));
  EXPECT_EQ(Read(*reader, kFarOffset + 3, 100), "");
  EXPECT_EQ(Read(*reader, UINT64_MAX - 1, 100), "");
}

TEST_F(TransferTest, HoleThatIsFilledDuringTheSizeQueryIsReadAgain) {
  const auto writer = Open(first);
  const auto reader = Open(second);
  drop_message = [](const Envelope& envelope) { return envelope.type == GetLastSegmentsRequest::kType; };
  std::string data(4, '?');
  std::optional<Result<size_t>> length;
  reader->Read(0, data, {}, [&](Result<size_t> result) { length = std::move(result); });
  executor.RunFor(100ms);
  ASSERT_OK(Write(*writer, 0, "data"));
  drop_message = nullptr;
  ASSERT_TRUE(executor.RunUntil([&] { return length.has_value(); }));
  EXPECT_EQ(length->value_or(0), 4);
  EXPECT_EQ(data, "data");
}

TEST_F(TransferTest, CloseMakesTheSizeInTheInodeExact) {
  const auto file = Open(first);
  ASSERT_OK(Write(*file, 5 * kMiB, "x"));
  ASSERT_OK(Close(*file));
  EXPECT_EQ(GetSize(second), 5 * kMiB + 1);
  EXPECT_EQ(second.transport.call_counts[DataEndRequest::kType], 0);
  EXPECT_ERROR(Write(*file, 0, "x"), ErrorCode::kInvalidArgument);
}

TEST_F(TransferTest, ShrinkAndExtendByAnotherClientReplaceCachedLayouts) {
  const auto writer = Open(first);
  const auto truncator = Open(second);
  ASSERT_OK(Write(*writer, 0, std::string(2 * kMiB, 'a')));
  ASSERT_OK(Truncate(*truncator, 2));
  EXPECT_EQ(Read(*writer, 0, 10), "aa");
  EXPECT_EQ(Read(*writer, kMiB, 10), "");
  ASSERT_OK(Truncate(*truncator, 2 * kMiB));
  EXPECT_EQ(Read(*writer, 0, 3), std::string("aa\0", 3));
  ASSERT_OK(Write(*writer, kMiB + 1, "b"));
  EXPECT_EQ(Read(*truncator, kMiB, 3), std::string("\0b\0", 3));
}

TEST_F(TransferTest, SizeReportFromBeforeATruncationIsIgnored) {
  const auto writer = Open(first);
  const auto truncator = Open(second);
  ASSERT_OK(Write(*writer, 1000, "x"));
  ASSERT_OK(Truncate(*truncator, 0));
  ASSERT_OK(Write(*writer, 0, "abc"));
  ASSERT_OK(Close(*writer));
  ASSERT_OK(Close(*truncator));
  EXPECT_EQ(GetSize(second), 3);
}

TEST_F(TransferTest, ListOperationsReportEachExtent) {
  const auto file = Open(first);
  const std::vector<WriteExtent> writes{
      {3 * kMiB, std::string_view("late")}, {7, {}}, {0, std::string_view("early")}};
  ASSERT_OK(Wait<void>([&](auto done) { file->WriteList(writes, {}, std::move(done)); }));
  std::array<std::string, 3> data{"?????", "??????", "?"};
  const std::vector<ReadExtent> reads{{0, data[0]}, {3 * kMiB, data[1]}, {4 * kMiB, data[2]}};
  const auto lengths =
      Wait<std::vector<size_t>>([&](auto done) { file->ReadList(reads, {}, std::move(done)); });
  ASSERT_OK(lengths);
  EXPECT_EQ(*lengths, (std::vector<size_t>{5, 4, 0}));
  EXPECT_EQ(data, (std::array<std::string, 3>{"early", "late??", "?"}));
}

TEST_F(TransferTest, ConditionalWriteReplacesOnlyDataThatTheCacheHas) {
  const auto file = Open(first);
  ASSERT_OK(Write(*file, 0, "...."));
  const auto write_back = [&](std::string_view data, WriteCondition condition) {
    const WriteExtent extent{0, data};
    return Wait<void>([&](auto done) { file->WriteBack({&extent, 1}, condition, {}, std::move(done)); });
  };
  EXPECT_OK(write_back("a..a", {[] { return true; }}));
  EXPECT_ERROR(write_back("b..b", {[] { return false; }}), ErrorCode::kAlreadyExists);
  EXPECT_ERROR(write_back("c..c", {}), ErrorCode::kAlreadyExists);
  EXPECT_EQ(Read(*file, 0, 4), "a..a");
}

TEST_F(TransferTest, DelayedConditionalWriteKeepsLaterWriteOfOtherClient) {
  const auto file = Open(first);
  ASSERT_OK(Write(*file, 0, "...."));
  RefuseCalls(first, WriteRequest::kType, ErrorCode::kUnavailable);
  const WriteExtent extent{0, std::string_view("a..a")};
  std::optional<Result<void>> result;
  file->WriteBack({&extent, 1}, WriteCondition{[] { return true; }}, {},
                  [&](const Result<void>& written) { result = written; });
  executor.RunFor(5s);
  ASSERT_OK(Write(*Open(second), 1, "b"));
  first.transport.interceptor = nullptr;
  ASSERT_TRUE(executor.RunUntil([&] { return result.has_value(); }));
  EXPECT_ERROR(result.value_or(Result<void>()), ErrorCode::kAlreadyExists);
  EXPECT_EQ(Read(*file, 0, 4), ".b..");
}

TEST_F(TransferTest, WritePastTheMaximumSizeIsRefused) {
  const auto file = Open(first);
  EXPECT_ERROR(Write(*file, UINT64_MAX, "xy"), ErrorCode::kFileTooLarge);
  EXPECT_ERROR(Write(*file, kMaxFileSize, "x"), ErrorCode::kFileTooLarge);
  EXPECT_EQ(GetSize(first), 0);
}

TEST_F(TransferTest, HandlesOfOneFileShareOneLayoutRequest) {
  std::vector<std::shared_ptr<FileHandle>> handles(16);
  for (auto& handle : handles) handle = Open(first);
  size_t success_count = 0;
  for (size_t index = 0; index < handles.size(); ++index) {
    handles[index]->Write(kMiB + index, std::string_view("x"), {},
                          [&](Result<void> result) { success_count += result ? 1 : 0; });
  }
  ASSERT_TRUE(executor.RunUntil([&] { return success_count == handles.size(); }));
  EXPECT_EQ(first.transport.call_counts[GetSegmentsRequest::kType], 1);
}

TEST_F(TransferTest, StridedWriterHasItsNextLayoutInAdvance) {
  const auto file = Open(first);
  for (uint64_t index = 1; index <= 3; ++index) ASSERT_OK(Write(*file, index * kTiB, "x"));
  executor.RunFor(1s);
  isolated_hosts = {"metadata"};
  EXPECT_OK(Write(*file, 4 * kTiB, "x", {.timeout = 1s}));
}

TEST_F(TransferTest, RandomOperationsOfTwoClientsMatchAModel) {
  const std::array files{Open(first), Open(second)};
  std::mt19937_64 random(7);
  std::string model;
  for (int step = 0; step < 300; ++step) {
    FileHandle& file = *files[random() % 2];
    const uint64_t offset = random() % (3 * kMiB);
    const uint64_t length = 1 + random() % (uint64_t{1} << (random() % 20));
    if (const uint64_t choice = random() % 10; choice == 0) {
      ASSERT_OK(Truncate(file, offset));
      model.resize(offset);
    } else if (choice < 5) {
      const std::string data = GenerateBytes(length, step + 1);
      ASSERT_OK(Write(file, offset, data));
      model.resize(std::max(model.size(), offset + length));
      model.replace(offset, length, data);
    } else {
      ASSERT_TRUE(Read(file, offset, length) == model.substr(std::min(offset, model.size()), length))
          << "step " << step;
    }
    ASSERT_EQ(GetSize(first), model.size()) << "step " << step;
  }
}

}  // namespace
}  // namespace fairfs
