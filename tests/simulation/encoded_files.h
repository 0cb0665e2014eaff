// Acts as the migration worker and as a reader, so that a test of chunks controls each step and each size.
#pragma once

#include "common/coroutine.h"
#include "erasure/base_planner.h"
#include "erasure/reed_solomon.h"
#include "protocol/chunk_messages.h"
#include "protocol/migration_messages.h"
#include "simulation/simulated_cluster.h"

namespace fairfs {

struct EncodedFile {
  std::string name;
  AttemptRecord attempt;
  std::vector<uint64_t> incarnations;  // From the seals.
};

struct EncodingOptions {
  BaseGeometry geometry{32 * kKiB, 8 * kKiB, 32 * kKiB};
  std::optional<uint32_t> first_set;
  bool is_zero_filled = false;  // Simulated disks keep zeros in no memory.
  std::optional<LayoutPolicy> policy;
};

// The methods advance virtual time, so they must not be called from a task.
class EncodedFiles {
 public:
  explicit EncodedFiles(SimulatedCluster& cluster, EncodingOptions options = {});

  EncodingOptions& options() { return options_; }
  Transport& transport() { return *transport_; }
  Executor& executor() { return executor_; }
  const std::vector<EncodedFile>& committed_files() const { return files_; }

  // Creates a file with `size` bytes of data, and logs an attempt for them.
  Result<EncodedFile> BeginFile(uint64_t size);
  Result<void> UploadChunks(EncodedFile& file);
  Result<void> CommitFile(const EncodedFile& file);
  // All three.
  Result<void> WriteFile(uint64_t size);
  Result<void> DeleteFile(const std::string& name);

  CodedPiece MakeChunk(const BaseMap& base, const ChunkId& id);
  Result<CodedPiece> ReadChunk(const ClusterMap& map, DiskId disk, const EncodedFile& file,
                               const ChunkId& id);
  // Fails unless each chunk of each committed file is intact on its member's disk.
  Result<void> CheckComplete();
  // Fails unless the disks that answer have enough intact chunks of each stripe.
  Result<void> CheckDecodable();
  // Returns the chunks on the disks that are up and not removed, less those of the committed files.
  Result<int64_t> CountSurplusChunks();

 private:
  template <typename Request>
  Result<typename Request::Reply> CallLeader(Request request);
  template <typename Request>
  Result<WithPayload<typename Request::Reply>> CallDisk(const ClusterMap& map, const Request& request);
  Coroutine UploadChunk(Address address, CreateChunkRequest creation, CodedPiece chunk,
                        Callback<uint64_t> done);
  Result<void> CheckChunks(bool allows_missing_chunks);

  SimulatedCluster& cluster_;
  EncodingOptions options_;
  ProcessExecutor executor_;
  const std::unique_ptr<Transport> transport_;
  LeaderClient leader_;
  uint64_t sequence_ = 0;
  ClusterMap planning_map_;  // Of the latest attempt.
  std::vector<EncodedFile> files_;
  Buffer zeros_;
};

}  // namespace fairfs
