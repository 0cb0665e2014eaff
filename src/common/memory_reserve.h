// Memory that a background thread faults in before it is needed.
#pragma once

#include <condition_variable>
#include <mutex>
#include <span>
#include <thread>

namespace fairfs {

// The first access to a page takes up to 40 us in a virtual machine, so an event loop that grows its buffers
// in a burst would stall for hundreds of milliseconds (journal/data-path-cpu.md). Thread-safe.
class MemoryReserve {
 public:
  // Faults in `initial_bytes` of huge pages, and more whenever less than a quarter of that is left, up to
  // `max_bytes` in all.
  MemoryReserve(size_t initial_bytes, size_t max_bytes);
  ~MemoryReserve();

  // Returns memory that stays valid until destruction, or null if `size` bytes are not ready. `size` is a
  // multiple of the alignment that the caller needs.
  char* Allocate(size_t size);
  bool Contains(const char* address) const {
    return address >= region_.data() && address < region_.data() + region_.size();
  }

 private:
  bool NeedsPopulation() const {
    return populated_bytes_ < std::max(initial_bytes_, allocated_bytes_ + initial_bytes_ / 4);
  }
  void PopulateRegion(const std::stop_token& stop_token);

  const size_t initial_bytes_;
  std::span<char> region_;  // Empty if the address space is limited.
  std::mutex mutex_;
  std::condition_variable_any condition_;
  size_t allocated_bytes_ = 0;  // Guarded by `mutex_`, as is the following.
  size_t populated_bytes_ = 0;
  std::jthread thread_;
};

}  // namespace fairfs
