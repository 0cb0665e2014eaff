#include "cli/allocation_failure.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <mutex>
#include <new>

#include "common/units.h"

namespace fairfs {
namespace {

constexpr size_t kReserveBytes = 64 * kMiB;
// Each failure releases only this much, so that threads that start meanwhile cannot take all as stacks.
constexpr size_t kReleaseBytes = 2 * kMiB;
constexpr const char* kMessage = "out of memory; check the limits of `ulimit -v` and `ulimit -d`";

std::atomic<bool> has_failed = false;
std::mutex mutex;  // Guards the following.
CancellationToken* cleanup_token = nullptr;
char* reserve = nullptr;
size_t reserved_bytes = 0;

// Does not allocate. The allocation is repeated if this returns.
void HandleAllocationFailure() {
  const std::lock_guard lock(mutex);
  has_failed = true;
  if (cleanup_token != nullptr) cleanup_token->Cancel();
  if (reserved_bytes == 0) {
    std::fprintf(stderr, "fairfs: %s\n", kMessage);
    _exit(1);
  }
  reserved_bytes -= kReleaseBytes;
  munmap(reserve + reserved_bytes, kReleaseBytes);
}

}  // namespace

void InstallAllocationFailureHandler() { std::set_new_handler(HandleAllocationFailure); }

void SetAllocationFailureCleanup(CancellationToken* token) {
  const std::lock_guard lock(mutex);
  cleanup_token = token;
  if (token == nullptr || reserve != nullptr) return;
  // Writable pages count towards RLIMIT_DATA too. They are never touched.
  void* memory = mmap(nullptr, kReserveBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    has_failed = true;
    return token->Cancel();  // Before the first temporary file exists.
  }
  reserve = static_cast<char*>(memory);
  reserved_bytes = kReserveBytes;
}

const char* GetAllocationFailure() { return has_failed ? kMessage : nullptr; }

}  // namespace fairfs
