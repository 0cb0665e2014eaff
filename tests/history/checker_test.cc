#include "history/checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "history/unit_checker.h"

namespace fairfs {
namespace {

using enum OperationKind;
using enum ViolationKind;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class CheckerTest : public testing::Test {
 protected:
  OperationId Begin(OperationKind kind, uint64_t offset = 0, uint64_t length = 0) {
    return history_.Begin({.kind = kind, .offset = offset, .length = length}, {});
  }
  OperationId Complete(OperationId id, uint64_t result_size = 0) {
    history_.Complete(id, {}, result_size);
    return id;
  }
  OperationId Fail(OperationId id, ErrorCode code) {
    history_.Fail(id, {}, {code, ""});
    return id;
  }
  OperationId Write(uint64_t offset, uint64_t length) { return Complete(Begin(kWrite, offset, length)); }
  void Truncate(uint64_t size) { Complete(Begin(kTruncate, size)); }
  void ObserveSize(uint64_t size) { Complete(Begin(kGetSize), size); }

  // Records a read that returns `length` bytes of each `source` in turn.
  void Read(uint64_t offset, uint64_t length, const std::vector<std::pair<OperationId, uint64_t>>& runs) {
    std::string data;
    for (const auto& [source, run_length] : runs) {
      std::string run(run_length, '\0');
      if (source != kNoWrite) FillWriteData(source, offset + data.size(), run);
      data += run;
    }
    history_.CompleteRead(Begin(kRead, offset, length), {}, data);
  }

  std::vector<ViolationKind> Check() const {
    std::vector<ViolationKind> kinds;
    for (const Violation& violation : CheckHistory(history_)) kinds.push_back(violation.kind);
    return kinds;
  }

  History history_;
};

TEST_F(CheckerTest, AcceptsPartialOverwritesHolesAndEndOfFile) {
  const OperationId first = Write(16, 64);
  const OperationId second = Write(32, 16);
  Read(0, 128, {{kNoWrite, 16}, {first, 16}, {second, 16}, {first, 32}});
  Read(80, 8, {});
  ObserveSize(80);
  EXPECT_THAT(Check(), IsEmpty());
}

TEST_F(CheckerTest, RejectsStaleRead) {
  const OperationId first = Write(0, 64);
  Write(0, 64);
  Read(0, 64, {{first, 64}});
  EXPECT_THAT(Check(), ElementsAre(kNotLinearizable));
}

TEST_F(CheckerTest, RejectsHoleInPlaceOfAcknowledgedData) {
  Write(0, 64);
  Read(0, 64, {{kNoWrite, 64}});
  EXPECT_THAT(Check(), ElementsAre(kNotLinearizable));
}

TEST_F(CheckerTest, RejectsHalfWrittenUnit) {
  const OperationId first = Write(0, 64);
  const OperationId second = Begin(kWrite, 0, 64);
  Read(0, 64, {{second, 32}, {first, 32}});
  EXPECT_THAT(Check(), ElementsAre(kNotLinearizable));
}

TEST_F(CheckerTest, AcceptsWriteThatIsVisibleInOnlyOneOfItsUnits) {
  const uint64_t offset = kAtomicUnitSize - 32;
  const OperationId first = Write(offset, 64);
  const OperationId second = Begin(kWrite, offset, 64);
  Read(offset, 64, {{first, 32}, {second, 32}});
  EXPECT_THAT(Check(), IsEmpty());
}

TEST_F(CheckerTest, AcceptsUnknownWriteThatTakesEffectLate) {
  const OperationId unknown = Fail(Begin(kWrite, 0, 64), ErrorCode::kOutcomeUnknown);
  const OperationId later = Write(0, 64);
  Read(0, 64, {{later, 64}});
  Read(0, 64, {{unknown, 64}});
  EXPECT_THAT(Check(), IsEmpty());
}

TEST_F(CheckerTest, OrdersManyUnknownWritesThatOnlyOneReadShows) {
  constexpr uint64_t kPairCount = 100;
  std::vector<std::pair<OperationId, uint64_t>> runs;
  for (uint64_t index = 0; index < kPairCount; ++index) {
    const OperationId first = Fail(Begin(kWrite, 24 * index, 16), ErrorCode::kOutcomeUnknown);
    const OperationId second = Fail(Begin(kWrite, 24 * index + 8, 16), ErrorCode::kOutcomeUnknown);
    runs.emplace_back(first, index % 2 == 0 ? 8 : 16);
    runs.emplace_back(second, index % 2 == 0 ? 16 : 8);
  }
  Read(0, 24 * kPairCount, runs);
  EXPECT_THAT(Check(), IsEmpty());
}

TEST_F(CheckerTest, RejectsUnknownWriteThatIsReadAndThenLost) {
  const OperationId first = Write(0, 64);
  const OperationId unknown = Begin(kWrite, 0, 64);
  Read(0, 64, {{unknown, 64}});
  Read(0, 64, {{first, 64}});
  EXPECT_THAT(Check(), ElementsAre(kNotLinearizable));
}

TEST_F(CheckerTest, RejectsWriteThatIsAppliedTwice) {
  const OperationId retried = Begin(kWrite, 0, 64);
  Read(0, 64, {{retried, 64}});
  Write(0, 64);
  Complete(retried);
  Read(0, 64, {{retried, 64}});
  EXPECT_THAT(Check(), ElementsAre(kNotLinearizable));
}

TEST_F(CheckerTest, RejectsRefusedWriteThatAppears) {
  Read(0, 64, {{Fail(Begin(kWrite, 0, 64), ErrorCode::kUnavailable), 64}});
  EXPECT_THAT(Check(), ElementsAre(kFailedWriteVisible));
}

TEST_F(CheckerTest, RejectsMisplacedData) {
  std::string data(64, '\0');
  FillWriteData(Write(0, 128), 64, data);
  history_.CompleteRead(Begin(kRead, 0, 64), {}, data);
  EXPECT_THAT(Check(), ElementsAre(kInvalidData));
}

TEST_F(CheckerTest, RejectsDataOfAnotherFile) {
  Read(0, 64, {{Complete(history_.Begin({.kind = kWrite, .file = 1, .length = 64}, {})), 64}});
  EXPECT_THAT(Check(), ElementsAre(kInvalidData));
}

TEST_F(CheckerTest, RejectsEndOfFileInHoleBeforeAcknowledgedData) {
  Write(4 * kAtomicUnitSize, 64);
  Read(0, 64, {});
  EXPECT_THAT(Check(), ElementsAre(kWrongSize));
}

TEST_F(CheckerTest, RejectsZerosPastEndOfFile) {
  Read(0, 128, {{Write(0, 64), 64}, {kNoWrite, 64}});
  EXPECT_THAT(Check(), ElementsAre(kWrongSize));
}

TEST_F(CheckerTest, RejectsSizeThatShrinksWithoutTruncation) {
  Begin(kWrite, 0, 64);
  ObserveSize(0);
  ObserveSize(64);
  EXPECT_THAT(Check(), IsEmpty());
  ObserveSize(0);
  EXPECT_THAT(Check(), ElementsAre(kWrongSize));
}

TEST_F(CheckerTest, RejectsSizeThatNoOperationSet) {
  Write(0, 64);
  Begin(kWrite, 64, 64);
  ObserveSize(96);
  EXPECT_THAT(Check(), ElementsAre(kWrongSize));
}

TEST_F(CheckerTest, AcceptsEitherSizeOnlyWhileTruncationRuns) {
  Write(0, 64);
  const OperationId truncation = Begin(kTruncate, 16);
  ObserveSize(64);
  ObserveSize(16);
  Complete(truncation);
  EXPECT_THAT(Check(), IsEmpty());
  ObserveSize(64);
  EXPECT_THAT(Check(), ElementsAre(kWrongSize));
}

TEST_F(CheckerTest, RejectsOldDataAfterShrinkAndExtend) {
  const OperationId write = Write(0, 64);
  Truncate(16);
  Truncate(64);
  Read(0, 64, {{write, 16}, {kNoWrite, 48}});
  EXPECT_THAT(Check(), IsEmpty());
  Read(0, 64, {{write, 64}});
  EXPECT_THAT(Check(), ElementsAre(kNotLinearizable));
}

TEST_F(CheckerTest, UnknownTruncationTakesEffectAtMostOnce) {
  Begin(kTruncate, 0);
  Write(0, 64);
  Read(0, 64, {});
  EXPECT_THAT(Check(), IsEmpty());
  Write(0, 64);
  Read(0, 64, {});
  EXPECT_THAT(Check(), Contains(kNotLinearizable));
}

// Each read needs the one remaining truncation to its exact size, so no earlier read may consume that.
TEST_F(CheckerTest, AssignsManyUnknownTruncationsToTheReadsThatNeedThem) {
  constexpr uint64_t kTruncationCount = 60;
  constexpr uint64_t kLength = (kTruncationCount + 1) * kWordSize;
  for (uint64_t size = kWordSize; size < kLength; size += kWordSize) {
    Fail(Begin(kTruncate, size), ErrorCode::kOutcomeUnknown);
  }
  for (uint64_t size = kWordSize; size < kLength; size += kWordSize) {
    const OperationId write = Write(0, kLength);
    Read(0, kLength, {{write, size}});
  }
  EXPECT_THAT(Check(), IsEmpty());

  const OperationId write = Write(0, kLength);
  Read(0, kLength, {{write, kWordSize}});
  EXPECT_THAT(CheckHistory(history_),
              Contains(testing::Field(&Violation::description, testing::HasSubstr("no order"))));
}

TEST_F(CheckerTest, UnlinkedFileReturnsItsDataOrAnErrorButNotZeros) {
  const OperationId write = Write(0, 64);
  Complete(Begin(kUnlink));
  Read(0, 64, {{write, 64}});
  Fail(Begin(kRead, 0, 64), ErrorCode::kStaleHandle);
  Fail(Begin(kOpen), ErrorCode::kNotFound);
  EXPECT_THAT(Check(), IsEmpty());
  Read(0, 64, {{kNoWrite, 64}});
  EXPECT_THAT(Check(), ElementsAre(kNotLinearizable));
}

TEST_F(CheckerTest, RejectsOpenAfterUnlink) {
  Complete(Begin(kUnlink));
  Complete(Begin(kOpen));
  EXPECT_THAT(Check(), ElementsAre(kWrongExistence));
}

TEST_F(CheckerTest, RejectsRetriedUnlinkThatReportsMissingFile) {
  Fail(Begin(kUnlink), ErrorCode::kNotFound);
  EXPECT_THAT(Check(), ElementsAre(kWrongExistence));
}

TEST_F(CheckerTest, RejectsPermanentError) {
  Fail(Begin(kRead, 0, 64), ErrorCode::kCorrupt);
  EXPECT_THAT(Check(), ElementsAre(kUnexpectedError));
}

TEST_F(CheckerTest, RejectsRetryableErrorDespiteLongTimeout) {
  Fail(history_.Begin({.kind = kGetSize, .is_timeout_long = true}, {}), ErrorCode::kUnavailable);
  EXPECT_THAT(Check(), ElementsAre(kUnexpectedError));
}

TEST_F(CheckerTest, FilterExcusesNoRetryableError) {
  Fail(history_.Begin({.kind = kGetSize, .is_timeout_long = true}, {}), ErrorCode::kUnavailable);
  EXPECT_EQ(CheckHistory(history_, [](const Error&) { return true; }).size(), 1);
}

TEST_F(CheckerTest, UnknownOutcomeNeedsTheFilterAndAConcurrentTruncation) {
  for (const bool has_truncation : {false, true}) {
    history_ = History();
    const OperationId write = history_.Begin({.kind = kWrite, .length = 64, .is_timeout_long = true}, {});
    if (has_truncation) Truncate(0);
    history_.Fail(write, {},
                  {ErrorCode::kOutcomeUnknown, "the file was truncated while a write was being retried"});
    EXPECT_THAT(Check(), ElementsAre(kUnexpectedError));
    EXPECT_EQ(CheckHistory(history_, [](const Error&) { return true; }).empty(), has_truncation);
  }
}

// Applies a write or truncation to `content`; returns what a read returns.
std::string ApplyOperation(const Operation& operation, std::string& content) {
  if (operation.kind == kTruncate) content.resize(operation.offset);
  if (operation.kind == kWrite) {
    content.resize(std::max<size_t>(content.size(), operation.offset + operation.length));
    FillWriteData(operation.id, operation.offset,
                  std::span(content).subspan(operation.offset, operation.length));
  }
  if (operation.kind != kRead || operation.offset >= content.size()) return {};
  return content.substr(operation.offset, operation.length);
}

struct GeneratorOptions {
  size_t operation_count = 0;
  size_t client_count = 0;
  uint64_t word_count = 0;
  uint32_t unknown_period = 0;     // About one change in this many has an unknown outcome.
  uint32_t stale_read_period = 0;  // If not 0, about one read in this many uses the previous content.
  uint32_t truncation_weight = 1;  // Of 16 operations, this many are truncations, and 8 are reads.
};

// Runs concurrent clients against a file in memory.
History GenerateHistory(uint64_t seed, const GeneratorOptions& options) {
  struct Client {
    OperationId id = 0;
    std::optional<std::string> result;
  };
  std::mt19937_64 random(seed);
  std::vector<Client> clients(options.client_count);
  History history;
  std::string content;
  std::string previous_content;
  while (history.operations().size() < options.operation_count ||
         std::ranges::any_of(clients, [](const Client& client) { return client.id != 0; })) {
    Client& client = clients[random() % clients.size()];
    if (client.id == 0) {
      if (history.operations().size() == options.operation_count) continue;
      const uint64_t first = random() % options.word_count;
      const uint64_t count = 1 + random() % (options.word_count - first);
      const uint64_t choice = random() % 16;
      const OperationKind kind = choice < options.truncation_weight ? kTruncate : choice < 8 ? kWrite : kRead;
      client.id = history.Begin({.kind = kind, .offset = first * kWordSize, .length = count * kWordSize}, {});
      continue;
    }
    const Operation& operation = history.GetOperation(client.id);
    if (!client.result) {
      const bool is_stale = options.stale_read_period != 0 && random() % options.stale_read_period == 0;
      if (operation.kind != kRead) previous_content = content;
      client.result =
          ApplyOperation(operation, operation.kind == kRead && is_stale ? previous_content : content);
      continue;
    }
    if (operation.kind == kRead) {
      history.CompleteRead(client.id, {}, *client.result);
    } else if (random() % options.unknown_period != 0) {
      history.Complete(client.id, {});
    }
    client = {};
  }
  return history;
}

// Tries every order, with none of the search's reductions.
bool FindOrder(const std::vector<const Operation*>& remaining, const std::string& content) {
  if (std::ranges::none_of(remaining, &Operation::IsSuccessful)) return true;
  return std::ranges::any_of(remaining, [&](const Operation* next) {
    const auto precedes = [&](const Operation* other) { return other->end_time < next->start_time; };
    if (std::ranges::any_of(remaining, precedes)) return false;
    std::string next_content = content;
    std::string data = ApplyOperation(*next, next_content);
    if (next->kind == kRead) {
      std::string expected(next->length, '\0');
      data.resize(next->length);
      for (const DataRun& run : next->runs) {
        if (run.source == kNoWrite) continue;
        FillWriteData(run.source, run.begin,
                      std::span(expected).subspan(run.begin - next->offset, run.end - run.begin));
      }
      if (data != expected) return false;
    }
    std::vector<const Operation*> rest = remaining;
    std::erase(rest, next);
    return FindOrder(rest, next_content);
  });
}

void ExpectAgreementWithExhaustiveSearch(const GeneratorOptions& options) {
  size_t rejected_count = 0;
  for (uint64_t seed = 0; seed < 10'000; ++seed) {
    const History history = GenerateHistory(seed, options);
    std::vector<const Operation*> operations;
    for (const Operation& operation : history.operations()) operations.push_back(&operation);
    const bool is_rejected = CheckUnit(0, operations).has_value();
    ASSERT_EQ(is_rejected, !FindOrder(operations, "")) << "seed " << seed;
    rejected_count += is_rejected ? 1 : 0;
  }
  EXPECT_GT(rejected_count, 500);
}

TEST(UnitCheckerTest, AgreesWithExhaustiveSearch) {
  ExpectAgreementWithExhaustiveSearch({.operation_count = 12,
                                       .client_count = 3,
                                       .word_count = 4,
                                       .unknown_period = 8,
                                       .stale_read_period = 2});
}

TEST(UnitCheckerTest, AgreesWithExhaustiveSearchOnUnknownTruncations) {
  ExpectAgreementWithExhaustiveSearch({.operation_count = 12,
                                       .client_count = 2,
                                       .word_count = 4,
                                       .unknown_period = 2,
                                       .stale_read_period = 1,
                                       .truncation_weight = 4});
}

TEST(LongHistoryTest, AcceptsCorrectHistory) {
  const std::vector<Violation> violations = CheckHistory(GenerateHistory(
      1, {.operation_count = 200'000, .client_count = 12, .word_count = 64, .unknown_period = 5000}));
  EXPECT_TRUE(violations.empty()) << violations.front().description;
}

TEST(LongHistoryTest, AcceptsHistoryWithManyUnknownOutcomes) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const std::vector<Violation> violations = CheckHistory(GenerateHistory(
        seed, {.operation_count = 1000, .client_count = 6, .word_count = 64, .unknown_period = 4}));
    EXPECT_TRUE(violations.empty()) << violations.front().description;
  }
}

TEST(LongHistoryTest, FindsRareStaleRead) {
  const std::vector<Violation> violations = CheckHistory(GenerateHistory(1, {.operation_count = 50'000,
                                                                             .client_count = 4,
                                                                             .word_count = 64,
                                                                             .unknown_period = 5000,
                                                                             .stale_read_period = 500}));
  ASSERT_FALSE(violations.empty());
  EXPECT_THAT(violations.front().description, testing::HasSubstr("no order"));
}

}  // namespace
}  // namespace fairfs
