// The clients, workers, background tasks and faults of the model, and its invariants.
#include "migration_model/model.h"

#include "common/coroutine.h"
#include "fakes/manual_executor.h"
#include "history/random.h"
#include "migration_model/leader.h"

namespace fairfs::migration_model {
namespace {

constexpr uint32_t kPhaseCount = 4;
constexpr Duration kPhaseDuration = 1s;
constexpr ByteRange kSegmentRange{0, kCellCount* kCellSize};

class ModelRun {
 public:
  ModelRun(uint64_t seed, Rule omitted_rule)
      : random_(seed), omitted_rule_(omitted_rule), leader_(omitted_rule, disks_) {
    for (uint32_t index = 0; index < kGroupCount; ++index)
      groups_.emplace_back(index, omitted_rule, reference_);
  }

  RunResult Run() {
    StartActors();
    SegmentBases backup;
    for (uint32_t phase = 0; phase < kPhaseCount && !reference_.violation; ++phase) {
      RunChecked([] { return false; }, random_.DrawDuration(kPhaseDuration / 10, kPhaseDuration));
      if (leader_.is_truncating()) continue;
      if (random_.DrawChance(0.5)) Restore(backup);
      if (random_.DrawChance(0.5)) backup = leader_.layout().segment;
    }
    is_stopping_ = true;
    if (!RunChecked([&] { return IsSettled(); }, 10min))
      reference_.RecordViolation("an attempt, a repair or an unreferenced chunk remains");
    result_.violation = reference_.violation;
    return result_;
  }

 private:
  // Checks the invariants after every step.
  bool RunChecked(const std::function<bool()>& condition, Duration timeout) {
    return executor_->RunUntil(
        [&] {
          CheckInvariants();
          return reference_.violation || condition();
        },
        timeout);
  }

  void CheckInvariants() {
    const Layout& layout = leader_.layout();
    for (const BaseRecord& base : layout.segment.bases) {
      if (disks_.CountChunks(base.id) < kDiskCount && !degraded_bases_.contains(base.id))
        reference_.RecordViolation(fmt::format("base {} lacks a chunk, and no repair is due", base.id));
    }
    if (leader_.is_truncating()) return;
    uint64_t expected_size = reference_.truncated_size;
    for (uint32_t group_index = 0; group_index < kGroupCount; ++group_index) {
      const Object object = groups_[group_index].GetObject();
      for (uint32_t cell = 0; cell < kCellCount; ++cell) {
        if (GetGroupIndex(cell) != group_index) continue;
        if (!groups_[group_index].IsReadable(layout, cell) ||
            ResolveCell(layout, object.extents[cell], cell) != reference_.contents[cell]) {
          reference_.RecordViolation(
              fmt::format("cell {} has lost value {}", cell, reference_.contents[cell]));
        }
        if (reference_.contents[cell] != kHole)
          expected_size = std::max(expected_size, (cell + 1) * kCellSize);
      }
    }
    if (const uint64_t size = QuerySize(); size != expected_size)
      reference_.RecordViolation(fmt::format("the size is {}, not {}", size, expected_size));
  }

  bool IsSettled() const {
    for (const auto& disk : disks_.chunks) {
      for (const auto& [id, chunk] : disk) {
        if (!leader_.IsCommitted(id)) return false;
      }
    }
    return leader_.attempts().empty() && degraded_bases_.empty();
  }

  uint64_t QuerySize() const {
    uint64_t size = leader_.inode_size();
    for (const Group& group : groups_) size = std::max(size, group.GetDataEnd(kSegmentRange));
    return size;
  }

  static const BaseRecord* FindStoringBase(const Layout& layout, uint32_t cell) {
    const BaseRecord* base = FindBase(layout.segment, cell * kCellSize);
    if (base == nullptr || cell * kCellSize >= base->end) return nullptr;
    const auto contains_cell = [&](ByteRange range) { return ContainsCell(range, cell); };
    return std::ranges::any_of(base->data_ranges, contains_cell) ? base : nullptr;
  }

