#include "fuse/request_reader.h"

#include <linux/fuse.h>
#include <poll.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <mutex>

#include "fuse/large_requests.h"
#include "fuse/request_gate.h"

namespace fairfs {
namespace {

constexpr size_t kWriteHeaderSize = sizeof(fuse_in_header) + sizeof(fuse_write_in);
// Copying a smaller request costs less than replacing its buffer.
constexpr size_t kMinUncopiedSize = 16 * kKiB;
// A smaller request is read before a helper has woken.
constexpr size_t kMinParallelSize = 128 * kKiB;
// A batch stops growing at either limit, because its first request waits for the last.
constexpr size_t kMaxBatchCount = 16;
constexpr size_t kMaxBatchBytes = 8 * kMiB;

}  // namespace

// The kernel insists on room for the largest request. So a request is read into a buffer with the size of the
// last large one, which it then keeps, and any excess into a second buffer.
class RequestReader::ReceiveBuffer {
 public:
  // Adds nothing if no request is waiting. Returns the size of the request.
  size_t ReadRequest(int device, ReceivedRequests& received) {
    if (head_.size() != expected_size_) {
      // The data of a write starts at a page boundary, which halves the number of the kernel's copies.
      constexpr size_t kPadding = Buffer::kAlignment - kWriteHeaderSize;
      head_ = Buffer::Allocate(kPadding + expected_size_).Slice(kPadding, expected_size_);
    }
    if (whole_.empty()) whole_ = Buffer::Allocate(kMaxRequestSize);
    const std::array<iovec, 2> parts{
        {{head_.data(), head_.size()}, {whole_.data() + head_.size(), whole_.size() - head_.size()}}};
    const ssize_t size = readv(device, parts.data(), parts.size());
    if (size > 0) {
      received.requests.push_back(TakeRequest(size));
      return size;
    }
    received.has_ended |= size == 0 || errno == ENODEV || errno == ECONNABORTED;
    return 0;
  }

 private:
  Buffer TakeRequest(size_t size) {
    if (size > kMinUncopiedSize) expected_size_ = size;
    const bool fits_head = size <= head_.size();
    if (!fits_head) head_.view().copy(whole_.data(), head_.size());
    Buffer& source = fits_head ? head_ : whole_;
    if (size <= std::max(kMinUncopiedSize, source.size() / 2))
      return Buffer::CopyFrom(source.view().substr(0, size));
    return std::exchange(source, {}).Slice(0, size);
  }

  size_t expected_size_ = kMinUncopiedSize;
  Buffer head_;
  Buffer whole_;
};

// A helper may start after the batch has been closed, and then does nothing.
struct RequestReader::Batch {
  int device = -1;
  std::mutex mutex;  // Guards the following.
  std::condition_variable has_no_reader;
  ReceivedRequests received;
  size_t byte_count = 0;
  size_t reader_count = 0;
  bool is_closed = false;
};

RequestReader::RequestReader(size_t max_helper_count) : helpers_(max_helper_count) {
  while (buffers_.size() <= max_helper_count) buffers_.push_back(std::make_unique<ReceiveBuffer>());
}

RequestReader::~RequestReader() = default;

ReceivedRequests RequestReader::ReadRequests(int device) {
  ReceivedRequests received;
  const size_t size = buffers_.front()->ReadRequest(device, received);
  pollfd readiness{device, POLLIN};
  if (size < kMinParallelSize || buffers_.size() == 1 || poll(&readiness, 1, 0) != 1) return received;

  const auto batch = std::make_shared<Batch>();
  batch->device = device;
  for (size_t index = 1; index < buffers_.size(); ++index)
    helpers_.Post([batch, &buffer = *buffers_[index]] { ReadBatch(*batch, buffer); });
  ReadBatch(*batch, *buffers_.front());
  std::unique_lock lock(batch->mutex);
  batch->has_no_reader.wait(lock, [&] { return batch->reader_count == 0; });
  // The kernel numbers requests as it queues them, and an interrupt has the number of its request plus one.
  std::ranges::sort(batch->received.requests, {}, [](const Buffer& request) {
    return ReadFuseStruct<fuse_in_header>(request.view()).unique;
  });
  std::ranges::move(batch->received.requests, std::back_inserter(received.requests));
  received.has_ended = batch->received.has_ended;
  return received;
}

void RequestReader::ReadBatch(Batch& batch, ReceiveBuffer& buffer) {
  std::unique_lock lock(batch.mutex);
  while (!batch.is_closed) {
    ++batch.reader_count;
    lock.unlock();
    ReceivedRequests received;
    const size_t size = buffer.ReadRequest(batch.device, received);
    lock.lock();
    --batch.reader_count;
    std::ranges::move(received.requests, std::back_inserter(batch.received.requests));
    batch.received.has_ended |= received.has_ended;
    batch.byte_count += size;
    batch.is_closed |=
        size == 0 || batch.byte_count >= kMaxBatchBytes || batch.received.requests.size() >= kMaxBatchCount;
  }
  if (batch.reader_count == 0) batch.has_no_reader.notify_one();
}

}  // namespace fairfs
