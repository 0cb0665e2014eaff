#include "fakes/memory_log.h"

#include <optional>

namespace fairfs {

bool MemoryLog::IsLost() {
  return static_cast<double>(executor_.GenerateRandom() >> 11) * 0x1p-53 < options_.loss_probability;
}

template <typename T>
void MemoryLog::Call(absl::AnyInvocable<Result<T>()> operation, Callback<T> done) {
  executor_.ScheduleAfter(
      options_.delay, [this, operation = std::move(operation), done = std::move(done)]() mutable {
        std::optional<Result<T>> result;
        if (!IsLost()) result = operation();
        if (result && IsLost()) result.reset();
        const Duration delay = result ? options_.delay : options_.timeout;
        executor_.ScheduleAfter(delay, [result = std::move(result), done = std::move(done)]() mutable {
          if (!result) return done(MakeError(ErrorCode::kOutcomeUnknown, "the log request timed out"));
          done(std::move(*result));
        });
      });
}

void MemoryLog::RecordHead() {
  if (state_.head.index > witnessed_.index) witnessed_ = state_.head.GetMark();
}

void MemoryLog::Append(const LogHead& expected, const LogHead& next, std::string entry, Callback<bool> done) {
  FAIRFS_CHECK(next.index > expected.index && entry.size() <= kMaxLogEntrySize);
  Call<bool>(
      [this, expected, next, entry = std::move(entry)]() mutable -> Result<bool> {
        state_.is_out_of_space |= state_.byte_count > state_.quota_bytes;
        if (state_.is_out_of_space) return MakeError(ErrorCode::kOutcomeUnknown, "the log is out of space");
        if (state_.head == expected && next.index == expected.index + 1) {
          state_.head = next;
          state_.byte_count += entry.size();
          state_.entries.push_back({std::move(entry), next.term, expected.term});
        } else if (state_.head == expected) {
          state_ = {.head = next, .trimmed_index = next.index, .quota_bytes = state_.quota_bytes};
        }
        RecordHead();
        return state_.head == next;
      },
      std::move(done));
}

void MemoryLog::Read(uint64_t first_index, Callback<LogPage> done) {
  Call<LogPage>(
      [this, first_index]() -> Result<LogPage> {
        constexpr size_t kPageEntryCount = 32;
        RecordHead();
        if (first_index <= state_.trimmed_index) return LogPage{state_.head, state_.trimmed_index};
        LogPage page{.head = state_.head};
        for (uint64_t index = first_index; index <= page.head.index && page.entries.size() < kPageEntryCount;
             ++index) {
          page.entries.push_back(state_.entries[index - state_.trimmed_index - 1]);
        }
        return page;
      },
      std::move(done));
}

void MemoryLog::Trim(uint64_t index, Callback<void> done) {
  Call<void>(
      [this, index]() -> Result<void> {
        FAIRFS_CHECK(index <= state_.head.index);
        for (; state_.trimmed_index < index; ++state_.trimmed_index) {
          state_.byte_count -= state_.entries.front().bytes.size();
          state_.entries.pop_front();
        }
        return {};
      },
      std::move(done));
}

void MemoryLog::Inspect(Callback<LogHealth> done) {
  Call<LogHealth>(
      [this]() -> Result<LogHealth> {
        return LogHealth{{""},
                         static_cast<double>(state_.byte_count) / static_cast<double>(state_.quota_bytes),
                         state_.is_out_of_space};
      },
      std::move(done));
}

void MemoryLog::ReclaimSpace(Callback<void> done) {
  Call<void>(
      [this]() -> Result<void> {
        state_.is_out_of_space = false;
        return {};
      },
      std::move(done));
}

}  // namespace fairfs