  // Returns nothing if the base's chunks are gone, so that the reader must fetch the layout again.
  std::optional<WriteId> ResolveCell(const Layout& layout, std::optional<Extent> extent,
                                     uint32_t cell) const {
    if (extent) return extent->value;
    const BaseRecord* base = FindStoringBase(layout, cell);
    if (base == nullptr) return kHole;
    if (const std::optional<Chunk> chunk = disks_.Decode(base->id)) return chunk->contents[cell];
    return omitted_rule_ == Rule::kMissingChunkIsNoHole ? std::optional(kHole) : std::nullopt;
  }

  // Most messages are quick, and a few outlast whole migrations.
  Duration DrawDelay() {
    return random_.DrawChance(0.03) ? random_.DrawDuration(10ms, 500ms) : random_.DrawDuration(100us, 2ms);
  }

  auto Sleep(Duration duration) {
    return AwaitTask([this, duration](Task resume) {
      executor_->ScheduleAt(executor_->GetTime() + duration, std::move(resume));
    });
  }

  auto AwaitMessage() { return Sleep(DrawDelay()); }
  auto SleepUpTo(Duration longest) { return Sleep(random_.DrawDuration(longest / 20, longest)); }

  // Each actor has its own pace, so that some runs are busy and others leave the file alone.
  Duration DrawPace() { return random_.DrawDuration(10ms, 1s); }

  void MaybeRepeat(Task delivery) {
    if (random_.DrawChance(0.3))
      executor_->ScheduleAt(executor_->GetTime() + random_.DrawDuration(1ms, 1s), std::move(delivery));
  }

  void RefreshLayout(Layout& layout) {
    if (!leader_.is_truncating()) layout = leader_.layout();
  }

  auto AwaitRead(const Layout& layout, uint32_t cell) {
    return AwaitCallback<std::optional<WriteId>>(
        [this, &layout, cell](auto done) { ReadCell(layout, cell, std::move(done)); });
  }

  void StartActors() {
    for (int index = 0; index < 2; ++index) {
      RunReader(DrawPace());
      RunWriter(DrawPace());
      RunWorker(DrawPace() / 4);
    }
    RunTruncator(DrawPace() * 5);
    RunEvictor();
    RunCollector(DrawPace() / 10);
    RunExpirer(DrawPace() / 10);
    RunFaults(DrawPace());
  }

  Coroutine RunReader(Duration pace) {
    for (Layout layout = leader_.layout(); !is_stopping_;) {
      co_await SleepUpTo(pace);
      const uint32_t cell = random_.DrawBelow(kCellCount);
      const std::optional<WriteId> value = *co_await AwaitRead(layout, cell);
      if (!value) RefreshLayout(layout);
    }
  }

  // The read takes effect at the group. The base is immutable, so it may be read at any other time.
  Coroutine ReadCell(Layout layout, uint32_t cell, Callback<std::optional<WriteId>> done) {
    co_await AwaitMessage();
    const Group& group = groups_[GetGroupIndex(cell)];
    if (!group.IsReadable(layout, cell)) co_return done(std::optional<WriteId>());
    const std::optional<Extent> extent = group.GetObject().extents[cell];
    const WriteId expected = reference_.contents[cell];
    co_await AwaitMessage();
    const std::optional<WriteId> value = ResolveCell(layout, extent, cell);
    if (value && *value != expected)
      reference_.RecordViolation(fmt::format("a read of cell {} gave {}, not {}", cell, *value, expected));
    result_.read_count += value.has_value();
    done(value);
  }

  WriteStatus DeliverWrite(const Layout& layout, const CellWrite& write) {
    Group& group = groups_[GetGroupIndex(write.cell)];
    const WriteStatus status = group.StartWrite(layout, write);
    if (status == WriteStatus::kPending)
      executor_->ScheduleAt(executor_->GetTime() + DrawDelay(),
                            [&group, id = write.id] { group.CommitWrite(id); });
    return status;
  }

