#include "common/buffer.h"

#include <pthread.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdlib>
#include <mutex>
#include <new>
#include <system_error>
#include <thread>
#include <vector>

#include "common/memory_reserve.h"
#include "common/units.h"

namespace fairfs {
namespace {

// Sanitizers must see every release.
#ifdef FAIRFS_SANITIZED
constexpr size_t kMaxPooledSize = 0;
#else
constexpr size_t kMaxPooledSize = 64 * kMiB;
#endif

// Returns null if no memory is left.
char* TryAllocateMemory(size_t size) {
  return static_cast<char*>(size < Buffer::kAlignment
                                ? std::malloc(size)
                                : std::aligned_alloc(Buffer::kAlignment, AlignUp(size, Buffer::kAlignment)));
}

// Calls the program's new-handler after a failure, as operator new does.
char* AllocateMemory(size_t size) {
  for (;;) {
    if (char* memory = TryAllocateMemory(size)) return memory;
    const std::new_handler handle_failure = std::get_new_handler();
    FAIRFS_CHECK(handle_failure != nullptr);
    handle_failure();
  }
}

// Keeps released blocks for reuse, because malloc returns large blocks to the kernel, and faulting them in
// again costs more than copying data into them. A block returns to the shard of the thread that allocated
// it, and the most recently released block, which is probably still in the CPU cache, is reused first.
class BlockPool {
 public:
  // Never destroyed, because buffers may outlive static destructors.
  static BlockPool& GetInstance() {
    static auto* const kPool = new BlockPool();
    return *kPool;
  }

  std::shared_ptr<char> Allocate(size_t size) {
    // Each power of two has four size classes, so rounding wastes under a quarter of a large block.
    const size_t last_page = (size - 1) / Buffer::kAlignment;
    const size_t shift = std::max<size_t>(std::bit_width(last_page), 3) - 3;
    const size_t size_class = 4 * shift + (last_page >> shift);

    thread_local Shard& shard = shards_[next_shard_++ % shards_.size()];
    char* block = TakeBlock(shard, size_class);
    if (block == nullptr) PrefaultBlocks(shard, size_class);
    return {
        block != nullptr ? block : AllocateBlock(GetCapacity(size_class)),
        [this, owner = &shard, size_class](char* released) { ReturnBlock(*owner, size_class, released); }};
  }

  void SetReserve(MemoryReserve* reserve) { reserve_ = reserve; }

 private:
  static constexpr size_t kMaxIdleBytes = 512 * kMiB;
  static constexpr size_t kSizeClassCount = 52;
  static constexpr size_t kMinPrefaultedSize = 256 * kKiB;
  static constexpr size_t kMaxPrefaultedSize = kMiB;
  static constexpr size_t kPrefaultBytes = 8 * kMiB;  // For each thread.
  static constexpr int kMaxPrefaultThreadCount = 6;

  struct alignas(64) Shard {
    std::mutex mutex;
    std::array<std::vector<char*>, kSizeClassCount> idle_blocks;
  };

  BlockPool() {
    // A forked child must not inherit a mutex that another thread holds.
    const auto lock_shards = [] {
      for (Shard& shard : GetInstance().shards_) shard.mutex.lock();
    };
    const auto unlock_shards = [] {
      for (Shard& shard : GetInstance().shards_) shard.mutex.unlock();
    };
    pthread_atfork(lock_shards, unlock_shards, unlock_shards);
  }

  char* AllocateBlock(size_t capacity) {
    MemoryReserve* reserve = reserve_;
    char* block = reserve == nullptr ? nullptr : reserve->Allocate(capacity);
    return block != nullptr ? block : AllocateMemory(capacity);
  }

