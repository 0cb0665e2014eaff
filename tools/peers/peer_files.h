// A shared file on another file system, through its fastest durable interface.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>

namespace fairfs {

// Thread-safe. A failure aborts the program.
class PeerFile {
 public:
  virtual ~PeerFile() = default;
  // Returns once the data is durable on all replicas or shards.
  virtual void Write(uint64_t offset, std::span<const char> data) = 0;
  virtual void Read(uint64_t offset, std::span<char> data) = 0;
};

// Stripes like a CephFS file with 4 MiB objects, but through librados, which leaves out the metadata server.
std::unique_ptr<PeerFile> OpenCephFile(const std::string& config_path, const std::string& pool_name,
                                       const std::string& name, uint64_t stripe_unit, uint64_t stripe_count);

// A new file is preallocated. Concurrent writers share each fdatasync.
std::unique_ptr<PeerFile> OpenGlusterFile(const std::string& host, const std::string& name,
                                          uint64_t file_size);

}  // namespace fairfs
