// A depth-first search over linearization orders (Wing and Gong) with memoization (Lowe). Unique write data
// makes it nearly linear:
// - A read that matches the current bytes is linearized at once, without a branch.
// - A write may not replace bytes that a remaining read still has to see.
// - Under that rule, two states with the same linearized operations differ only in which bytes are zero.
// - A write with an unknown outcome is dropped if no read saw it; otherwise it precedes those reads.
// - A truncation with an unknown outcome is optional. A state is skipped if it has been reached with fewer.
// - No truncation covers an optional one whose zeros no read has seen: the order without that is equivalent.
// - A write waits for those that a read proves to be older.
// - Only the writes that conflict with the most urgent access are tried; the others can wait.
#include "history/unit_checker.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/ids.h"

namespace fairfs {
namespace {

constexpr size_t kMaxStateCount = 5'000'000;
constexpr size_t kDescribedOperationCount = 24;

using Content = std::vector<DataRun>;  // Contiguous; neighbours have different sources.

// The part of an operation that lies in the unit.
struct Access {
  const Operation* operation = nullptr;
  TimePoint deadline;                     // TimePoint::max() if the operation is optional.
  Content content;                        // The bytes that it stores or returns.
  std::vector<OperationId> older_writes;  // Those with an unknown outcome that a read proves to precede it.
  bool is_linearized = false;
  size_t previous = 0;  // The list of the accesses that are not linearized, in order of start time.
  size_t next = 0;

  DataRun GetRange() const { return {content.front().begin, content.back().end}; }
  bool IsRead() const { return operation->kind == OperationKind::kRead; }
};

struct Observation {
  size_t read_index = 0;
  DataRun run;
};

void AppendClipped(DataRun run, uint64_t begin, uint64_t end, Content& content) {
  run.begin = std::max(run.begin, begin);
  run.end = std::min(run.end, end);
  if (run.begin >= run.end) return;
  if (!content.empty() && content.back().source == run.source) {
    content.back().end = run.end;
  } else {
    content.push_back(run);
  }
}

bool HaveOverlap(const DataRun& first, const DataRun& second) {
  return first.begin < second.end && second.begin < first.end;
}

Content ClipToUnit(const Operation& operation, uint64_t unit_offset) {
  const uint64_t unit_end = unit_offset + kAtomicUnitSize;
  const uint64_t end = operation.offset + operation.length;
  Content content;
  if (operation.kind == OperationKind::kWrite) {
    AppendClipped({operation.offset, end, operation.id}, unit_offset, unit_end, content);
  } else if (operation.kind == OperationKind::kTruncate) {
    AppendClipped({operation.offset, unit_end, kNoWrite}, unit_offset, unit_end, content);
  } else {
    for (const DataRun& run : operation.runs) AppendClipped(run, unit_offset, unit_end, content);
    AppendClipped({operation.offset + operation.result_size, end, kNoWrite}, unit_offset, unit_end, content);
  }
  return content;
}

Content Overwrite(const Content& content, const DataRun& written) {
  Content result;
  result.reserve(content.size() + 2);
  for (const DataRun& run : content) AppendClipped(run, 0, written.begin, result);
  AppendClipped(written, written.begin, written.end, result);
  for (const DataRun& run : content) AppendClipped(run, written.end, content.back().end, result);
  return result;
}

bool Matches(const Content& content, const Content& expected) {
  auto run = content.begin();
  return std::ranges::all_of(expected, [&](const DataRun& expected_run) {
    while (run->end <= expected_run.begin) ++run;
    return run->source == expected_run.source && run->end >= expected_run.end;
  });
}

// A read that shows one write next to another, inside the range of the first, proves that the first is
// older. Without the resulting deadlines, a wrong position for a write with an unknown outcome would be
// noticed only at that read, after exponentially many orders.
void TightenDeadlines(std::vector<Access>& accesses) {
  absl::flat_hash_map<OperationId, Access*> writes;
  for (Access& access : accesses) {
    if (access.operation->kind == OperationKind::kWrite) writes[access.operation->id] = &access;
  }
  std::vector<std::pair<Access*, const Access*>> precedences;
  for (const Access& read : accesses) {
    if (!read.IsRead()) continue;
    for (const DataRun& run : read.content) {
      if (run.source == kNoWrite) continue;
      Access* older = writes.at(run.source);
      older->deadline = std::min(older->deadline, read.deadline);
      if (older->operation->IsSuccessful()) continue;
      for (const DataRun& other : read.content) {
        if (other.source == kNoWrite || !HaveOverlap(other, older->content.front())) continue;
        Access* newer = writes.at(other.source);
        if (newer == older || std::ranges::count(newer->older_writes, run.source) != 0) continue;
        newer->older_writes.push_back(run.source);
        precedences.emplace_back(older, newer);
      }
    }
  }
  for (bool is_changed = true; std::exchange(is_changed, false);) {
    for (const auto& [older, newer] : precedences) {
      is_changed |= newer->deadline < older->deadline;
      older->deadline = std::min(older->deadline, newer->deadline);
    }
  }
}

class UnitSearch {
 public:
  UnitSearch(uint64_t unit_offset, const std::vector<const Operation*>& operations);

