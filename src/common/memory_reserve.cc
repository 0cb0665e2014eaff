#include "common/memory_reserve.h"

#include <sys/mman.h>

#include <csignal>
#include <cstring>
#include <utility>

#include "common/units.h"

namespace fairfs {
namespace {

constexpr size_t kHugePageSize = 2 * kMiB;

}  // namespace

MemoryReserve::MemoryReserve(size_t initial_bytes, size_t max_bytes) : initial_bytes_(initial_bytes) {
  // Since Linux 6.7, a mapping of whole huge pages is also aligned to them.
  const size_t size = AlignUp(max_bytes, kHugePageSize);
  void* memory =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return;
  madvise(memory, size, MADV_HUGEPAGE);
  region_ = {static_cast<char*>(memory), size};
  // The thread inherits this mask, so it never takes a signal that the process later blocks and reads itself.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  thread_ = std::jthread([this](const std::stop_token& stop_token) { PopulateRegion(stop_token); });
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

MemoryReserve::~MemoryReserve() {
  thread_ = {};
  if (!region_.empty()) munmap(region_.data(), region_.size());
}

char* MemoryReserve::Allocate(size_t size) {
  const std::lock_guard lock(mutex_);
  if (size > populated_bytes_ - allocated_bytes_) return nullptr;
  char* block = region_.data() + std::exchange(allocated_bytes_, allocated_bytes_ + size);
  if (NeedsPopulation()) condition_.notify_one();
  return block;
}

void MemoryReserve::PopulateRegion(const std::stop_token& stop_token) {
  for (size_t offset = 0; offset < region_.size() && !stop_token.stop_requested(); offset += kHugePageSize) {
    std::memset(region_.data() + offset, 0, kHugePageSize);
    std::unique_lock lock(mutex_);
    populated_bytes_ += kHugePageSize;
    condition_.wait(lock, stop_token, [this] { return NeedsPopulation(); });
  }
}

}  // namespace fairfs
