#include "history/size_checker.h"

#include <algorithm>
#include <limits>
#include <map>

namespace fairfs {
namespace {

constexpr int64_t kUnbounded = std::numeric_limits<int64_t>::max();

// At some time in [start_time, end_time], `operation` sets or sees a size in [min_size, max_size].
struct SizeEvent {
  const Operation* operation = nullptr;
  TimePoint start_time;
  TimePoint end_time;
  int64_t min_size = 0;
  int64_t max_size = 0;
};

using TimeField = TimePoint SizeEvent::*;
constexpr TimeField kStart = &SizeEvent::start_time;
constexpr TimeField kEnd = &SizeEvent::end_time;

enum class Relation : uint8_t { kAtMost, kAtLeast, kEqual };

// For each observation, finds the latest event of those that precede it and whose size qualifies.
struct Query {
  // If true, events that ended before the observation began, ranked by start time. Otherwise events that
  // began before the observation ended, ranked by end time.
  bool is_certain = false;
  Relation relation = Relation::kEqual;  // Of the event's min_size to the limit.
  int64_t (*get_limit)(const SizeEvent& observation) = nullptr;
};

// Finds the event with the latest `rank` time among those whose key is at most, or equal to, a limit.
class LatestEventIndex {
 public:
  LatestEventIndex(TimeField rank, bool is_exact) : rank_(rank), is_exact_(is_exact) {}

  void Insert(int64_t key, const SizeEvent& event) {
    if (const SizeEvent* latest = Find(key); latest != nullptr && latest->*rank_ >= event.*rank_) return;
    auto next = std::next(events_.insert_or_assign(key, &event).first);
    // Only entries that are later than all those with a lower key can be an answer.
    while (!is_exact_ && next != events_.end() && next->second->*rank_ <= event.*rank_) {
      next = events_.erase(next);
    }
  }

  const SizeEvent* Find(int64_t limit) const {
    auto entry = events_.upper_bound(limit);
    if (entry == events_.begin()) return nullptr;
    --entry;
    return is_exact_ && entry->first != limit ? nullptr : entry->second;
  }

