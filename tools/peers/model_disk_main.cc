// Exposes the disk model as a file, through FUSE, for use behind a loop device.
//
// Usage: model_disk BACKING_FILE MOUNT_FILE BANDWIDTH_MIB_S SEEK_MS FLUSH_MS READ_CONCURRENCY
#define FUSE_USE_VERSION 314

#include <fcntl.h>
#include <fuse_lowlevel.h>

#include <array>
#include <limits>
#include <map>
#include <vector>

#include "disk/modelled_device.h"
#include "disk/uring_device.h"

namespace fairfs {
namespace {

// Sorts requests as the kernel's mq-deadline elevator would. The loop driver accepts too many requests at
// once for that elevator to have any to sort. A flash drive gets each request at once, as with no elevator.
class Elevator {
 public:
  Elevator(BlockDevice& device, bool is_flash)
      : device_(device), device_depth_(is_flash ? std::numeric_limits<int>::max() : kHardDiskDepth) {}

  uint64_t GetSize() const { return device_.GetSize(); }

  // An empty `data` makes it a read.
  void Add(fuse_req_t request, uint64_t offset, uint64_t length, Buffer data) {
    (data.empty() ? reads_ : writes_).emplace(offset, Access{request, length, std::move(data)});
    Dispatch();
  }

  void AddFlush(fuse_req_t request) {
    flushes_.push_back(request);
    Dispatch();
  }

 private:
  struct Access {
    fuse_req_t request;
    uint64_t length;
    Buffer data;
  };
  using Queue = std::multimap<uint64_t, Access>;

  static constexpr int kHardDiskDepth = 2;
  static constexpr int kBatchSize = 16;

  // Reads go first and writes next, but neither for more than a batch while others wait.
  void Dispatch() {
    while (running_count_ < device_depth_ && !(reads_.empty() && writes_.empty() && flushes_.empty())) {
      ++running_count_;
      if (!reads_.empty() && (read_run_ < 2 * kBatchSize || (writes_.empty() && flushes_.empty()))) {
        ++read_run_;
        StartAccess(reads_);
        continue;
      }
      read_run_ = 0;
      if (!writes_.empty() && (flushes_.empty() || write_run_++ < kBatchSize)) {
        StartAccess(writes_);
        continue;
      }
      write_run_ = 0;
      device_.Flush([this, requests = std::exchange(flushes_, {})](Result<void> result) {
        for (fuse_req_t request : requests) fuse_reply_err(request, result ? 0 : EIO);
        FinishOperation();
      });
    }
  }

  void StartAccess(Queue& queue) {
    const auto ahead = queue.lower_bound(head_offset_);
    auto node = queue.extract(ahead == queue.end() ? queue.begin() : ahead);
    const Access& access = node.mapped();
    head_offset_ = node.key() + access.length;
    if (access.data.empty()) {
      return device_.Read(node.key(), access.length, [this, request = access.request](Result<Buffer> data) {
        data ? fuse_reply_buf(request, data->data(), data->size()) : fuse_reply_err(request, EIO);
        FinishOperation();
      });
    }
    device_.Write(node.key(), access.data,
                  [this, request = access.request, length = access.length](Result<void> result) {
                    result ? fuse_reply_write(request, length) : fuse_reply_err(request, EIO);
                    FinishOperation();
                  });
  }

  void FinishOperation() {
    --running_count_;
    Dispatch();
  }

  BlockDevice& device_;
  const int device_depth_;
  Queue reads_;
  Queue writes_;
  std::vector<fuse_req_t> flushes_;
  uint64_t head_offset_ = 0;
  int running_count_ = 0;
  int read_run_ = 0;
  int write_run_ = 0;
};

Elevator& GetElevator(fuse_req_t request) { return *static_cast<Elevator*>(fuse_req_userdata(request)); }

void AddAccess(fuse_req_t request, uint64_t offset, uint64_t length, Buffer data) {
  if ((offset | length) % BlockDevice::kBlockSize != 0) {
    fuse_reply_err(request, EINVAL);
    return;
  }
  GetElevator(request).Add(request, offset, length, std::move(data));
}

fuse_lowlevel_ops BuildOperations() {
  fuse_lowlevel_ops operations{};
  operations.init = [](void*, fuse_conn_info* connection) {
    connection->max_background = connection->congestion_threshold = 1024;
  };
  operations.getattr = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info*) {
    struct stat attributes {};
    attributes.st_ino = inode;
    attributes.st_mode = S_IFREG | 0600;
    attributes.st_size = GetElevator(request).GetSize();
    fuse_reply_attr(request, &attributes, /*attr_timeout=*/1e9);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t, size_t length, off_t offset, fuse_file_info*) {
    AddAccess(request, offset, length, Buffer());
  };
  operations.write = [](fuse_req_t request, fuse_ino_t, const char* data, size_t length, off_t offset,
                        fuse_file_info*) {
    AddAccess(request, offset, length, Buffer::CopyFrom({data, length}));
  };
  operations.fsync = [](fuse_req_t request, fuse_ino_t, int, fuse_file_info*) {
    GetElevator(request).AddFlush(request);
  };
  return operations;
}

int RunModelDisk(char** arguments) {
  const auto loop = EventLoop::Create();
  Result<std::unique_ptr<BlockDevice>> backing = OpenUringDevice(*loop, {arguments[1]});
  if (!backing) {
    fmt::print(stderr, "{}\n", backing.error().message);
    return 1;
  }
  const DiskModel model =
      BuildDiskModel({.bandwidth_mib_s = std::stod(arguments[3]),
                      .seek_ms = std::stod(arguments[4]),
                      .flush_ms = std::stod(arguments[5]),
                      .read_concurrency = static_cast<uint32_t>(std::stoul(arguments[6]))});
  ModelledDevice device(*loop, std::move(*backing), model);
  Elevator elevator(device, /*is_flash=*/model.read_concurrency > 1);
  const fuse_lowlevel_ops operations = BuildOperations();
  fuse_args fuse_arguments = FUSE_ARGS_INIT(1, arguments);
  fuse_session* session = fuse_session_new(&fuse_arguments, &operations, sizeof(operations), &elevator);
  if (session == nullptr || fuse_session_mount(session, arguments[2]) != 0) return 1;
  fcntl(fuse_session_fd(session), F_SETFL, O_NONBLOCK);
  fuse_buf buffer{};
  loop->WatchDescriptor(fuse_session_fd(session), [&] {
    while (fuse_session_receive_buf(session, &buffer) > 0) fuse_session_process_buf(session, &buffer);
    if (fuse_session_exited(session) != 0) loop->Stop();
  });
  loop->Run();
  return 0;
}

}  // namespace
}  // namespace fairfs

int main(int argument_count, char** arguments) {
  if (argument_count == 7) return fairfs::RunModelDisk(arguments);
  fmt::print(stderr,
             "usage: model_disk BACKING_FILE MOUNT_FILE BANDWIDTH_MIB_S SEEK_MS FLUSH_MS READ_CONCURRENCY\n");
  return 2;
}
