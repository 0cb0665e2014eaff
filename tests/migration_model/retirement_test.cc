// A model of retirement and of the loss of a group, on the production records. Each step is atomic, and
// clients and the worker keep their copies of the layout for any time. See journal/retirement.md.
#include "protocol/retirement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>

#include "history/random.h"
#include "protocol/migration.h"

namespace fairfs::migration_model {
namespace {

enum class LossRule : uint8_t {
  kNone,
  kEveryWriteNamesBase,
  kWriterReopensBase,
  kEvictionReportsRemainingData,
  kUnavailableGroupStaysClosed,
  kLossFencesLayouts,
  kPossibleLossIsAnError,
  kPossibleLossIsNotMigrated,
  kLossFencesWorkerReads,
  kLossAbortsAttempts,
  kCommitNeedsItsGroups,
  kLossPreventsRetirement,
  kEnd,
};

constexpr uint32_t kUnitCount = 4;
constexpr uint32_t kGroupCount = 2;
constexpr ByteRange kRange{0, kUnitCount* kMaxStripeUnit};
using Values = std::array<uint64_t, kUnitCount>;  // A write's value is its version. 0 is a hole.

class RetirementRun {
 public:
  RetirementRun(uint64_t seed, LossRule omitted_rule) : random_(seed), omitted_rule_(omitted_rule) {}

  // Returns the first violation.
  std::optional<std::string> Run() {
    for (int step = 0; step < 300 && !violation_; ++step) {
      Layout& layout = client_layouts_[random_.DrawBelow(client_layouts_.size())];
      const auto unit = static_cast<uint32_t>(random_.DrawBelow(kUnitCount));
      const uint64_t action = random_.DrawBelow(20);
      if (action < 4) {
        Write(layout, unit);
      } else if (action < 10) {
        Read(layout, unit);
      } else if (action < 19) {
        AdvanceMigration();
      } else {
        AdvanceLoss(GetGroup(unit));
      }
    }
    return violation_;
  }

  uint64_t survived_read_count() const { return survived_read_count_; }
  // The bases that have replaced one whose group may have lost writes.
  uint64_t repaired_base_count() const { return repaired_base_count_; }

 private:
  struct Layout {
    SegmentBases bases;
    uint64_t map_version = 1;
  };

  struct Group {
    bool is_down = false;
    uint64_t lost_version = 0;
    BaseId evicted_base;
  };

  enum class Step : uint8_t { kLog, kRead, kCommit, kEvict, kRetire };

  struct Attempt {
    Layout layout;  // Of the worker's claim.
    uint64_t version = 0;
    std::array<bool, kUnitCount> has_data{};
    Step step = Step::kLog;
    BaseRecord base;
    GroupId next_group;  // To evict.
    uint64_t retired_end = kRange.end;
  };

  static GroupId GetGroup(uint32_t unit) { return GroupId{unit % kGroupCount}; }
  static uint64_t GetOffset(uint32_t unit) { return uint64_t{unit} * kMaxStripeUnit; }
  bool HasRule(LossRule rule) const { return rule != omitted_rule_; }
  uint64_t GetBaseValue(const Layout& layout, uint32_t unit) const {
    return layout.bases.bases.empty() ? 0 : base_values_.at(layout.bases.bases[0].id)[unit];
  }
  bool HasLossSince(uint64_t map_version) const {
    return std::ranges::any_of(groups_,
                               [&](const Group& group) { return group.lost_version >= map_version; });
  }

  bool IsRefused(const Layout& layout, uint32_t unit, bool checks_base) const {
    const Group& group = groups_[GetGroup(unit).value];
    return (layout.map_version <= group.lost_version && HasRule(LossRule::kLossFencesLayouts)) ||
           (checks_base && GetKnownBase(layout.bases, 0) < group.evicted_base);
  }

