#include "cli/allocation_failure.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <mutex>
#include <new>

namespace fairfs {
namespace {

// A first failure releases only this much, so that threads that start meanwhile cannot take all as stacks.
constexpr size_t kReleaseBytes = 2 * kMiB;
constexpr size_t kMaxReleasedBlockCount = 8;
constexpr const char* kMessage = "out of memory; check the limits of `ulimit -v` and `ulimit -d`";

std::atomic<bool> has_failed = false;
std::mutex mutex;  // Guards the following.
CancellationToken* cleanup_token = nullptr;
std::array<void*, kMaxCleanupReserveBytes / kReleaseBytes> reserve_blocks{};
size_t block_count = 0;

// Does not allocate. The allocation is repeated if this returns.
void HandleAllocationFailure() {
  const std::lock_guard lock(mutex);
  has_failed = true;
  if (cleanup_token != nullptr) cleanup_token->Cancel();
  if (block_count == 0) {
    std::fprintf(stderr, "fairfs: %s\n", kMessage);
    _exit(1);
  }
  // jemalloc leaks an extent if it then gets no memory for its metadata, so equal steps may never suffice.
  thread_local size_t release_count = 1;
  for (size_t index = 0; index < release_count && block_count != 0; ++index)
    munmap(reserve_blocks[--block_count], kReleaseBytes);
  release_count = std::min(2 * release_count, kMaxReleasedBlockCount);
}

}  // namespace

void InstallAllocationFailureHandler() { std::set_new_handler(HandleAllocationFailure); }

void SetAllocationFailureCleanup(CancellationToken* token) {
  const std::lock_guard lock(mutex);
  cleanup_token = token;
}

void GrowCleanupReserve(size_t size) {
  const std::lock_guard lock(mutex);
  while (!has_failed && block_count < std::min(size / kReleaseBytes, reserve_blocks.size())) {
    // Writable pages count towards RLIMIT_DATA too. They are never touched.
    void* block = mmap(nullptr, kReleaseBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    has_failed = block == MAP_FAILED;
    if (!has_failed) reserve_blocks[block_count++] = block;
  }
  if (has_failed && cleanup_token != nullptr) cleanup_token->Cancel();
}

const char* GetAllocationFailure() { return has_failed ? kMessage : nullptr; }

}  // namespace fairfs