  Coroutine RunWriter(Duration pace) {
    for (Layout layout = leader_.layout(); !is_stopping_;) {
      CellWrite write{.id = ++last_write_id_, .cell = static_cast<uint32_t>(random_.DrawBelow(kCellCount))};
      const uint64_t kind = random_.DrawBelow(3);
      write.requires_hole = kind == 0;
      if (kind == 1) write.sequence_limit = groups_[GetGroupIndex(write.cell)].next_sequence();
      std::optional<WriteId> value = kHole;
      if (write.requires_hole) value = *co_await AwaitRead(layout, write.cell);
      if (!value) RefreshLayout(layout);
      if (value != kHole) continue;
      co_await SleepUpTo(pace);
      for (;;) {
        co_await AwaitMessage();
        MaybeRepeat([this, layout, write] { DeliverWrite(layout, write); });
        const WriteStatus status = DeliverWrite(layout, write);
        if (status == WriteStatus::kPending) continue;
        if (status != WriteStatus::kStaleLayout) break;
        RefreshLayout(layout);
        if (write.requires_hole) break;
      }
    }
  }

  // Returns the ranges of `range` that the objects or the bases of `layout` hold.
  std::vector<ByteRange> ListData(const Layout& layout, ByteRange range) const {
    std::vector<ByteRange> data_ranges;
    for (uint32_t cell = 0; cell < kCellCount; ++cell) {
      const std::optional<Extent> extent = groups_[GetGroupIndex(cell)].GetObject().extents[cell];
      if (ContainsCell(range, cell) &&
          (extent ? extent->value != kHole : FindStoringBase(layout, cell) != nullptr))
        data_ranges.push_back({cell * kCellSize, (cell + 1) * kCellSize});
    }
    return MergeRanges(data_ranges, /*max_gap=*/0, kMaxDataRangeCount);
  }

  ByteRange DrawRange() {
    if (random_.DrawChance(0.5)) return kSegmentRange;
    const uint64_t first_unit = random_.DrawBelow(kUnitCount);
    return {first_unit * kMaxStripeUnit, random_.DrawBetween(first_unit + 1, kUnitCount) * kMaxStripeUnit};
  }

  Coroutine RunWorker(Duration pace) {
    while (!is_stopping_) {
      co_await SleepUpTo(pace);
      if (leader_.is_truncating()) continue;
      Layout layout = leader_.layout();
      AttemptRecord attempt;
      attempt.base.range = DrawRange();
      attempt.base.end = attempt.base.range.end;
      for (const Group& group : groups_) {
        co_await AwaitMessage();
        attempt.objects.push_back(group.TakeSnapshot(attempt.base.range));
      }
      co_await AwaitMessage();
      attempt.base.data_ranges = ListData(layout, attempt.base.range);
      if (attempt.base.data_ranges.empty()) continue;  // A restore could not find a base without chunks.
      co_await AwaitMessage();
      const std::optional<BaseRecord> base = leader_.BeginAttempt(layout, attempt);
      if (!base) continue;
      Chunk chunk{*base};
      bool is_complete = true;
      for (uint32_t cell = 0; cell < kCellCount && is_complete; ++cell) {
        if (!ContainsCell(base->range, cell)) continue;
        const std::optional<WriteId> value = *co_await AwaitRead(layout, cell);
        is_complete = value.has_value();
        chunk.contents[cell] = value.value_or(kHole);
      }
      for (uint32_t disk = 0; disk < kDiskCount && is_complete; ++disk) {
        co_await AwaitMessage();
        disks_.chunks[disk][base->id] = chunk;
        is_complete = !random_.DrawChance(0.03);  // The worker dies.
      }
      co_await AwaitMessage();
      if (is_complete) result_.commit_count += leader_.CommitAttempt(base->id);
      leader_.AbortAttempt(base->id);
    }
  }

  Coroutine RunTruncator(Duration pace) {
    for (;;) {
      co_await SleepUpTo(pace);
      if (is_stopping_) co_return;
      const uint64_t size = random_.DrawBelow(kCellCount + 1) * kCellSize;
      leader_.BeginTruncation(size);
      const uint64_t generation = leader_.layout().generation;
      for (Group& group : groups_) {
        for (bool is_done = false; !is_done;) {
          const LogPosition position = leader_.layout().position;
          MaybeRepeat([&group, position, generation, size] { group.Truncate(position, generation, size); });
          co_await AwaitMessage();
          is_done = group.Truncate(position, generation, size);
        }
      }
      reference_.truncated_size = size;
      leader_.EndTruncation();
    }
  }

