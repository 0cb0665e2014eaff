// A file is a sequence of frames. A frame is a little-endian 64-bit size, a WalRecord and up to 7 bytes of
// padding, whose count is in the top byte of the size. Zeros follow the last frame.
#include "metadata/etcd_wal.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include "common/checksum.h"
#include "common/file_io.h"
#include "metadata/etcd_connection.h"

namespace fairfs {
namespace {

using etcdserverpb::WalRecord;

constexpr uint64_t kMaxRecordSize = 10 * kMiB;  // etcd's own limit.
constexpr uint64_t kMaxFileSize = kGiB;         // etcd starts the next file at 64 MB.
constexpr uint64_t kSectorSize = 512;

// A change of the membership is a Raft entry.
using MembershipChanges = std::map<uint64_t, etcdserverpb::RaftMembershipChange>;  // By Raft index.

struct WalFile {
  EtcdWalSummary summary;
  etcdserverpb::RaftState state;
  MembershipChanges membership_changes;
  uint64_t min_raft_index = UINT64_MAX;
  uint64_t last_raft_index = 0;  // Zero if the file has no entry.
  uint64_t intact_size = 0;      // Excludes a torn tail.
  uint32_t checksum = 0;         // At `intact_size`.
};

// An interrupted write leaves whole sectors of the preallocated file unwritten.
bool HasUnwrittenSector(std::string_view frame, uint64_t offset) {
  while (!frame.empty()) {
    const std::string_view sector = frame.substr(0, kSectorSize - offset % kSectorSize);
    if (sector.find_first_not_of('\0') == std::string_view::npos) return true;
    frame.remove_prefix(sector.size());
    offset += sector.size();
  }
  return false;
}

// A server proposes a head only after it has seen the preceding one. So even an append that fails its
// comparison proves that the entries before it reach its index.
LogMark FindAppendedHead(const etcdserverpb::RaftEntry& entry, const std::string& head_key) {
  etcdserverpb::InternalRaftRequest request;
  if (entry.type() != 0 || !request.ParseFromString(entry.data())) return {};
  for (const etcdserverpb::RequestOp& operation : request.txn().success()) {
    if (operation.request_put().key() == head_key)
      return Decode<LogHead>(operation.request_put().value()).value_or(LogHead()).GetMark();
  }
  return {};
}

Result<WalFile> ParseFile(std::istream& input, std::string_view cluster_name) {
  const std::string head_key = EtcdKeys(cluster_name).GetHeadKey();
  WalFile file;
  EtcdWalSummary& summary = file.summary;
  std::map<uint64_t, LogMark> heads;  // By Raft index.
  uint64_t offset = 0;
  std::string frame;
  for (uint64_t header = 0; input.read(reinterpret_cast<char*>(&header), sizeof(header)) && header != 0;
       offset += frame.size()) {
    offset += sizeof(header);
    const uint64_t size = header << 8 >> 8;
    if (size > kMaxRecordSize)
      return MakeError(ErrorCode::kCorrupt, "the record at offset {} has size {}", offset, size);
    frame.resize(size + (header >> 63 == 0 ? 0 : header >> 56 & 7));
    if (!input.read(frame.data(), static_cast<std::streamsize>(frame.size()))) break;
    WalRecord record;
    const bool is_parsed = record.ParseFromArray(frame.data(), static_cast<int>(size));
    const uint32_t checksum =
        record.type() == WalRecord::CRC ? record.crc() : ComputeChecksum(record.data(), file.checksum);
    if (!is_parsed || checksum != record.crc()) {
      if (HasUnwrittenSector(frame, offset)) break;
      return MakeError(ErrorCode::kCorrupt, "the record at offset {} is damaged", offset);
    }
    file.checksum = checksum;
    file.intact_size = offset + frame.size();
    etcdserverpb::WalMetadata metadata;
    etcdserverpb::RaftEntry entry;
    if (record.type() == WalRecord::METADATA && metadata.ParseFromString(record.data())) {
      summary.member_id = metadata.member_id();
    } else if (record.type() == WalRecord::ENTRY && entry.ParseFromString(record.data())) {
      heads.erase(heads.lower_bound(entry.index()), heads.end());  // A new Raft leader has replaced them.
      heads[entry.index()] = FindAppendedHead(entry, head_key);
      MembershipChanges& changes = file.membership_changes;
      changes.erase(changes.lower_bound(entry.index()), changes.end());
      if (entry.type() == 1 && !changes[entry.index()].ParseFromString(entry.data()))
        changes.erase(entry.index());
      file.min_raft_index = std::min(file.min_raft_index, entry.index());
      file.last_raft_index = entry.index();
    } else if (record.type() == WalRecord::STATE && !file.state.ParseFromString(record.data())) {
      return MakeError(ErrorCode::kCorrupt, "the record at offset {} is no Raft state", offset);
    }
  }
  if (summary.member_id == 0) return MakeError(ErrorCode::kCorrupt, "the file names no member");
  summary.has_committed_entry = file.state.commit() != 0;
  for (const auto& [raft_index, head] : heads) {
    if (head.index > summary.position.index) summary.position = head;
  }
  return file;
}

std::vector<std::string> ListSortedFiles(const std::string& directory, std::string_view extension) {
  std::vector<std::string> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() == extension) paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  return paths;
}

Result<WalFile> ReadFile(const std::string& path, std::string_view cluster_name) {
  std::ifstream input(path, std::ios::binary);
  if (!input) return MakeSystemError(errno, "cannot open " + path);
  Result<WalFile> file = ParseFile(input, cluster_name);
  if (!file) return MakeError(ErrorCode::kCorrupt, "{}: {}", path, file.error().message);
  return file;
}

std::string EncodeFrame(const WalRecord& record) {
  const std::string bytes = record.SerializeAsString();
  const uint64_t padding_size = -bytes.size() % 8;
  const uint64_t header = bytes.size() | (padding_size == 0 ? 0 : (0x80 | padding_size) << 56);
  return Encode(header) + bytes + std::string(padding_size, 0);
}

// Appends a Raft state to the log if `update` changes WalFile::state and returns true.
template <typename Update>
Result<void> UpdateRaftState(const std::string& directory, std::string_view cluster_name, Update update) {
  const std::vector<std::string> paths = ListEtcdWalFiles(directory);
  if (paths.empty()) return MakeError(ErrorCode::kNotFound, "{} holds no log", directory);
  const std::string& path = paths.back();
  Result<std::string> contents = ReadSmallFile(path, kMaxFileSize);
  if (!contents) return ForwardError(contents);
  std::istringstream input(*contents);
  Result<WalFile> file = ParseFile(input, cluster_name);
  if (!file) return MakeError(ErrorCode::kCorrupt, "{}: {}", path, file.error().message);
  // A file is named SEQUENCE-INDEX.wal, where INDEX follows the last entry of the earlier files.
  const std::string stem = std::filesystem::path(path).stem();
  if (uint64_t first_index = 0; file->last_raft_index == 0 &&
                                absl::SimpleHexAtoi(stem.substr(stem.find('-') + 1), &first_index) &&
                                first_index != 0) {
    file->last_raft_index = first_index - 1;
  }
  if (!update(*file)) return {};
  WalRecord record;
  record.set_type(WalRecord::STATE);
  record.set_data(file->state.SerializeAsString());
  record.set_crc(ComputeChecksum(record.data(), file->checksum));
  contents->resize(file->intact_size);
  return ReplaceFile(path, *contents + EncodeFrame(record));
}

}  // namespace

