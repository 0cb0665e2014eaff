#include "peer_files.h"

#include <fcntl.h>
#include <glusterfs/api/glfs.h>
#include <rados/librados.h>

#include <condition_variable>
#include <mutex>
#include <vector>

#include "common/result.h"
#include "common/units.h"

namespace fairfs {
namespace {

class CephFile final : public PeerFile {
 public:
  CephFile(const std::string& config_path, const std::string& pool_name, std::string name,
           uint64_t stripe_unit, uint64_t stripe_count)
      : name_(std::move(name)), stripe_unit_(stripe_unit), stripe_count_(stripe_count) {
    FAIRFS_CHECK(rados_create(&cluster_, nullptr) == 0 &&
                 rados_conf_read_file(cluster_, config_path.c_str()) == 0);
    FAIRFS_CHECK(rados_connect(cluster_) == 0 &&
                 rados_ioctx_create(cluster_, pool_name.c_str(), &pool_) == 0);
  }

  ~CephFile() override {
    rados_ioctx_destroy(pool_);
    rados_shutdown(cluster_);
  }

  void Write(uint64_t offset, std::span<const char> data) override {
    RunFragments(offset, data.size(),
                 [&](const char* object, rados_completion_t done, uint64_t skip, uint64_t length,
                     uint64_t object_offset) {
                   return rados_aio_write(pool_, object, done, data.data() + skip, length, object_offset);
                 });
  }

  void Read(uint64_t offset, std::span<char> data) override {
    RunFragments(offset, data.size(),
                 [&](const char* object, rados_completion_t done, uint64_t skip, uint64_t length,
                     uint64_t object_offset) {
                   return rados_aio_read(pool_, object, done, data.data() + skip, length, object_offset);
                 });
  }

 private:
  template <typename Start>
  void RunFragments(uint64_t offset, uint64_t size, Start start) {
    const uint64_t units_per_object = 4 * kMiB / stripe_unit_;
    std::vector<rados_completion_t> completions;
    for (uint64_t skip = 0; skip < size;) {
      const uint64_t unit = (offset + skip) / stripe_unit_;
      const uint64_t unit_offset = (offset + skip) % stripe_unit_;
      const uint64_t stripe = unit / stripe_count_;
      const uint64_t length = std::min(size - skip, stripe_unit_ - unit_offset);
      const std::string object =
          fmt::format("{}.{}", name_, stripe / units_per_object * stripe_count_ + unit % stripe_count_);
      FAIRFS_CHECK(rados_aio_create_completion2(nullptr, nullptr, &completions.emplace_back()) == 0);
      FAIRFS_CHECK(start(object.c_str(), completions.back(), skip, length,
                         stripe % units_per_object * stripe_unit_ + unit_offset) == 0);
      skip += length;
    }
    for (rados_completion_t completion : completions) {
      rados_aio_wait_for_complete(completion);
      FAIRFS_CHECK(rados_aio_get_return_value(completion) >= 0);
      rados_aio_release(completion);
    }
  }

  const std::string name_;
  const uint64_t stripe_unit_;
  const uint64_t stripe_count_;
  rados_t cluster_ = nullptr;
  rados_ioctx_t pool_ = nullptr;
};

class GlusterFile final : public PeerFile {
 public:
  GlusterFile(const std::string& host, const std::string& name, uint64_t file_size)
      : volume_(glfs_new("data")) {
    FAIRFS_CHECK(glfs_set_volfile_server(volume_, "tcp", host.c_str(), 24007) == 0 &&
                 glfs_init(volume_) == 0);
    file_ = glfs_open(volume_, name.c_str(), O_RDWR);
    if (file_ != nullptr) return;
    file_ = glfs_creat(volume_, name.c_str(), O_RDWR, 0644);
    FAIRFS_CHECK(file_ != nullptr);
    // Concurrent first writes to a shard race to create it, and some fail with EIO.
    for (uint64_t offset = 0; offset < file_size; offset += kAllocationSize) {
      FAIRFS_CHECK(glfs_fallocate(file_, 0, offset, std::min(kAllocationSize, file_size - offset)) == 0);
    }
  }

  ~GlusterFile() override { glfs_close(file_); }

  void Write(uint64_t offset, std::span<const char> data) override {
    FAIRFS_CHECK(glfs_pwrite(file_, data.data(), data.size(), offset, 0, nullptr, nullptr) ==
                 std::ssize(data));
    std::unique_lock lock(mutex_);
    const uint64_t needed_count = started_sync_count_ + 1;
    while (finished_sync_count_ < needed_count) {
      if (started_sync_count_ != finished_sync_count_) {
        sync_finished_.wait(lock);
        continue;
      }
      ++started_sync_count_;
      lock.unlock();
      FAIRFS_CHECK(glfs_fdatasync(file_, nullptr, nullptr) == 0);
      lock.lock();
      ++finished_sync_count_;
      sync_finished_.notify_all();
    }
  }

  void Read(uint64_t offset, std::span<char> data) override {
    FAIRFS_CHECK(glfs_pread(file_, data.data(), data.size(), offset, 0, nullptr) == std::ssize(data));
  }

 private:
  static constexpr uint64_t kAllocationSize = 256 * kMiB;

  glfs_t* volume_;
  glfs_fd_t* file_ = nullptr;
  std::mutex mutex_;
  std::condition_variable sync_finished_;
  uint64_t started_sync_count_ = 0;
  uint64_t finished_sync_count_ = 0;
};

}  // namespace

std::unique_ptr<PeerFile> OpenCephFile(const std::string& config_path, const std::string& pool_name,
                                       const std::string& name, uint64_t stripe_unit, uint64_t stripe_count) {
  return std::make_unique<CephFile>(config_path, pool_name, name, stripe_unit, stripe_count);
}

std::unique_ptr<PeerFile> OpenGlusterFile(const std::string& host, const std::string& name,
                                          uint64_t file_size) {
  return std::make_unique<GlusterFile>(host, name, file_size);
}

}  // namespace fairfs
