#include "metadata/memory_log.h"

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

void MemoryLog::Append(const LogHead& expected, const LogHead& next, std::string entry, Callback<bool> done) {
  FAIRFS_CHECK(next.index == expected.index + 1 && entry.size() <= kMaxLogEntrySize);
  Call<bool>(
      [this, expected, next, entry = std::move(entry)]() mutable -> Result<bool> {
        if (state_.head == expected) {
          state_.head = next;
          state_.entries.push_back(std::move(entry));
        }
        return state_.head == next;
      },
      std::move(done));
}

void MemoryLog::Read(uint64_t first_index, Callback<LogPage> done) {
  Call<LogPage>(
      [this, first_index]() -> Result<LogPage> {
        constexpr size_t kPageEntryCount = 32;
        LogPage page{.head = state_.head, .trimmed_index = state_.trimmed_index};
        if (first_index <= state_.trimmed_index) return page;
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
        for (; state_.trimmed_index < index; ++state_.trimmed_index) state_.entries.pop_front();
        return {};
      },
      std::move(done));
}

}  // namespace fairfs