 private:
  const TimeField rank_;
  const bool is_exact_;
  std::map<int64_t, const SizeEvent*> events_;
};

std::vector<const SizeEvent*> SortEvents(const std::vector<SizeEvent>& events, TimeField time) {
  std::vector<const SizeEvent*> sorted;
  sorted.reserve(events.size());
  for (const SizeEvent& event : events) sorted.push_back(&event);
  std::ranges::sort(sorted, {}, [&](const SizeEvent* event) { return event->*time; });
  return sorted;
}

// Returns the answer to `query` for each observation, or nullptr.
std::vector<const SizeEvent*> FindLatestEvents(const std::vector<SizeEvent>& observations,
                                               const std::vector<SizeEvent>& events, const Query& query) {
  const TimeField event_time = query.is_certain ? kEnd : kStart;
  const TimeField opposite_time = query.is_certain ? kStart : kEnd;
  const int64_t sign = query.relation == Relation::kAtLeast ? -1 : 1;
  const std::vector<const SizeEvent*> sorted_events = SortEvents(events, event_time);
  auto next = sorted_events.begin();
  LatestEventIndex index(opposite_time, query.relation == Relation::kEqual);
  std::vector<const SizeEvent*> answers(observations.size());
  for (const SizeEvent* observation : SortEvents(observations, opposite_time)) {
    for (; next != sorted_events.end() && (*next)->*event_time < observation->*opposite_time; ++next) {
      index.Insert(sign * (*next)->min_size, **next);
    }
    answers[observation - observations.data()] = index.Find(sign * query.get_limit(*observation));
  }
  return answers;
}

struct SizeEvents {
  std::vector<SizeEvent> observations;
  std::vector<SizeEvent> lower_bounds;  // Acknowledged changes, and observations.
  std::vector<SizeEvent> sources;       // Changes that may have set the size.
  std::vector<SizeEvent> truncations;
};

SizeEvents CollectEvents(const std::vector<const Operation*>& operations) {
  SizeEvents events;
  for (const Operation* operation : operations) {
    const auto build_event = [&](uint64_t min_size, uint64_t max_size) {
      return SizeEvent{operation, operation->start_time, operation->GetEffectDeadline(),
                       static_cast<int64_t>(min_size), static_cast<int64_t>(max_size)};
    };
    const uint64_t offset = operation->offset;
    const uint64_t end = offset + operation->length;
    const uint64_t result = operation->result_size;
    if (!operation->MayHaveEffect()) continue;
    if (operation->kind == OperationKind::kTruncate) {
      events.truncations.push_back(build_event(offset, offset));
      events.sources.push_back(build_event(offset, offset));
    } else if (operation->kind == OperationKind::kWrite) {
      for (uint64_t size = offset; size < end;) {
        size = std::min(end, AlignDown(size, kAtomicUnitSize) + kAtomicUnitSize);
        events.sources.push_back(build_event(size, size));
      }
    } else if (operation->kind == OperationKind::kGetSize && operation->IsSuccessful()) {
      events.observations.push_back(build_event(result, result));
    } else if (operation->kind == OperationKind::kRead && operation->IsSuccessful()) {
      events.observations.push_back(build_event(result == 0 ? 0 : offset + result,
                                                result == operation->length ? kUnbounded : offset + result));
    }
  }
  events.lower_bounds = events.sources;
  events.lower_bounds.insert(events.lower_bounds.end(), events.observations.begin(),
                             events.observations.end());
  return events;
}

Violation BuildViolation(std::string_view reason, const SizeEvent& observation, const SizeEvent* cause) {
  std::string text = fmt::format("{}\n  {}", reason, DescribeOperation(*observation.operation));
  if (cause != nullptr) text += "\n  after " + DescribeOperation(*cause->operation);
  return {ViolationKind::kWrongSize, std::move(text)};
}

}  // namespace

std::optional<Violation> CheckSizes(const std::vector<const Operation*>& operations) {
  const SizeEvents events = CollectEvents(operations);
  const auto find = [&](const std::vector<SizeEvent>& candidates, const Query& query) {
    return FindLatestEvents(events.observations, candidates, query);
  };
  const auto get_min = [](const SizeEvent& event) { return event.min_size; };
  const auto get_max = [](const SizeEvent& event) { return event.max_size; };
  const auto get_below_min = [](const SizeEvent& event) { return event.min_size - 1; };
  const auto get_above_max = [](const SizeEvent& event) {
    return std::min(event.max_size, kUnbounded - 1) + 1;
  };
  const auto larger_sizes = find(events.lower_bounds, {true, Relation::kAtLeast, get_above_max});
  const auto possible_truncations = find(events.truncations, {false, Relation::kAtMost, get_max});
  const auto certain_truncations = find(events.truncations, {true, Relation::kAtMost, get_below_min});
  const auto sufficient_sources = find(events.sources, {false, Relation::kAtLeast, get_min});
  const auto exact_sources = find(events.sources, {false, Relation::kEqual, get_min});

  for (size_t index = 0; index < events.observations.size(); ++index) {
    const SizeEvent& observation = events.observations[index];
    const SizeEvent* larger = larger_sizes[index];
    const SizeEvent* possible = possible_truncations[index];
    if (larger != nullptr && (possible == nullptr || possible->end_time < larger->start_time)) {
      return BuildViolation("the file is too short", observation, larger);
    }
    if (observation.min_size == 0) continue;
    const bool is_exact = observation.min_size == observation.max_size;
    const SizeEvent* source = is_exact ? exact_sources[index] : sufficient_sources[index];
    const SizeEvent* certain = certain_truncations[index];
    if (source == nullptr || (certain != nullptr && source->end_time < certain->start_time)) {
      return BuildViolation("no write or truncation explains the size", observation, certain);
    }
  }
  return std::nullopt;
}

}  // namespace fairfs