Result<EtcdWalSummary> ParseEtcdWalFile(std::istream& input, std::string_view cluster_name) {
  const Result<WalFile> file = ParseFile(input, cluster_name);
  if (!file) return ForwardError(file);
  return file->summary;
}

std::vector<std::string> ListEtcdWalFiles(const std::string& directory) {
  return ListSortedFiles(directory + "/member/wal", ".wal");
}

Result<EtcdWalSummary> ReadEtcdWal(const std::string& directory, std::string_view cluster_name) {
  Result<EtcdWalSummary> summary = MakeError(ErrorCode::kNotFound, "{} holds no log", directory);
  const std::vector<std::string> paths = ListEtcdWalFiles(directory);
  for (auto path = paths.rbegin(); path != paths.rend(); ++path) {
    const Result<WalFile> file = ReadFile(*path, cluster_name);
    if (!file) return ForwardError(file);
    summary = file->summary;
    if (summary->position.index != 0) break;
  }
  return summary;
}

Result<std::vector<uint64_t>> ReadEtcdMemberIds(const std::string& directory) {
  etcdserverpb::SnapshotFile snapshot;
  if (const auto paths = ListSortedFiles(directory + "/member/snap", ".snap"); !paths.empty()) {
    std::ifstream input(paths.back(), std::ios::binary);
    if (!snapshot.ParseFromIstream(&input))
      return MakeError(ErrorCode::kCorrupt, "{} is no snapshot", paths.back());
  }
  const etcdserverpb::SnapshotFile::Metadata& metadata = snapshot.snapshot().metadata();
  MembershipChanges changes;
  uint64_t min_index = UINT64_MAX;  // A later file replaces the entries from its lowest index on.
  const std::vector<std::string> paths = ListEtcdWalFiles(directory);
  for (auto path = paths.rbegin(); path != paths.rend() && min_index > metadata.index() + 1; ++path) {
    const Result<WalFile> file = ReadFile(*path, /*cluster_name=*/"");
    if (!file) return ForwardError(file);
    for (const auto& [index, change] : file->membership_changes) {
      if (index > metadata.index() && index < min_index) changes[index] = change;
    }
    min_index = std::min(min_index, file->min_raft_index);
  }
  std::set<uint64_t> ids(metadata.membership().member_ids().begin(),
                         metadata.membership().member_ids().end());
  for (const auto& [index, change] : changes) {
    if (change.type() == 0) ids.insert(change.member_id());
    if (change.type() == 1) ids.erase(change.member_id());
  }
  return std::vector(ids.begin(), ids.end());
}

Result<void> CommitEtcdWal(const std::string& directory, std::string_view cluster_name) {
  return UpdateRaftState(directory, cluster_name, [](WalFile& file) {
    if (file.state.commit() >= file.last_raft_index) return false;
    file.state.set_commit(file.last_raft_index);
    return true;
  });
}

Result<void> RaiseEtcdTerm(const std::string& directory, std::string_view cluster_name, uint64_t term) {
  return UpdateRaftState(directory, cluster_name, [term](WalFile& file) {
    if (file.state.term() >= term) return false;
    file.state.set_term(term);
    file.state.set_vote(0);
    return true;
  });
}

}  // namespace fairfs