  Coroutine RunEvictor() {
    for (;;) {
      co_await SleepUpTo(20ms);
      const std::map<BaseId, AttemptRecord> attempts = leader_.attempts();
      const LogPosition position = leader_.layout().position;
      for (const auto& [id, attempt] : attempts) {
        if (attempt.state != AttemptState::kEvicting) continue;
        bool is_done = true;
        for (const ObjectSnapshot& object : attempt.objects) {
          Group& group = groups_[object.group.value];
          const EvictionRecord record = BuildEviction(attempt, object);
          MaybeRepeat([&group, position, record] { group.Evict(position, record); });
          co_await AwaitMessage();
          is_done &= group.Evict(position, record);
        }
        if (is_done) leader_.EndAttempt(id, AttemptState::kEvicting);
      }
    }
  }

  // Deletes and repairs chunks.
  Coroutine RunCollector(Duration pace) {
    for (;;) {
      co_await SleepUpTo(pace);
      for (auto& disk : disks_.chunks) {
        std::vector<BaseId> deletable_ids;
        for (const auto& [id, chunk] : disk) {
          if (leader_.MayDeleteChunks(id)) deletable_ids.push_back(id);
        }
        if (deletable_ids.empty()) continue;
        co_await AwaitMessage();
        for (const BaseId id : deletable_ids) disk.erase(id);
      }
      for (const auto& [id, attempt] : std::map(leader_.attempts())) {
        if (disks_.CountChunks(id) == 0) leader_.EndAttempt(id, AttemptState::kDeleting);
      }
      for (const BaseId id : std::exchange(degraded_bases_, {})) {
        const std::optional<Chunk> chunk = disks_.Decode(id);
        for (auto& disk : disks_.chunks) {
          if (chunk && leader_.IsCommitted(id)) disk[id] = *chunk;
        }
      }
    }
  }

  Coroutine RunExpirer(Duration pace) {
    while (!is_stopping_) {
      co_await SleepUpTo(pace);
      if (!leader_.is_truncating() && random_.DrawChance(0.3)) leader_.RaiseSize(QuerySize());
      Group& group = groups_[random_.DrawBelow(kGroupCount)];
      const Object object = group.GetObject();
      const uint64_t data_end = group.GetDataEnd(kSegmentRange);
      co_await AwaitMessage();
      const std::optional<LogPosition> position = leader_.PermitExpiry(data_end);
      co_await AwaitMessage();
      if (position) result_.expiry_count += group.Expire(object, *position);
    }
  }

  Coroutine RunFaults(Duration pace) {
    while (!is_stopping_) {
      co_await SleepUpTo(pace);
      if (random_.DrawChance(0.7)) {
        groups_[random_.DrawBelow(kGroupCount)].ToggleMember();
      } else if (degraded_bases_.empty()) {  // The code survives one loss at a time.
        disks_.chunks[random_.DrawBelow(kDiskCount)].clear();
        ++disks_.incarnation_sum;
        ScheduleRepairs();
      }
    }
  }

  void ScheduleRepairs() {
    for (const BaseRecord& base : leader_.layout().segment.bases) degraded_bases_.insert(base.id);
  }

  // The file system's new identity fences every client, worker and message from before the restore.
  void Restore(const SegmentBases& backup) {
    executor_ = std::make_unique<ManualExecutor>();
    for (Group& group : groups_) group.CommitAllWrites();
    result_.adoption_count += leader_.Restore(backup, groups_);
    ScheduleRepairs();
    // The audit takes the size from the data, so it forgets an extension by a truncation.
    reference_.truncated_size = 0;
    for (const ByteRange& range : ListData(leader_.layout(), kSegmentRange)) leader_.RaiseSize(range.end);
    StartActors();
  }

  Random random_;
  const Rule omitted_rule_;
  ReferenceFile reference_;
  std::vector<Group> groups_;
  ChunkDisks disks_;
  Leader leader_;
  std::set<BaseId> degraded_bases_;
  WriteId last_write_id_ = kHole;
  bool is_stopping_ = false;
  RunResult result_;
  std::unique_ptr<ManualExecutor> executor_ = std::make_unique<ManualExecutor>();  // Owns the actors.
};

}  // namespace

RunResult RunModel(uint64_t seed, Rule omitted_rule) { return ModelRun(seed, omitted_rule).Run(); }

}  // namespace fairfs::migration_model
