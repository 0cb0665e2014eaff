// Concurrent appends and a reader under seeded partitions.
#include "client/test_fixture.h"

namespace fairfs {
namespace {

class AppendFaultTest : public ClientTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr size_t kAppenderCount = 3;
  static constexpr size_t kRecordCount = 45;

  struct Record {
    std::string data;  // Repeats one byte, which is not zero and differs among the records.
    std::optional<Result<uint64_t>> offset;
  };

  static std::string GetHost(size_t appender) { return fmt::format("appender{}", appender); }
  Duration DrawDuration(Duration limit) { return Duration(random() % limit.count()); }

  void StartAppend(size_t appender) {
    if (records.size() == kRecordCount) return;
    const size_t length = 1 + random() % (random() % 2 == 0 ? 100 : 3 * kMinStripeUnit);
    Record& record = records.emplace_back(Record{std::string(length, static_cast<char>(records.size() + 1))});
    // A fault that began at a random time would seldom meet an append.
    if (random() % 2 == 0) messages_until_fault[GetHost(appender)] = 1 + random() % 8;
    const Duration timeout = may_calls_time_out ? 1s + DrawDuration(12s) : kNoTimeout;
    files[appender]->Append(record.data, {timeout}, [this, &record, appender](Result<uint64_t> offset) {
      record.offset = std::move(offset);
      ++finished_count;
      executor.ScheduleAfter(DrawDuration(2s), [=, this] { StartAppend(appender); });
    });
  }

  // Cuts an appender off from all servers, or only loses its writes.
  void StartFault(const std::string& host) {
    if (isolated_hosts.contains(host) || hosts_without_writes.contains(host)) return;
    auto& hosts = random() % 3 == 0 ? hosts_without_writes : isolated_hosts;
    hosts.insert(host);
    executor.ScheduleAfter(DrawDuration(may_sessions_expire ? 45s : 9s),
                           [&hosts, host] { hosts.erase(host); });
  }

  // Extends `seen`, in which no byte may ever change.
  void ReadFile(FileHandle& file) {
    const std::string contents = TryRead(file, 0, GetSize(second), {kNoTimeout}).value();
    EXPECT_TRUE(contents.starts_with(seen)) << "a byte below offset " << seen.size() << " has changed";
    seen = contents;
  }

  std::mt19937_64 random{GetParam()};
  const bool may_sessions_expire = GetParam() % 2 == 0;
  const bool may_calls_time_out = GetParam() >= 12;
  std::set<std::string, std::less<>> hosts_without_writes;
  std::map<std::string, uint64_t, std::less<>> messages_until_fault;  // By host.
  std::deque<TestClient> appenders;
  std::vector<std::shared_ptr<FileHandle>> files;
  std::deque<Record> records;
  size_t finished_count = 0;
  std::string seen;
};

TEST_P(AppendFaultTest, RecordsAreWholeAndNoByteChangesAfterItWasRead) {
  drop_message = [this](const Envelope& envelope) {
    const auto countdown = messages_until_fault.find(envelope.source);
    if (countdown != messages_until_fault.end() && --countdown->second == 0)
      StartFault(messages_until_fault.extract(countdown).key());
    return envelope.type == WriteRequest::kType && hosts_without_writes.contains(envelope.source);
  };
  const auto reader = Open(second);
  for (size_t index = 0; index < kAppenderCount; ++index)
    files.push_back(Open(appenders.emplace_back(*this, GetHost(index))));
  for (size_t index = 0; index < kAppenderCount; ++index) StartAppend(index);
  const TimePoint end_time = executor.GetTime() + 30min;
  while (finished_count < kRecordCount && executor.GetTime() < end_time) {
    executor.RunFor(DrawDuration(15s));
    if (may_sessions_expire && random() % 4 == 0) {
      const uint64_t size = GetSize(second) + random() % 100;
      ASSERT_OK(Wait<FileAttributes>(
          [&](auto done) { reader->Truncate(size, /*grow_only=*/true, {kNoTimeout}, std::move(done)); }));
    }
    ReadFile(*reader);
  }
  ASSERT_EQ(finished_count, kRecordCount);
  executor.RunFor(1min);
  ReadFile(*reader);
  size_t total_length = 0;
  for (const Record& record : records) {
    const size_t stored_length = std::ranges::count(seen, record.data.front());
    total_length += stored_length;
    if (may_calls_time_out && !*record.offset &&
        record.offset->error().code == ErrorCode::kDeadlineExceeded) {
      EXPECT_EQ(stored_length, 0);
      continue;
    }
    if ((may_sessions_expire || may_calls_time_out) && !*record.offset) {
      EXPECT_TRUE(may_sessions_expire || stored_length == 0 || seen.find(record.data) != std::string::npos);
      EXPECT_ERROR(*record.offset, ErrorCode::kOutcomeUnknown);
      continue;
    }
    ASSERT_OK(*record.offset);
    EXPECT_TRUE(seen.substr(**record.offset, record.data.size()) == record.data) << **record.offset;
    EXPECT_EQ(stored_length, record.data.size());
  }
  EXPECT_TRUE(may_sessions_expire || seen.size() == total_length) << "the file has a gap";
  for (const auto& file : files) EXPECT_OK(Close(*file));
}

INSTANTIATE_TEST_SUITE_P(Seeds, AppendFaultTest, testing::Range<uint64_t>(0, 22));

}  // namespace
}  // namespace fairfs