  // The first access to a page takes up to 40 us in a virtual machine, which would limit an event loop whose
  // read-ahead grows to about 100 MB/s. So once a process has grown, short-lived threads add blocks to the
  // pool.
  void PrefaultBlocks(Shard& shard, size_t size_class) {
    const size_t capacity = GetCapacity(size_class);
    if (capacity < kMinPrefaultedSize || capacity > kMaxPrefaultedSize || reserve_ != nullptr ||
        (missed_bytes_ += capacity) < kPrefaultBytes || prefault_thread_count_ >= kMaxPrefaultThreadCount ||
        idle_bytes_ > kMaxIdleBytes / 2)
      return;
    ++prefault_thread_count_;
    try {
      std::thread([this, &shard, size_class, capacity] {
        for (size_t byte_count = 0; byte_count < kPrefaultBytes; byte_count += capacity) {
          char* block = TryAllocateMemory(capacity);
          if (block == nullptr) break;
          for (size_t offset = 0; offset < capacity; offset += Buffer::kAlignment) block[offset] = 0;
          ReturnBlock(shard, size_class, block);
        }
        --prefault_thread_count_;
      }).detach();
    } catch (const std::system_error&) {
      --prefault_thread_count_;  // The caller takes the page faults.
    }
  }

  bool IsReserved(const char* block) const {
    const MemoryReserve* reserve = reserve_;
    return reserve != nullptr && reserve->Contains(block);
  }

  char* TakeBlock(Shard& shard, size_t size_class) {
    const std::lock_guard lock(shard.mutex);
    std::vector<char*>& blocks = shard.idle_blocks[size_class];
    if (blocks.empty()) return nullptr;
    char* block = blocks.back();
    blocks.pop_back();
    if (!IsReserved(block)) idle_bytes_ -= GetCapacity(size_class);
    return block;
  }

  void ReturnBlock(Shard& shard, size_t size_class, char* block) {
    std::unique_lock lock(shard.mutex);
    shard.idle_blocks[size_class].push_back(block);
    const bool is_full = !IsReserved(block) && (idle_bytes_ += GetCapacity(size_class)) > kMaxIdleBytes;
    lock.unlock();
    if (is_full) FreeOldestBlocks();
  }

  // Halves every list, so that sizes that are no longer in use do not keep the pool full.
  void FreeOldestBlocks() {
    for (Shard& shard : shards_) {
      const std::lock_guard lock(shard.mutex);
      for (size_t size_class = 0; size_class < kSizeClassCount; ++size_class) {
        std::vector<char*>& blocks = shard.idle_blocks[size_class];
        const auto first_reserved = std::stable_partition(blocks.begin(), blocks.end(),
                                                          [&](char* block) { return !IsReserved(block); });
        const size_t count = (first_reserved - blocks.begin() + 1) / 2;
        std::for_each_n(blocks.begin(), count, std::free);
        blocks.erase(blocks.begin(), blocks.begin() + static_cast<ptrdiff_t>(count));
        idle_bytes_ -= count * GetCapacity(size_class);
      }
    }
  }

  static constexpr size_t GetCapacity(size_t size_class) {
    const size_t shift = std::max<size_t>(size_class / 4, 1) - 1;
    return ((size_class - 4 * shift + 1) << shift) * Buffer::kAlignment;
  }

  std::array<Shard, 16> shards_;
  std::atomic<size_t> next_shard_ = 0;
  std::atomic<size_t> idle_bytes_ = 0;  // Excludes blocks of the reserve, which cannot be freed.
  std::atomic<size_t> missed_bytes_ = 0;
  std::atomic<int> prefault_thread_count_ = 0;
  std::atomic<MemoryReserve*> reserve_ = nullptr;
};

}  // namespace

Buffer Buffer::Allocate(size_t size) {
  if (size == 0) return {};
  if (size >= kAlignment && size <= kMaxPooledSize) return {BlockPool::GetInstance().Allocate(size), size};
  return {std::shared_ptr<char>(AllocateMemory(size), std::free), size};
}

void Buffer::ReserveMemory(size_t initial_bytes, size_t max_bytes) {
  if (kMaxPooledSize == 0) return;
  static auto* const kReserve = new MemoryReserve(initial_bytes, max_bytes);
  BlockPool::GetInstance().SetReserve(kReserve);
}

Buffer Buffer::CopyFrom(std::string_view bytes) {
  Buffer buffer = Allocate(bytes.size());
  bytes.copy(buffer.data(), bytes.size());  // std::ranges::copy is a byte loop here in GCC 12.
  return buffer;
}

}  // namespace fairfs
