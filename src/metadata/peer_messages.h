// Messages between metadata servers, and for backups. Types 650 to 659, 770 and 771.
#pragma once

#include "metadata/key_value_store.h"
#include "protocol/consensus_messages.h"

namespace fairfs {

inline constexpr uint32_t kMetadataFormatVersion = 6;
// Each format since this one has only added tables and appended fields, so its records are read unchanged.
inline constexpr uint32_t kOldestMetadataFormatVersion = 2;

// Sorts before all other keys. A store without it holds no usable state.
inline constexpr std::string_view kAppliedPositionKey = "!";

// The store holds exactly the effects of the log's entries up to `index`.
struct AppliedPosition {
  static constexpr size_t kRequiredFieldCount = 3;

  uint32_t format_version = kMetadataFormatVersion;
  uint64_t log_id = 0;
  uint64_t index = 0;
  uint64_t term = 0;  // Of entry `index`; zero if unknown.
};

struct GetReplicaStatusRequest {
  static constexpr MessageType kType = 650;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = ReplicaStatus;
};

// The receiver stores `mark` as if it had read that entry. See DiskWitness.
struct WitnessLogRequest {
  static constexpr MessageType kType = 1342;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = EmptyReply;

  LogMark mark;
};

struct SnapshotPage {
  uint64_t snapshot_id = 0;
  std::vector<KeyValue> entries;  // Empty at the end. The first entry of a snapshot is its AppliedPosition.
};

struct ReadSnapshotRequest {
  static constexpr MessageType kType = 651;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = SnapshotPage;

  uint64_t snapshot_id = 0;  // Zero creates a snapshot.
  std::string first_key;
};

struct ExportStoreReply {
  uint64_t snapshot_id = 0;
  std::string position;  // An encoded AppliedPosition. The files may be at a later one.
  std::vector<StoreFile> files;
};

struct ExportStoreRequest {
  static constexpr MessageType kType = 770;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = ExportStoreReply;
};

struct StoreFilePiece {
  std::string data;
};

struct ReadStoreFileRequest {
  static constexpr MessageType kType = 771;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = StoreFilePiece;

  uint64_t snapshot_id = 0;
  uint32_t file_index = 0;
  uint64_t offset = 0;
};

}  // namespace fairfs