  std::optional<Violation> Run();

 private:
  // A state of the search, and the writes that can follow it.
  struct Frame {
    Content content;
    size_t order_size = 0;
    std::vector<size_t> candidates;  // The last one is tried first.
  };

  size_t GetListHead() const { return accesses_.size() - 1; }
  std::vector<size_t> ListEligible() const;
  void Linearize(size_t index);
  void RollBack(size_t order_size);
  bool HidesExpectedData(const Content& content, const DataRun& written) const;
  bool MayRevealZeros(Content content, const DataRun& truncated) const;
  bool CoversUnobservedTruncation(const DataRun& written) const;
  void KeepConflicting(std::vector<size_t>& eligible) const;
  bool MarkVisited(const Content& content);
  void EnterState(Content content);
  Violation DescribeFailure(std::string_view reason) const;

  const uint64_t unit_offset_;
  std::vector<Access> accesses_;  // The last one is the head of the list.
  absl::flat_hash_map<OperationId, std::vector<Observation>> observations_;  // In order of read_index.
  absl::flat_hash_map<OperationId, size_t> indexes_;
  size_t required_count_ = 0;  // The accesses that are neither optional nor linearized.
  std::vector<size_t> order_;
  uint64_t order_hash_ = 0;            // Depends only on the set of required accesses in `order_`.
  std::vector<size_t> used_optional_;  // The other accesses in `order_`, sorted.
  std::vector<Frame> stack_;
  absl::flat_hash_map<uint64_t, std::vector<std::vector<size_t>>> visited_states_;  // With `used_optional_`.
  size_t state_count_ = 0;
  size_t longest_order_size_ = 0;
  size_t blocked_index_ = 0;  // The access with the earliest deadline after the longest order.
};

UnitSearch::UnitSearch(uint64_t unit_offset, const std::vector<const Operation*>& operations)
    : unit_offset_(unit_offset) {
  for (const Operation* operation : operations) {
    accesses_.push_back({operation, operation->GetEffectDeadline(), ClipToUnit(*operation, unit_offset)});
  }
  TightenDeadlines(accesses_);
  std::erase_if(accesses_, [](const Access& access) {
    return access.operation->kind == OperationKind::kWrite && access.deadline == TimePoint::max();
  });
  std::ranges::sort(accesses_, {}, [](const Access& access) { return access.operation->start_time; });

  for (size_t index = 0; index < accesses_.size(); ++index) {
    indexes_[accesses_[index].operation->id] = index;
    if (accesses_[index].deadline != TimePoint::max()) ++required_count_;
    if (!accesses_[index].IsRead()) continue;
    for (const DataRun& run : accesses_[index].content) {
      if (run.source != kNoWrite) observations_[run.source].push_back({index, run});
    }
  }
  accesses_.emplace_back();
  for (size_t index = 0; index < accesses_.size(); ++index) {
    accesses_[index].next = (index + 1) % accesses_.size();
    accesses_[index].previous = (index + accesses_.size() - 1) % accesses_.size();
  }
}

std::optional<Violation> UnitSearch::Run() {
  EnterState({{unit_offset_, unit_offset_ + kAtomicUnitSize, kNoWrite}});
  while (required_count_ != 0) {
    while (!stack_.empty() && stack_.back().candidates.empty()) stack_.pop_back();
    if (stack_.empty()) return DescribeFailure("no order of the operations explains the reads");
    if (state_count_ > kMaxStateCount) return DescribeFailure("the search reached its state limit");
    Frame& frame = stack_.back();
    RollBack(frame.order_size);
    const size_t index = frame.candidates.back();
    frame.candidates.pop_back();
    const DataRun& written = accesses_[index].content.front();
    const auto is_linearized = [&](OperationId id) { return accesses_[indexes_.at(id)].is_linearized; };
    if (!std::ranges::all_of(accesses_[index].older_writes, is_linearized)) continue;
    if (HidesExpectedData(frame.content, written)) continue;
    if (CoversUnobservedTruncation(written)) continue;
    if (accesses_[index].deadline == TimePoint::max() && !MayRevealZeros(frame.content, written)) continue;
    Linearize(index);
    EnterState(Overwrite(frame.content, written));
  }
  return std::nullopt;
}

// Returns the accesses that no remaining access must precede.
std::vector<size_t> UnitSearch::ListEligible() const {
  std::vector<size_t> eligible;
  TimePoint earliest_deadline = TimePoint::max();
  for (size_t index = accesses_.back().next;
       index != GetListHead() && accesses_[index].operation->start_time < earliest_deadline;
       index = accesses_[index].next) {
    earliest_deadline = std::min(earliest_deadline, accesses_[index].deadline);
    eligible.push_back(index);
  }
  return eligible;
}

void UnitSearch::Linearize(size_t index) {
  Access& access = accesses_[index];
  access.is_linearized = true;
  accesses_[access.previous].next = access.next;
  accesses_[access.next].previous = access.previous;
  if (access.deadline == TimePoint::max()) {
    used_optional_.insert(std::ranges::lower_bound(used_optional_, index), index);
  } else {
    --required_count_;
    order_hash_ ^= MixBits(index + 1);
  }
  order_.push_back(index);
}

void UnitSearch::RollBack(size_t order_size) {
  for (; order_.size() > order_size; order_.pop_back()) {
    const size_t index = order_.back();
    Access& access = accesses_[index];
    access.is_linearized = false;
    accesses_[access.previous].next = index;
    accesses_[access.next].previous = index;
    if (access.deadline == TimePoint::max()) {
      std::erase(used_optional_, index);
    } else {
      ++required_count_;
      order_hash_ ^= MixBits(index + 1);
    }
  }
}

bool UnitSearch::HidesExpectedData(const Content& content, const DataRun& written) const {
  const size_t first_remaining = accesses_.back().next;
  for (const DataRun& run : content) {
    if (!HaveOverlap(run, written)) continue;
    const auto found = observations_.find(run.source);
    if (found == observations_.end()) continue;
    const DataRun hidden{std::max(run.begin, written.begin), std::min(run.end, written.end)};
    for (auto seen = found->second.rbegin();
         seen != found->second.rend() && seen->read_index >= first_remaining; ++seen) {
      if (!accesses_[seen->read_index].is_linearized && HaveOverlap(seen->run, hidden)) return true;
    }
  }
  return false;
}

// Returns false if every byte that the truncation changes is replaced again before a read sees it as zero.
// An optional truncation is then of no use in this position.
bool UnitSearch::MayRevealZeros(Content content, const DataRun& truncated) const {
  const auto is_changed = [&](const DataRun& run) {
    return run.source != kNoWrite && HaveOverlap(run, truncated);
  };
  content = Overwrite(content, {unit_offset_, truncated.begin, kNoWrite});
  std::vector<const Access*> changes;  // Those that may still follow the next access.
  for (size_t index = accesses_.back().next; index != GetListHead(); index = accesses_[index].next) {
    const Access& access = accesses_[index];
    std::erase_if(changes, [&](const Access* change) {
      if (change->deadline >= access.operation->start_time) return false;
      content = Overwrite(content, {change->content.front().begin, change->content.front().end, kNoWrite});
      return true;
    });
    if (std::ranges::none_of(content, is_changed)) return false;
    if (!access.IsRead()) {
      if (access.deadline != TimePoint::max()) changes.push_back(&access);
      continue;
    }
    for (const DataRun& seen : access.content) {
      const auto is_seen = [&](const DataRun& run) { return is_changed(run) && HaveOverlap(run, seen); };
      if (seen.source == kNoWrite && std::ranges::any_of(content, is_seen)) return true;
    }
  }
  return false;
}

// Returns true if `written` is a truncation that covers an optional truncation in `order_`, and no read since
// has seen zeros in the range of that one. An order with the fewest optional truncations has no such pair.
// Without this rule, the search tries every subset of the optional truncations in descending order of size.
bool UnitSearch::CoversUnobservedTruncation(const DataRun& written) const {
  if (written.source != kNoWrite || used_optional_.empty()) return false;
  uint64_t observed_zeros_end = 0;
  for (auto index = order_.rbegin(); index != order_.rend(); ++index) {
    const Access& access = accesses_[*index];
    if (access.IsRead()) {
      for (const DataRun& run : access.content) {
        if (run.source == kNoWrite) observed_zeros_end = std::max(observed_zeros_end, run.end);
      }
    } else if (access.operation->kind == OperationKind::kTruncate) {
      const uint64_t begin = access.GetRange().begin;
      if (access.deadline == TimePoint::max() && begin >= std::max(written.begin, observed_zeros_end))
        return true;
      // That truncation has passed the same test for all earlier ones that `written` covers.
      if (begin <= written.begin) return false;
    }
  }
  return false;
}

// Keeps the accesses that overlap the last one, which has the earliest deadline, directly or through others.
// The rest commute with those, so any order can be changed to one that has them later.
void UnitSearch::KeepConflicting(std::vector<size_t>& eligible) const {
  DataRun span = accesses_[eligible.back()].GetRange();
  for (DataRun previous; std::exchange(previous, span) != span;) {
    for (const size_t index : eligible) {
      const DataRun range = accesses_[index].GetRange();
      if (HaveOverlap(range, span)) span = {std::min(range.begin, span.begin), std::max(range.end, span.end)};
    }
  }
  std::erase_if(eligible, [&](size_t index) { return !HaveOverlap(accesses_[index].GetRange(), span); });
}

// Returns false if an earlier state had every choice that this one has.
bool UnitSearch::MarkVisited(const Content& content) {
  uint64_t state_hash = order_hash_;
  for (const DataRun& run : content) {
    if (run.source == kNoWrite) state_hash = MixBits(MixBits(state_hash + run.begin) + run.end);
  }
  std::vector<std::vector<size_t>>& visits = visited_states_[state_hash];
  const auto is_subset = [&](const std::vector<size_t>& used) {
    return std::ranges::includes(used_optional_, used);
  };
  if (std::ranges::any_of(visits, is_subset)) return false;
  visits.push_back(used_optional_);
  ++state_count_;
  return true;
}

void UnitSearch::EnterState(Content content) {
  std::vector<size_t> eligible;
  for (size_t previous_size = SIZE_MAX; previous_size != order_.size();) {
    previous_size = order_.size();
    eligible = ListEligible();
    for (const size_t index : eligible) {
      if (accesses_[index].IsRead() && Matches(content, accesses_[index].content)) Linearize(index);
    }
  }
  if (required_count_ == 0 || !MarkVisited(content)) return;

  std::ranges::sort(eligible, std::greater<>(), [&](size_t index) {
    // Among optional truncations, the one that removes least is tried first.
    return std::pair(accesses_[index].deadline, ~accesses_[index].operation->offset);
  });
  if (order_.size() >= longest_order_size_) {
    longest_order_size_ = order_.size();
    blocked_index_ = eligible.back();
  }
  KeepConflicting(eligible);
  std::erase_if(eligible, [&](size_t index) { return accesses_[index].IsRead(); });
  stack_.push_back({std::move(content), order_.size(), std::move(eligible)});
}

// Lists the operations around the one that could not be linearized, and the reads that prevent it.
Violation UnitSearch::DescribeFailure(std::string_view reason) const {
  const Access& blocked = accesses_[blocked_index_];
  std::string text = fmt::format("file {}, unit at offset {}: {}; the longest order ends before #{}",
                                 blocked.operation->file, unit_offset_, reason, blocked.operation->id);
  const size_t first = blocked_index_ - std::min(blocked_index_, kDescribedOperationCount / 2);
  size_t index = first;
  for (; index < std::min(GetListHead(), first + kDescribedOperationCount); ++index) {
    text += "\n  " + DescribeOperation(*accesses_[index].operation);
  }
  const DataRun range{blocked.content.front().begin, blocked.content.back().end};
  for (; index < GetListHead() && !blocked.IsRead(); ++index) {
    const auto is_stale = [&](const DataRun& run) {
      return run.source != kNoWrite && run.source < blocked.operation->id && HaveOverlap(run, range);
    };
    if (accesses_[index].IsRead() && std::ranges::any_of(accesses_[index].content, is_stale)) {
      text += "\n  ...\n  " + DescribeOperation(*accesses_[index].operation);
      break;
    }
  }
  return {ViolationKind::kNotLinearizable, std::move(text)};
}

}  // namespace

std::optional<Violation> CheckUnit(uint64_t unit_offset, const std::vector<const Operation*>& operations) {
  return UnitSearch(unit_offset, operations).Run();
}

}  // namespace fairfs
