// Parses the raw input as a file of etcd's write-ahead log. Also embeds it in a valid file, because random
// bytes rarely pass the checksums, and then tears or damages that file.
#include <sstream>

#include "common/checksum.h"
#include "metadata/consensus_log.h"
#include "metadata/etcd_wal.h"

namespace fairfs {
namespace {

constexpr size_t kSectorSize = 512;

std::string EncodeVarint(uint64_t value) {
  std::string bytes;
  for (; value >= 0x80; value >>= 7) bytes += static_cast<char>(value | 0x80);
  return bytes + static_cast<char>(value);
}

// These return one field of a Protocol Buffers message.
std::string EncodeField(uint64_t number, uint64_t value) {
  return EncodeVarint(number << 3) + EncodeVarint(value);
}
std::string EncodeField(uint64_t number, const std::string& bytes) {
  return EncodeVarint(number << 3 | 2) + EncodeVarint(bytes.size()) + bytes;
}

struct WalFile {
  void AddRecord(uint64_t type, const std::string& data) {
    checksum = ComputeChecksum(data, checksum);
    const std::string record = EncodeField(1, type) + EncodeField(2, checksum) + EncodeField(3, data);
    const uint64_t padding = -record.size() % 8;
    bytes += Encode(record.size() | (padding == 0 ? 0 : (0x80 | padding) << 56)) + record +
             std::string(padding, 0);
  }
  void AddEntry(uint64_t raft_index, const std::string& request) {
    AddRecord(2, EncodeField(3, raft_index) + EncodeField(4, request));
  }
  void AddAppend(uint64_t raft_index, uint64_t head_index) {
    const LogHead head{.log_id = 1, .index = head_index, .leader = std::string(2 * kSectorSize, 'x')};
    const std::string put = EncodeField(1, std::string("/fairfs/test/head")) + EncodeField(2, Encode(head));
    AddEntry(raft_index, EncodeField(6, EncodeField(2, EncodeField(2, put))));
  }

  std::string bytes;
  uint32_t checksum = 0;
};

Result<EtcdWalSummary> Parse(const std::string& bytes) {
  std::istringstream input(bytes);
  return ParseEtcdWalFile(input, "test");
}

void CheckInput(const std::string& input) {
  std::ignore = Parse(input);

  WalFile file;
  file.AddRecord(1, EncodeField(1, 77));
  file.AddAppend(1, 10);
  file.AddAppend(2, 99);
  file.AddEntry(2, input);
  FAIRFS_CHECK(Parse(file.bytes).value().member_id == 77);
  file.AddAppend(2, 11);  // Replaces both entries with that Raft index.
  const size_t tail_offset = file.bytes.size();
  file.AddAppend(3, 12);
  FAIRFS_CHECK(Parse(file.bytes).value().position.index == 12);

  const size_t offset = tail_offset + ComputeChecksum(input) % (file.bytes.size() - tail_offset);
  FAIRFS_CHECK(Parse(file.bytes.substr(0, offset)).value().position.index == 11);
  std::string torn = file.bytes;
  torn.replace((tail_offset / kSectorSize + 1) * kSectorSize, kSectorSize, kSectorSize, '\0');
  FAIRFS_CHECK(Parse(torn).value().position.index == 11);
  file.bytes[100 + ComputeChecksum(input) % kSectorSize] ^= 1;
  FAIRFS_CHECK(Parse(file.bytes).error().code == ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace fairfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fairfs::CheckInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