  void Write(Layout& layout, uint32_t unit) {
    if (!IsWritable(layout.bases, GetGroup(unit), GetOffset(unit)) && HasRule(LossRule::kWriterReopensBase)) {
      std::vector<GroupId> closed_groups;
      for (GroupId id; id.value < kGroupCount; ++id.value) {
        if (groups_[id.value].is_down && HasRule(LossRule::kUnavailableGroupStaysClosed))
          closed_groups.push_back(id);
      }
      ReopenBase(leader_.bases, GetGroup(unit), GetOffset(unit), leader_.map_version, closed_groups);
      layout = leader_;
    } else if (groups_[GetGroup(unit).value].is_down) {
      return;
    } else if (IsRefused(layout, unit, HasRule(LossRule::kEveryWriteNamesBase))) {
      layout = leader_;
    } else {
      expected_[unit] = stored_[unit] = ++last_version_;
      may_fail_[unit] = false;
    }
  }

  void Read(Layout& layout, uint32_t unit) {
    const GroupId id = GetGroup(unit);
    const Group& group = groups_[id.value];
    std::optional<uint64_t> value = stored_[unit];
    if (group.is_down) {
      if (!IsRetired(leader_.bases, id, GetOffset(unit))) return;
      value = GetBaseValue(leader_, unit);
      ++survived_read_count_;
    } else if (stored_[unit] == 0) {
      if (IsRefused(layout, unit, /*checks_base=*/true)) {
        layout = leader_;
        return;
      }
      value = GetBaseValue(layout, unit);
      if (value != 0 && HasRule(LossRule::kPossibleLossIsAnError) &&
          MayHaveLostWrites(layout.bases.bases[0], id, GetOffset(unit), group.lost_version))
        value.reset();
    }
    if (value ? value != expected_[unit] : !may_fail_[unit])
      violation_ = fmt::format("unit {} gave {}, not {}", unit, value ? std::to_string(*value) : "an error",
                               expected_[unit]);
  }

  // The worker, not the leader, checks for lost writes, because only it knows which units the objects store.
  void ListData() {
    Attempt attempt{leader_, last_version_};
    for (uint32_t unit = 0; unit < kUnitCount; ++unit) {
      const Group& group = groups_[GetGroup(unit).value];
      const bool is_inherited = stored_[unit] == 0 && GetBaseValue(leader_, unit) != 0;
      if (group.is_down ||
          (is_inherited && HasRule(LossRule::kPossibleLossIsNotMigrated) &&
           MayHaveLostWrites(leader_.bases.bases[0], GetGroup(unit), GetOffset(unit), group.lost_version))) {
        return;
      }
      attempt.has_data[unit] = is_inherited || stored_[unit] != 0;
    }
    attempt_ = attempt;
  }

  // Returns false if a group is down or refuses the worker's layout.
  bool ReadData() {
    Values& values = base_values_.at(attempt_->base.id);
    for (uint32_t unit = 0; unit < kUnitCount; ++unit) {
      if (!attempt_->has_data[unit]) continue;
      if (groups_[GetGroup(unit).value].is_down ||
          (stored_[unit] == 0 && HasRule(LossRule::kLossFencesWorkerReads) &&
           IsRefused(attempt_->layout, unit, /*checks_base=*/true))) {
        return false;
      }
      values[unit] = stored_[unit] != 0 ? stored_[unit] : GetBaseValue(attempt_->layout, unit);
    }
    return true;
  }

  void CommitAttempt() {
    const auto is_doubtful = [&](uint32_t unit) {
      return MayHaveLostWrites(leader_.bases.bases[0], GetGroup(unit), GetOffset(unit),
                               groups_[GetGroup(unit).value].lost_version);
    };
    if (!leader_.bases.bases.empty() && (is_doubtful(kUnitCount - 1) || is_doubtful(kUnitCount - 2)))
      ++repaired_base_count_;
    FAIRFS_CHECK(CommitBase(leader_.bases, attempt_->base));
  }

