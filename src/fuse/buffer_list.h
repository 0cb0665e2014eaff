// Consecutive bytes in several buffers, which the kernel copies to a reader without their being joined.
#pragma once

#include <sys/uio.h>

#include <vector>

#include "common/buffer.h"

namespace fairfs {

struct BufferList {
  std::vector<Buffer> parts;

  size_t GetSize() const {
    size_t size = 0;
    for (const Buffer& part : parts) size += part.size();
    return size;
  }

  std::vector<iovec> ListSegments() const {
    std::vector<iovec> segments;
    segments.reserve(parts.size() + 1);  // A reply adds its header.
    for (const Buffer& part : parts) segments.push_back({part.data(), part.size()});
    return segments;
  }

  Buffer Concatenate() const {
    if (parts.size() == 1) return parts.front();
    Buffer joined = Buffer::Allocate(GetSize());
    size_t position = 0;
    for (const Buffer& part : parts) position += part.view().copy(joined.data() + position, part.size());
    return joined;
  }
};

inline Callback<Buffer> PassAsList(Callback<BufferList> done) {
  return [done = std::move(done)](Result<Buffer> data) mutable {
    data ? done(BufferList{{std::move(*data)}}) : done(ForwardError(data));
  };
}

inline Callback<BufferList> PassConcatenated(Callback<Buffer> done) {
  return [done = std::move(done)](const Result<BufferList>& data) mutable {
    data ? done(data->Concatenate()) : done(ForwardError(data));
  };
}

}  // namespace fairfs
