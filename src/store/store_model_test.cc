// Random records, crashes and power loss, checked against a reference model.
#include <random>
#include <set>

#include "store/store_harness.h"

namespace fairfs {
namespace {

constexpr uint64_t kCellSize = 700;  // Does not divide the checksum block size.
constexpr uint64_t kCellCount = 600;
constexpr uint32_t kGroupCount = 3;
constexpr uint64_t kClientCount = 4;

// One range of kCellSize bytes. Version 0 means that it is unwritten.
using Cell = std::pair<Version, bool>;

struct ModelObject {
  uint64_t generation = 0;
  std::vector<Cell> cells = std::vector<Cell>(kCellCount);

  bool operator==(const ModelObject&) const = default;
};

struct ModelState {
  std::map<ObjectId, ModelObject> objects;
  std::set<FileId> deleted_files;
  std::map<std::tuple<GroupId, ClientId, uint64_t>, Version> requests;
  std::map<std::pair<GroupId, ClientId>, uint64_t> completed_below;

  bool operator==(const ModelState&) const = default;
};

class Model {
 public:
  const ModelState& state() const { return state_; }

  void Apply(const Record& record) {
    std::visit([this](const auto& alternative) { ApplyAlternative(alternative); }, record);
  }

 private:
  void AddRequests(GroupId group, const std::vector<RequestEntry>& entries) {
    for (const auto& [id, version] : entries) {
      uint64_t& limit = state_.completed_below[{group, id.client}];
      limit = std::max(limit, id.completed_below);
      Version& stored = state_.requests[{group, id.client, id.sequence}];
      stored = std::max(stored, version);
      state_.requests.erase(state_.requests.lower_bound({group, id.client, 0}),
                            state_.requests.lower_bound({group, id.client, limit}));
    }
  }

  void ApplyAlternative(const WriteRecord& record) {
    AddRequests(record.object.group, record.requests);
    if (state_.deleted_files.contains(record.object.file)) return;
    ModelObject& object = state_.objects[record.object];
    object.generation = std::max(object.generation, record.generation);
    for (const auto& [extent, checksums] : record.pieces) {
      for (uint64_t index = extent.offset / kCellSize; index < extent.end() / kCellSize; ++index) {
        if (object.cells[index].first <= extent.version)
          object.cells[index] = {extent.version, extent.is_hole};
      }
    }
  }

  void ApplyAlternative(const DiscardRecord& record) {
    if (!state_.objects.contains(record.object)) return;
    std::vector<Cell>& cells = state_.objects[record.object].cells;
    for (const Extent& extent : record.extents) {
      for (uint64_t index = extent.offset / kCellSize; index < extent.end() / kCellSize; ++index) {
        if (cells[index].first == extent.version) cells[index] = {};
      }
    }
  }

  void ApplyAlternative(const DropObjectRecord& record) { state_.objects.erase(record.object); }

  void ApplyAlternative(const DropGroupRecord& record) {
    std::erase_if(state_.objects, [&](const auto& row) { return row.first.group == record.group; });
    std::erase_if(state_.requests, [&](const auto& row) { return std::get<0>(row.first) == record.group; });
    std::erase_if(state_.completed_below, [&](const auto& row) { return row.first.first == record.group; });
  }

  void ApplyAlternative(const DeleteFilesRecord& record) {
    state_.deleted_files.insert(record.files.begin(), record.files.end());
    std::erase_if(state_.objects,
                  [&](const auto& row) { return state_.deleted_files.contains(row.first.file); });
  }

  void ApplyAlternative(const RequestsRecord& record) {
    std::erase_if(state_.requests, [&](const auto& row) {
      return std::get<0>(row.first) == record.group && row.second.epoch < record.discard_below;
    });
    AddRequests(record.group, record.requests);
  }

  void ApplyAlternative(const AcknowledgeLossRecord& /*record*/) {}
  void ApplyAlternative(const JoinFileSystemRecord& /*record*/) {}
  void ApplyAlternative(const WitnessLogRecord& /*record*/) {}
  void ApplyAlternative(const CommittedVersionsRecord& /*record*/) {}
  void ApplyAlternative(const EmptyJoinRecord& /*record*/) {}
  void ApplyAlternative(const StaleObjectRecord& /*record*/) {}
  void ApplyAlternative(const CompleteEpochRecord& /*record*/) {}
  void ApplyAlternative(const DeleteChunksRecord& /*record*/) {}
  void ApplyAlternative(const EvictExtentsRecord& /*record*/) {}
  void ApplyAlternative(const ExpireEvictionsRecord& /*record*/) {}
  void ApplyAlternative(const LostEpochsRecord& /*record*/) {}