  void AdvanceMigration() {
    if (!attempt_) return random_.DrawChance(0.3) ? ListData() : void();
    Attempt& attempt = *attempt_;
    const bool has_loss = HasLossSince(attempt.base.map_version);
    switch (attempt.step) {
      case Step::kLog:
        attempt.base = {.id = BaseId{base_values_.size() + 1},
                        .range = kRange,
                        .data_ranges = {kRange},
                        .map_version = leader_.map_version};
        base_values_[attempt.base.id] = {};
        attempt.step = Step::kRead;
        return;
      case Step::kRead:
        attempt.step = Step::kCommit;
        return ReadData() ? void() : attempt_.reset();
      case Step::kCommit:
        if (has_loss && HasRule(LossRule::kLossAbortsAttempts)) return attempt_.reset();
        if (std::ranges::any_of(groups_, &Group::is_down) && HasRule(LossRule::kCommitNeedsItsGroups)) return;
        attempt.step = Step::kEvict;
        return CommitAttempt();
      case Step::kEvict:
        if (Evict(attempt.next_group) && ++attempt.next_group.value == kGroupCount)
          attempt.step = Step::kRetire;
        return;
      case Step::kRetire:
        if (!has_loss || !HasRule(LossRule::kLossPreventsRetirement))
          leader_.bases.bases[0].retired_end = attempt.retired_end;
        return attempt_.reset();
    }
  }

  bool Evict(GroupId id) {
    if (groups_[id.value].is_down) return false;
    groups_[id.value].evicted_base = attempt_->base.id;
    for (uint32_t unit = id.value; unit < kUnitCount; unit += kGroupCount) {
      if (stored_[unit] <= attempt_->version) stored_[unit] = 0;
      if (stored_[unit] != 0 && HasRule(LossRule::kEvictionReportsRemainingData))
        attempt_->retired_end = std::min(attempt_->retired_end, GetOffset(unit));
    }
    return true;
  }

  // Both disks are destroyed, and later the administrator accepts that.
  void AdvanceLoss(GroupId id) {
    Group& group = groups_[id.value];
    for (uint32_t unit = id.value; unit < kUnitCount; unit += kGroupCount) {
      if (!group.is_down) was_retired_[unit] = IsRetired(leader_.bases, id, GetOffset(unit));
      if (!group.is_down) continue;
      stored_[unit] = 0;
      may_fail_[unit] |= !was_retired_[unit];
      // As without migration, a lost write to a hole reads as zeros.
      if (GetBaseValue(leader_, unit) == 0) expected_[unit] = 0;
    }
    group = group.is_down ? Group{.lost_version = leader_.map_version++}
                          : Group{true, group.lost_version, group.evicted_base};
  }

  Random random_;
  const LossRule omitted_rule_;
  Layout leader_;
  std::array<Layout, 3> client_layouts_;
  std::array<Group, kGroupCount> groups_;
  std::optional<Attempt> attempt_;
  std::map<BaseId, Values> base_values_;
  Values stored_{};
  Values expected_{};
  std::array<bool, kUnitCount> was_retired_{};  // When its group last went down.
  std::array<bool, kUnitCount> may_fail_{};
  uint64_t last_version_ = 0;
  uint64_t survived_read_count_ = 0;
  uint64_t repaired_base_count_ = 0;
  std::optional<std::string> violation_;
};

constexpr uint64_t kSeedCount = 20000;

TEST(RetirementModelTest, RetiredDataSurvivesItsGroupAndLostWritesGiveErrors) {
  uint64_t survived_read_count = 0;
  uint64_t repaired_base_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    RetirementRun run(seed, LossRule::kNone);
    const std::optional<std::string> violation = run.Run();
    ASSERT_FALSE(violation) << "seed " << seed << ": " << *violation;
    survived_read_count += run.survived_read_count();
    repaired_base_count += run.repaired_base_count();
  }
  EXPECT_GT(survived_read_count, kSeedCount);
  EXPECT_GT(repaired_base_count, kSeedCount / 2);
}

TEST(RetirementModelTest, EachOmittedRuleBreaksAnInvariant) {
  for (int rule = 1; rule < static_cast<int>(LossRule::kEnd); ++rule) {
    uint64_t seed = 1;
    while (seed <= kSeedCount && !RetirementRun(seed, static_cast<LossRule>(rule)).Run()) ++seed;
    EXPECT_LE(seed, kSeedCount) << "no seed needs rule " << rule;
    fmt::print("rule {}: seed {}\n", rule, seed);
  }
}

}  // namespace
}  // namespace fairfs::migration_model
