#include "fuse/reply_writer.h"

#include <linux/fuse.h>
#include <sys/uio.h>

namespace fairfs {

void ReplyWriter::StartReply(int device, uint64_t unique, BufferList data) {
  ++*pending_count_;
  threads_.Post([this, device, unique, data = std::move(data)] {
    fuse_out_header header{.len = static_cast<uint32_t>(sizeof(fuse_out_header) + data.GetSize()),
                           .unique = unique};
    std::vector<iovec> parts = data.ListSegments();
    parts.insert(parts.begin(), {&header, sizeof(header)});
    // It fails only if the kernel has ended the request.
    std::ignore = writev(device, parts.data(), static_cast<int>(parts.size()));
    if (--*pending_count_ == 0) pending_count_->notify_all();
  });
}

void ReplyWriter::StartWriteReply(EventLoop& loop, int device, uint64_t unique, uint32_t size) {
  ++*pending_count_;
  loop.PostFromAnyThread([pending_count = pending_count_, device, unique, size] {
    const struct {
      fuse_out_header header;
      fuse_write_out body;
    } reply{{.len = sizeof(reply), .unique = unique}, {.size = size}};
    std::ignore = write(device, &reply, sizeof(reply));
    if (--*pending_count == 0) pending_count->notify_all();
  });
}

void ReplyWriter::WaitUntilWritten() const {
  for (uint32_t count = *pending_count_; count != 0; count = *pending_count_) pending_count_->wait(count);
}

}  // namespace fairfs