  void ApplyAlternative(const ReplaceExtentsRecord& /*record*/) {
    ADD_FAILURE() << "the model has no lost pieces";
  }

  ModelState state_;
};

class RandomRun {
 public:
  explicit RandomRun(uint64_t seed, bool has_minority_jobs = false)
      : has_minority_jobs_(has_minority_jobs), random_(seed), harness_(8 * kMiB, {}, seed) {
    harness_.options = {.index_cache_bytes = Choose({1, 20'000, 1'000'000}),
                        .zone_size = Choose({0, 32 * kKiB, 128 * kKiB}),
                        .checkpoint_interval_bytes = Choose({0, 64 * kKiB, 512 * kKiB})};
    harness_.max_latency = Duration(Choose({0, 3'000'000}));
  }

  void Run(int step_count) {
    ASSERT_OK(harness_.Open());
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      if (has_minority_jobs_) harness_.job = JobId{Draw(6) == 0 ? 2 + Draw(3) : 1};
      AppendRandomRecord();
      if (Draw(3) == 0) harness_.executor.RunFor(Duration(Draw(Draw(200) == 0 ? 2'000'000'000 : 4'000'000)));
      harness_.store->SetSpareTime(step % 300 >= 200);
      if (Draw(40) == 0) ReplacePinnedPlan();
      if (Draw(150) == 0) CrashAndCompare();
    }
    ASSERT_TRUE(harness_.executor.RunUntil([this] { return unacknowledged_.empty(); }));
    EXPECT_TRUE(ReadState() == model_.state());
  }

 private:
  uint64_t Draw(uint64_t limit) { return random_() % limit; }
  uint64_t Choose(std::initializer_list<uint64_t> values) { return values.begin()[Draw(values.size())]; }

  ObjectId DrawObject() {
    return {GroupId{static_cast<uint32_t>(Draw(kGroupCount))}, FileId{first_file_ + Draw(3)},
            static_cast<uint32_t>(Draw(10) == 0)};
  }

  // Versions arrive out of order and repeat.
  Version DrawVersion() {
    const uint64_t sequence = ++last_sequence_ - Draw(Choose({1, 1, 100}));
    return {Epoch{static_cast<uint32_t>(sequence / 500 + 1)}, sequence};
  }

  Extent DrawExtent() {
    const uint64_t first = Draw(kCellCount);
    const uint64_t count = 1 + Draw(std::min(kCellCount - first, Choose({3, 30, 200})));
    return {first * kCellSize, count * kCellSize, DrawVersion(), Draw(15) == 0};
  }

  RequestEntry DrawRequest() {
    return {{ClientId{Draw(kClientCount)}, last_sequence_ - Draw(20), last_sequence_ - Draw(80)},
            DrawVersion()};
  }

  void AppendRandomRecord() {
    const ObjectId object = DrawObject();
    const uint64_t choice = Draw(1000);
    if (choice < 2) return Append(DropGroupRecord{object.group});
    if (choice < 7) return Append(DropObjectRecord{object});
    if (choice < 10) {
      first_file_ += model_.state().deleted_files.contains(FileId{first_file_});
      return Append(DeleteFilesRecord{{FileId{first_file_}}});
    }
    if (choice < 30) return Append(RequestsRecord{object.group, DrawVersion().epoch, {DrawRequest()}});
    if (const auto stored = model_.state().objects.find(object);
        choice < 80 && stored != model_.state().objects.end()) {
      Extent extent = DrawExtent();
      extent.version = stored->second.cells[extent.offset / kCellSize].first;
      return Append(DiscardRecord{object, {extent}});
    }
    std::vector<Extent> extents(Choose({1, 1, 1, 3, 0}));
    std::ranges::generate(extents, [this] { return DrawExtent(); });
    TestWrite write = MakeTestWrite(object, extents);
    write.record.generation = Draw(last_sequence_);
    write.record.requests = {DrawRequest()};
    Append(write.record, write.payload);
  }

  void Append(const Record& record, const Buffer& payload = {}) {
    const Result<void> started = harness_.StartAppend(record, payload, [this](const Result<void>& result) {
      EXPECT_OK(result);
      model_.Apply(unacknowledged_.front());
      unacknowledged_.pop_front();
    });
    if (IsError(started, ErrorCode::kNoSpace) && payload.size() > harness_.store->GetUsage().free_bytes)
      return;
    ASSERT_OK(started) << harness_.store->GetUsage().free_bytes << " bytes are free";
    unacknowledged_.push_back(record);
  }

  void ReplacePinnedPlan() {
    if (pinned_plan_) {
      EXPECT_OK(harness_.VerifyPlan(*pinned_plan_));
    }
    pinned_plan_.reset();
    const Result<ReadPlan> plan = harness_.PlanRead(DrawObject(), Draw(kCellCount * kCellSize), Draw(20'000));
    ASSERT_OK(plan);
    pinned_plan_ = *plan;
  }

  void Crash() {
    pinned_plan_.reset();
    harness_.Close();
    if (Draw(4) != 0) harness_.image->SimulatePowerLoss(random_());
  }

  // The recovered state must contain every acknowledged record, and a prefix of the others.
  void CrashAndCompare() {
    const uint64_t durable_sequence = harness_.store->GetDurableSequence();
    Crash();
    while (Draw(2) == 0) {
      harness_.StartOpen([](const Result<void>& result) { EXPECT_OK(result); });
      uint64_t task_count = Draw(150);
      harness_.executor.RunUntil([&] { return task_count-- == 0 || harness_.store; });
      // The crash also ends the recovery, which the executor owns.
      Crash();
      harness_.executor = ManualExecutor(random_());
    }
    ASSERT_OK(harness_.Open());
    EXPECT_FALSE(harness_.store->HasLostRecords());
    EXPECT_GE(harness_.store->GetDurableSequence(), durable_sequence);
    const ModelState recovered = ReadState();
    std::optional<Model> match;
    for (;; unacknowledged_.pop_front()) {
      if (model_.state() == recovered) match = model_;
      if (unacknowledged_.empty()) break;
      model_.Apply(unacknowledged_.front());
    }
    if (!match) FAIL() << "no prefix of the records produces the recovered state";
    model_ = *match;
  }

  ModelState ReadState() {
    ModelState state;
    const Store& store = *harness_.store;
    for (const GroupId group : store.ListGroups()) {
      for (const ObjectSummary& summary : store.ListObjects({group}, 1000)) {
        state.objects[summary.object] = ReadObject(summary);
      }
      for (const auto& [id, version] : store.ListRequests(group)) {
        state.requests[{group, id.client, id.sequence}] = version;
        EXPECT_EQ(store.FindRequest(group, id).version, version);
      }
    }
    for (GroupId group{0}; group.value < kGroupCount; ++group.value) {
      for (ClientId client{0}; client.value < kClientCount; ++client.value) {
        for (uint64_t sequence = 0; store.FindRequest(group, {client, sequence}).is_abandoned;)
          state.completed_below[{group, client}] = ++sequence;
      }
    }
    for (uint64_t file = 0; file <= first_file_; ++file) {
      if (store.IsFileDeleted(FileId{file})) state.deleted_files.insert(FileId{file});
    }
    return state;
  }

  ModelObject ReadObject(const ObjectSummary& summary) {
    ModelObject object{summary.generation};
    const auto extents = harness_.VerifyPlan(harness_.PlanRead(summary.object));
    EXPECT_OK(extents);
    uint64_t data_end = 0;
    uint64_t data_bytes = 0;
    for (const Extent& extent : extents.value_or(std::vector<Extent>())) {
      // An extent that crosses a zone boundary is split inside a cell.
      std::fill(object.cells.begin() + extent.offset / kCellSize,
                object.cells.begin() + DivideRoundingUp(extent.end(), kCellSize),
                Cell{extent.version, extent.is_hole});
      data_end = extent.is_hole ? data_end : extent.end();
      data_bytes += extent.is_hole ? 0 : extent.length;
    }
    EXPECT_EQ(summary.data_end, data_end);
    EXPECT_EQ(summary.data_bytes, data_bytes);
    EXPECT_EQ(data_bytes, kCellSize * std::ranges::count_if(object.cells, [](const Cell& cell) {
                            return cell.first != Version{} && !cell.second;
                          }));
    return object;
  }

  const bool has_minority_jobs_;
  std::mt19937_64 random_;
  StoreHarness harness_;
  Model model_;  // Of the acknowledged records.
  std::deque<Record> unacknowledged_;
  std::optional<ReadPlan> pinned_plan_;
  uint64_t last_sequence_ = 200;
  uint64_t first_file_ = 1;
};

// GoogleTest's --gtest_shuffle with --gtest_repeat or --gtest_random_seed selects further seeds.
TEST(StoreModelTest, MatchesModelAcrossCrashes) {
  const uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * 100 : 0;
  for (uint64_t seed = first_seed; seed < first_seed + 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomRun(seed).Run(1500);
  }
}

TEST(StoreModelTest, MatchesModelWhileMinorityJobsAreSeparated) {
  const uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * 100 : 0;
  for (uint64_t seed = first_seed; seed < first_seed + 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomRun(seed, /*has_minority_jobs=*/true).Run(1500);
  }
}

}  // namespace
}  // namespace fairfs
