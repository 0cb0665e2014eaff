#include "fuse/process_inspector.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/personality.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "client/job_identity.h"
#include "common/file_descriptor.h"
#include "common/file_io.h"
#include "common/parse.h"

namespace fairfs {
namespace {

constexpr Duration kInspectionPollInterval = 500ms;
constexpr size_t kMaxReaderCount = 256;
constexpr Duration kJobCacheTime = 5s;
constexpr size_t kMaxMappedRangeCount = 4096;
constexpr size_t kMaxSubmissionEntryCount = 1 << 17;  // A process with more counts as unreadable.

std::istringstream GetField(std::string_view status, std::string_view label) {
  const size_t begin = status.find(label);
  if (begin == std::string_view::npos) return {};
  status.remove_prefix(begin + label.size());
  return std::istringstream(std::string(status.substr(0, status.find('\n'))));
}

struct ThreadFile {
  FileDescriptor descriptor;
  uint64_t inode = 0;
  std::string contents;  // Its first page. Empty after a failure.
};

// For the files that a write needs. Opening one costs more than reading it, so the main thread keeps enough
// open for the ranks of a node. A descriptor fails once its thread has exited. The result lasts until the
// next call.
ThreadFile& ReadThreadFile(uint32_t thread_id, std::string_view name) {
  constexpr size_t kKeptFileCount = 256;
  thread_local const size_t max_file_count = syscall(SYS_gettid) == getpid() ? kKeptFileCount : 1;
  thread_local absl::flat_hash_map<std::string, ThreadFile> files;
  const std::string path = fmt::format("/proc/{}/{}", thread_id, name);
  if (files.size() >= max_file_count && !files.contains(path)) files.clear();
  ThreadFile& file = files[path];
  std::array<char, 4096> block;
  ssize_t length = file.descriptor ? pread(file.descriptor.get(), block.data(), block.size(), 0) : -1;
  if (length < 0) {
    file = {FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC))};
    if (struct stat status{}; fstat(file.descriptor.get(), &status) == 0) file.inode = status.st_ino;
    length = read(file.descriptor.get(), block.data(), block.size());
  }
  file.contents.assign(block.data(), std::max<ssize_t>(length, 0));
  return file;
}

ProcessSettings BuildSettings(uint32_t thread_id, std::string_view environment) {
  ProcessSettings settings{IdentifyJob(ReadProcessFile(std::to_string(thread_id), "cgroup"), environment)};
  const std::string_view write_behind = FindEnvironmentValue(environment, "FAIRFS_WRITE_BEHIND");
  if (!write_behind.empty()) settings.write_behind_bytes = ParseSize(write_behind);
  return settings;
}

ProcessSettings ReadSettings(uint32_t thread_id) {
  const std::string environment = ReadJobEnvironment(std::to_string(thread_id));
  ProcessSettings settings = BuildSettings(thread_id, environment);
  if (environment.empty() && !ReadSmallFile(fmt::format("/proc/{}/environ", thread_id), /*max_size=*/0))
    settings.write_behind_bytes = uint64_t{0};
  return settings;
}

// The auxiliary vector has addresses that each exec chooses anew if HasRandomAddresses. Unlike the
// environment, it is readable without the memory map. Returns an empty string without permission.
std::string IdentifyExecution(uint32_t thread_id) {
  const std::string thread = std::to_string(thread_id);
  const std::string auxiliary_vector = ReadProcessFile(thread, "auxv");
  return auxiliary_vector.empty() ? "" : auxiliary_vector + ReadProcessFile(thread, "cgroup");
}

bool HasRandomAddresses(uint32_t thread_id) {
  uint32_t level = 0;
  std::istringstream(ReadProcessFile("sys/kernel", "randomize_va_space")) >> level;
  uint32_t personality = 0;
  std::istringstream text(ReadProcessFile(std::to_string(thread_id), "personality"));
  return level != 0 && text >> std::hex >> personality && (personality & ADDR_NO_RANDOMIZE) == 0;
}

struct SystemCall {
  int64_t number = 0;
  std::array<uint64_t, 6> arguments{};
};

bool IsRename(const SystemCall& call) {
#ifdef SYS_rename
  if (call.number == SYS_rename) return true;
#endif
  return call.number == SYS_renameat || call.number == SYS_renameat2;
}

std::optional<uint64_t> FindCreatedPathAddress(const SystemCall& call) {
#ifdef SYS_mkdir
  if (call.number == SYS_mkdir || call.number == SYS_mknod) return call.arguments[0];
  if (call.number == SYS_symlink || call.number == SYS_link) return call.arguments[1];
#endif
  if (call.number == SYS_mkdirat || call.number == SYS_mknodat) return call.arguments[1];
  if (call.number == SYS_symlinkat) return call.arguments[2];
  if (call.number == SYS_linkat) return call.arguments[3];
  return std::nullopt;
}

char ReadThreadState(uint32_t thread_id) {
  char state = 0;
  GetField(ReadProcessFile(std::to_string(thread_id), "status"), "\nState:") >> state;
  return state;
}

// Returns the field `number` of /proc/PID/stat as proc(5) counts them, from 4 on, or zero.
uint64_t ReadStatField(uint32_t thread_id, int number) {
  const std::string text = ReadProcessFile(fmt::format("{0}/task/{0}", thread_id), "stat");
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string skipped;
  for (int index = 3; index < number; ++index) fields >> skipped;
  uint64_t value = 0;
  fields >> value;
  return value;
}

// This needs no permission to trace the thread.
bool IsRingWorker(uint32_t thread_id) {
  constexpr int kFlagsField = 9;
  constexpr uint64_t kWorkerFlag = 0x10;  // The kernel's PF_IO_WORKER.
  return (ReadStatField(thread_id, kFlagsField) & kWorkerFlag) != 0;
}

Result<SystemCall> ReadSystemCall(uint32_t thread_id) {
  // The thread may not yet have gone to sleep after it has queued its request.
  constexpr int kMaxAttemptCount = 1000;
  std::string text = "running";
  for (int count = 0; count < kMaxAttemptCount && text.starts_with("running"); ++count) {
    if (count != 0) std::this_thread::yield();
    text = ReadThreadFile(thread_id, "syscall").contents;
  }
  if (text.starts_with("running"))
    return MakeError(ErrorCode::kWouldBlock, "thread {} is running", thread_id);
  SystemCall call;
  char* field = text.data();
  call.number = std::strtoll(field, &field, 10);
  for (uint64_t& argument : call.arguments) argument = std::strtoull(field, &field, 16);
  // A worker of io_uring has no stack pointer, and shows the call during which it was started.
  if (std::strtoull(field, &field, 16) == 0)
    return MakeError(ErrorCode::kUnsupported, "the system call of thread {} is unreadable", thread_id);
  return call;
}

// One read or write of a system call or of io_uring.
struct Transfer {
  std::optional<int> descriptor;   // Absent for a registered file of io_uring.
  std::optional<uint64_t> offset;  // Absent for the file position.
  uint64_t address = 0;            // Of the buffer, or of the iovecs if `is_vectored`.
  uint64_t count = 0;              // Of its bytes, or of the iovecs.
  bool is_vectored = false;
  int flags = 0;  // RWF_APPEND and others.
};

// The part of a transfer's data from `data_offset` on is at `address`.
struct BufferPart {
  uint64_t address = 0;
  uint64_t data_offset = 0;
  uint64_t length = 0;
};

// Returns no elements if the memory is unreadable.
template <typename T>
std::vector<T> ReadProcessArray(uint32_t thread_id, uint64_t address, uint64_t count) {
  constexpr uint64_t kMaxCount = 1 << 16;  // The default of fs.aio-max-nr.
  std::vector<T> elements(std::min(count, kMaxCount));
  const iovec local{elements.data(), elements.size() * sizeof(T)};
  const iovec remote{std::bit_cast<void*>(address), local.iov_len};
  const ssize_t size = process_vm_readv(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0);
  elements.resize(size < 0 ? 0 : size / sizeof(T));
  return elements;
}

Result<SystemCall> WaitForSystemCall(uint32_t thread_id) {
  constexpr int kMaxAttemptCount = 100;
  Result<SystemCall> call = ReadSystemCall(thread_id);
  for (int count = 1; !call && call.error().code == ErrorCode::kWouldBlock && count < kMaxAttemptCount;
       ++count) {
    std::this_thread::sleep_for(10ms);
    call = ReadSystemCall(thread_id);
  }
  return call;
}

// Returns the reads or the writes of `call`. Only io_submit can have several.
std::vector<Transfer> ListCallTransfers(uint32_t thread_id, const SystemCall& call, bool is_write) {
  const auto& arguments = call.arguments;
  const auto is_call = [&](int64_t read, int64_t write) { return call.number == (is_write ? write : read); };
  const bool has_flags = is_call(SYS_preadv2, SYS_pwritev2);
  const bool is_vectored = has_flags || is_call(SYS_readv, SYS_writev) || is_call(SYS_preadv, SYS_pwritev);
  const bool uses_position = is_call(SYS_read, SYS_write) || is_call(SYS_readv, SYS_writev);
  if (is_vectored || uses_position || is_call(SYS_pread64, SYS_pwrite64)) {
    Transfer transfer{static_cast<int>(arguments[0]), std::nullopt, arguments[1], arguments[2], is_vectored};
    if (!uses_position && arguments[3] != UINT64_MAX) transfer.offset = arguments[3];
    if (has_flags) transfer.flags = static_cast<int>(arguments.back());
    return {transfer};
  }
  if (call.number != SYS_io_submit) return {};
  std::vector<Transfer> transfers;
  for (const uint64_t address : ReadProcessArray<uint64_t>(thread_id, arguments[2], arguments[1])) {
    for (const iocb& block : ReadProcessArray<iocb>(thread_id, address, 1)) {
      const bool has_iovecs = block.aio_lio_opcode == (is_write ? IOCB_CMD_PWRITEV : IOCB_CMD_PREADV);
      if (!has_iovecs && block.aio_lio_opcode != (is_write ? IOCB_CMD_PWRITE : IOCB_CMD_PREAD)) continue;
      transfers.push_back({static_cast<int>(block.aio_fildes), block.aio_offset, block.aio_buf,
                           block.aio_nbytes, has_iovecs, block.aio_rw_flags});
    }
  }
  return transfers;
}

// The io_uring submission queues of a process. An entry stays until the process reuses it, which can be
// before or after its transfer.
struct SubmissionQueues {
  bool has_ring = false;
  bool is_complete = true;  // No queue has wrapped around, so `entries` has every request so far.
  std::vector<io_uring_sqe> entries;
};

// `address` is that of the kernel's struct io_rings. Also returns true if that has another layout.
bool MayHaveWrapped(uint32_t thread_id, uint64_t address) {
  struct RingHeader {
    uint32_t head, tail, completion_head, completion_tail, mask, completion_mask, entry_count;
  };
  const std::vector<RingHeader> header = ReadProcessArray<RingHeader>(thread_id, address, 1);
  return header.empty() || header[0].entry_count != header[0].mask + 1 ||
         header[0].tail >= header[0].entry_count;
}

SubmissionQueues ReadSubmissionQueues(uint32_t thread_id) {
  SubmissionQueues queues;
  std::vector<uint64_t> header_addresses;
  std::ifstream maps(fmt::format("/proc/{}/maps", thread_id));
  for (std::string line; std::getline(maps, line);) {
    if (!line.ends_with(":[io_uring]")) continue;
    uint64_t begin = 0;
    uint64_t end = 0;
    uint64_t file_offset = 0;
    char separator = 0;
    std::string permissions;
    std::istringstream(line) >> std::hex >> begin >> separator >> end >> permissions >> file_offset;
    if (file_offset == IORING_OFF_SQ_RING) header_addresses.push_back(begin);
    if (file_offset != IORING_OFF_SQES) continue;
    queues.has_ring = true;
    if (queues.entries.size() >= kMaxSubmissionEntryCount) return {.has_ring = true, .is_complete = false};
    std::ranges::copy(ReadProcessArray<io_uring_sqe>(thread_id, begin, (end - begin) / sizeof(io_uring_sqe)),
                      std::back_inserter(queues.entries));
  }
  // The headers are read last, because the process may still be submitting.
  queues.is_complete = std::ranges::none_of(
      header_addresses, [thread_id](uint64_t address) { return MayHaveWrapped(thread_id, address); });
  return queues;
}

std::vector<Transfer> ListRingTransfers(const SubmissionQueues& queues, bool is_write) {
  std::vector<Transfer> transfers;
  for (const io_uring_sqe& entry : queues.entries) {
    const auto has_opcode = [&](int read, int write) { return entry.opcode == (is_write ? write : read); };
    const bool is_vectored = has_opcode(IORING_OP_READV, IORING_OP_WRITEV);
    if ((!is_vectored && !has_opcode(IORING_OP_READ, IORING_OP_WRITE) &&
         !has_opcode(IORING_OP_READ_FIXED, IORING_OP_WRITE_FIXED)) ||
        (entry.flags & IOSQE_BUFFER_SELECT) != 0)
      continue;
    transfers.push_back({(entry.flags & IOSQE_FIXED_FILE) == 0 ? std::optional(entry.fd) : std::nullopt,
                         entry.off != UINT64_MAX ? std::optional<uint64_t>(entry.off) : std::nullopt,
                         entry.addr, entry.len, is_vectored, static_cast<int>(entry.rw_flags)});
  }
  return transfers;
}

// Returns where `transfer` has the `length` bytes at `offset` of `file_inode`, or no parts if it does not
// include them. The kernel splits a large call into requests, and changes the file position after the last
// one.
std::vector<BufferPart> FindBufferParts(uint32_t thread_id, const Transfer& transfer, uint64_t file_inode,
                                        uint64_t offset, uint64_t length) {
  if (transfer.offset &&
      (offset < *transfer.offset || (!transfer.is_vectored && offset - *transfer.offset >= transfer.count)))
    return {};
  const std::string descriptor =
      transfer.descriptor
          ? ReadProcessFile(std::to_string(thread_id), fmt::format("fdinfo/{}", *transfer.descriptor))
          : "";
  uint64_t inode = 0;
  GetField(descriptor, "\nino:") >> inode;
  uint64_t start_offset = transfer.offset.value_or(0);
  if (!transfer.offset && !(GetField(descriptor, "pos:") >> start_offset)) return {};
  if ((transfer.descriptor && inode != file_inode) || offset < start_offset) return {};
  const std::vector<iovec> buffers =
      transfer.is_vectored ? ReadProcessArray<iovec>(thread_id, transfer.address, transfer.count)
                           : std::vector{iovec{std::bit_cast<void*>(transfer.address), transfer.count}};
  std::vector<BufferPart> parts;
  uint64_t skip_length = offset - start_offset;
  uint64_t data_offset = 0;
  for (const iovec& buffer : buffers) {
    const uint64_t begin = std::min<uint64_t>(skip_length, buffer.iov_len);
    const uint64_t part_length = std::min<uint64_t>(buffer.iov_len - begin, length - data_offset);
    if (part_length != 0)
      parts.push_back({std::bit_cast<uint64_t>(buffer.iov_base) + begin, data_offset, part_length});
    skip_length -= begin;
    data_offset += part_length;
  }
  if (data_offset != length) return {};
  return parts;
}

struct SharedMapping {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t file_offset = 0;
  uint64_t inode = 0;
};

// Returns the thread's writable shared mappings of files on `device_number`, or with `is_foreign` on the
// other file systems that have no block device.
std::vector<SharedMapping> ListSharedMappings(uint32_t thread_id, dev_t device_number,
                                              bool is_foreign = false) {
  const std::string device = fmt::format("{:02x}:{:02x}", major(device_number), minor(device_number));
  std::vector<SharedMapping> mappings;
  std::ifstream maps(fmt::format("/proc/{}/maps", thread_id));
  for (std::string line; std::getline(maps, line);) {
    if (line.find(is_foreign ? "s " : device) == std::string::npos) continue;
    std::istringstream fields(line);
    SharedMapping mapping;
    char separator = 0;
    std::string permissions;
    std::string mapped_device;
    fields >> std::hex >> mapping.begin >> separator >> mapping.end >> permissions >> mapping.file_offset >>
        mapped_device >> std::dec >> mapping.inode;
    if (fields && mapped_device.starts_with("00:") && (mapped_device != device) == is_foreign &&
        permissions.ends_with('s') && permissions[1] == 'w')
      mappings.push_back(mapping);
  }
  return mappings;
}

// `bytes` must lie within one page. The copy pins that too, so it is repeated if a drop has discarded it.
bool StoreInProcessPage(uint32_t thread_id, uint64_t address, std::string_view bytes) {
  constexpr int kMaxAttemptCount = 100;
  const iovec local{const_cast<char*>(bytes.data()), bytes.size()};
  const iovec remote{std::bit_cast<void*>(address), bytes.size()};
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    if (process_vm_writev(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0) < 0) return false;
    if (std::ranges::equal(ReadProcessArray<char>(thread_id, address, bytes.size()), bytes)) return true;
  }
  return false;
}

void AddMappedRanges(const std::vector<BufferPart>& parts, const std::vector<SharedMapping>& mappings,
                     std::vector<MappedRange>& ranges) {
  for (const BufferPart& part : parts) {
    for (const SharedMapping& mapping : mappings) {
      const uint64_t begin = std::max(part.address, mapping.begin);
      const uint64_t end = std::min(part.address + part.length, mapping.end);
      if (begin >= end) continue;
      ranges.push_back({mapping.inode, mapping.file_offset + (begin - mapping.begin),
                        part.data_offset + (begin - part.address), end - begin, begin});
    }
  }
}

// Returns false if the bytes of `parts` differ from `prefix` or are unreadable.
bool StartsWith(uint32_t thread_id, const std::vector<BufferPart>& parts, std::string_view prefix) {
  return std::ranges::all_of(parts, [&](const BufferPart& part) {
    if (part.data_offset >= prefix.size()) return true;
    const std::string_view expected = prefix.substr(part.data_offset, part.length);
    const std::vector<char> bytes = ReadProcessArray<char>(thread_id, part.address, expected.size());
    return expected == std::string_view(bytes.data(), bytes.size());
  });
}

// Returns whether the ring entries `writes` that can include `sample` are all appends or all overwrites.
// Their descriptors, iovecs and file positions can have changed since the submission, and so exclude none.
bool HaveSameKind(const std::vector<Transfer>& writes, const WriteSample& sample) {
  bool has_append = false;
  bool has_overwrite = false;
  for (const Transfer& write : writes) {
    const bool is_append = IsAppend(sample.open_flags, write.flags);
    const uint64_t start_offset = is_append ? sample.offset : write.offset.value_or(sample.offset);
    if (start_offset <= sample.offset &&
        (write.is_vectored || sample.offset - start_offset + sample.length <= write.count))
      (is_append ? has_append : has_overwrite) = true;
  }
  return !(has_append && has_overwrite);
}

// Compares `sample` with ring entries that may lack its own, or may belong to another registered file.
void AddUncertainMatches(uint32_t thread_id, const std::vector<Transfer>& writes, bool is_complete,
                         const WriteSample& sample, WriteMatches& matches) {
  bool has_append = false;
  bool has_overwrite = false;
  const bool have_same_kind = HaveSameKind(writes, sample);
  for (Transfer write : writes) {
    const bool is_append = IsAppend(sample.open_flags, write.flags);
    if (is_append && has_append) continue;
    if (is_append) write.offset = sample.offset;
    const std::vector<BufferPart> parts =
        FindBufferParts(thread_id, write, sample.inode, sample.offset, sample.length);
    if (parts.empty() || !StartsWith(thread_id, parts, sample.prefix)) continue;
    (is_append ? has_append : has_overwrite) = true;
    // If the request's own entry has been reused, `write` is a later one that puts the same bytes there.
    matches.has_overwrite |= !is_append && have_same_kind && (write.descriptor || is_complete);
  }
  matches.is_probably_append = has_append && !has_overwrite;
}

}  // namespace

Result<MappedBuffer> FindMappedReadBuffer(uint32_t thread_id, dev_t device_number, uint64_t source_inode,
                                          uint64_t offset, uint64_t length) {
  const std::vector<SharedMapping> mappings = ListSharedMappings(thread_id, device_number);
  MappedBuffer buffer;
  if (mappings.empty()) return buffer;
  size_t match_count = 0;
  const auto add_matches = [&](const std::vector<Transfer>& reads) {
    for (const Transfer& read : reads) {
      const std::vector<BufferPart> parts = FindBufferParts(thread_id, read, source_inode, offset, length);
      if (!parts.empty()) ++match_count;
      if (buffer.ranges.size() < kMaxMappedRangeCount) AddMappedRanges(parts, mappings, buffer.ranges);
    }
  };
  const Result<SystemCall> call = WaitForSystemCall(thread_id);
  if (call) add_matches(ListCallTransfers(thread_id, *call, /*is_write=*/false));
  if (match_count > 1 && !buffer.ranges.empty())
    return MakeError(ErrorCode::kWouldBlock, "thread {} has submitted several reads of offset {}", thread_id,
                     offset);
  // A splice reads into the kernel's memory.
  if (match_count != 0 || (call && (call->number == SYS_sendfile || call->number == SYS_splice ||
                                    call->number == SYS_copy_file_range)))
    return buffer;
  // io_uring can also read on the return path of any call or interrupt.
  buffer.is_exact = false;
  add_matches(ListRingTransfers(ReadSubmissionQueues(thread_id), /*is_write=*/false));
  if (match_count == 0 ? (call ? call->number == SYS_io_uring_enter : IsRingWorker(thread_id))
                       : buffer.ranges.size() >= kMaxMappedRangeCount) {
    buffer.ranges.clear();
    AddMappedRanges({{.length = UINT64_MAX}}, mappings, buffer.ranges);
  }
  return buffer;
}

bool FillForeignReadBuffer(uint32_t thread_id, dev_t device_number, uint64_t source_inode, uint64_t offset,
                           std::string_view data) {
  const std::vector<SharedMapping> mappings =
      ListSharedMappings(thread_id, device_number, /*is_foreign=*/true);
  if (mappings.empty()) return true;
  const Result<SystemCall> call = WaitForSystemCall(thread_id);
  if (!call) return true;
  std::vector<BufferPart> parts;
  for (const Transfer& read : ListCallTransfers(thread_id, *call, /*is_write=*/false)) {
    std::vector<BufferPart> found = FindBufferParts(thread_id, read, source_inode, offset, data.size());
    if (found.empty()) continue;
    if (!parts.empty()) return true;  // Another read of one io_submit may already have its data.
    parts = std::move(found);
  }
  std::vector<MappedRange> ranges;
  AddMappedRanges(parts, mappings, ranges);
  const auto page_size = static_cast<uint64_t>(getpagesize());
  for (const MappedRange& range : ranges) {
    for (uint64_t index = 0; index < range.length;) {
      const uint64_t length = std::min(range.length - index, page_size - (range.address + index) % page_size);
      if (!StoreInProcessPage(thread_id, range.address + index,
                              data.substr(range.data_offset + index, length)))
        return false;
      index += length;
    }
  }
  return true;
}

// The kernel pins a page for writing before it reads the source, which is unreadable here.
bool DirtyProcessPages(uint32_t thread_id, uint64_t address, uint64_t length) {
  const auto page_size = static_cast<uint64_t>(getpagesize());
  const iovec local{std::bit_cast<void*>(uintptr_t{1}), 1};
  for (uint64_t page = address - address % page_size; page < address + length; page += page_size) {
    const iovec remote{std::bit_cast<void*>(page), 1};
    if (process_vm_writev(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0) >= 0 || errno != EFAULT ||
        ReadProcessArray<char>(thread_id, page, 1).empty())
      return false;
  }
  return true;
}

WriteMatches FindWriteMatches(uint32_t thread_id, const WriteSample& sample) {
  const SubmissionQueues queues = ReadSubmissionQueues(thread_id);
  WriteMatches matches{.has_ring = queues.has_ring};
  const auto add_matches = [&](std::vector<Transfer> writes) {
    for (Transfer& write : writes) {
      if (!write.descriptor) continue;  // It may be another file.
      const bool is_append = IsAppend(sample.open_flags, write.flags);
      if (is_append) write.offset = sample.offset;
      const auto find_parts = [&](uint64_t length) {
        return FindBufferParts(thread_id, write, sample.inode, sample.offset, length);
      };
      const std::vector<BufferPart> parts = find_parts(sample.length);
      if (parts.empty()) continue;
      // The request can be any part of a longer append.
      if (is_append && !find_parts(sample.length + 1).empty()) matches.has_longer_append = true;
      if (!matches.has_ring || StartsWith(thread_id, parts, sample.prefix))
        (is_append ? matches.has_append : matches.has_overwrite) = true;
    }
  };
  // Another write of the same data also matches, so the request's own entry must be among them.
  const std::vector<Transfer> ring_writes = ListRingTransfers(queues, /*is_write=*/true);
  if (queues.is_complete && HaveSameKind(ring_writes, sample)) add_matches(ring_writes);
  if (const Result<SystemCall> call = WaitForSystemCall(thread_id))
    add_matches(ListCallTransfers(thread_id, *call, /*is_write=*/true));
  if (!matches.has_append && !matches.has_overwrite)
    AddUncertainMatches(thread_id, ring_writes, queues.is_complete, sample, matches);
  return matches;
}

bool IsAppend(int open_flags, int call_flags) {
  constexpr int kNoAppendFlag = 0x20;  // RWF_NOAPPEND, since Linux 6.9.
  return (open_flags & O_APPEND) != 0 ? (call_flags & kNoAppendFlag) == 0 : (call_flags & RWF_APPEND) != 0;
}

ProcessStatus ReadProcessStatus(uint32_t thread_id) {
  const std::string text = ReadProcessFile(std::to_string(thread_id), "status");
  ProcessStatus status;
  GetField(text, "\nTgid:") >> status.process_id;
  GetField(text, "\nPPid:") >> status.parent_id;
  std::istringstream groups = GetField(text, "\nGroups:");
  for (uint32_t group = 0; groups >> group;) status.groups.push_back(group);
  uint32_t skipped_uid = 0;
  GetField(text, "\nUid:") >> status.real_uid >> skipped_uid >> skipped_uid >> status.file_system_uid;
  GetField(text, "\nCapEff:") >> std::hex >> status.effective_capabilities;
  // The kernel marks every thread with SIGKILL when any signal is about to terminate the process.
  uint64_t pending_signals = 0;
  GetField(text, "\nSigPnd:") >> std::hex >> pending_signals;
  uint64_t shared_signals = 0;
  GetField(text, "\nShdPnd:") >> std::hex >> shared_signals;
  status.is_being_killed = ((pending_signals | shared_signals) >> (SIGKILL - 1) & 1) != 0;
  status.is_exiting = text.find("\nVmSize:") == std::string::npos;
  return status;
}

uint32_t ReadProcessId(uint32_t thread_id) {
  return IsThreadOfProcess(thread_id, thread_id) ? thread_id : ReadProcessStatus(thread_id).process_id;
}

std::string IdentifyProgram(uint32_t thread_id) {
  const ThreadFile& file = ReadThreadFile(thread_id, "comm");
  return file.contents.empty() ? "" : fmt::format("{} {}", file.inode, file.contents);
}

std::string IdentifyProgramRun(uint32_t thread_id) {
  return IdentifyProgram(thread_id) + ReadProcessFile(std::to_string(thread_id), "auxv");
}

bool HasDiedOfSignal(uint32_t thread_id) {
  constexpr int kExitCodeField = 52;
  return WIFSIGNALED(static_cast<int>(ReadStatField(thread_id, kExitCodeField)));
}

std::optional<Duration> ReadCpuTimeIfRunnable(uint32_t thread_id) {
  if (ReadThreadState(thread_id) != 'R') return std::nullopt;
  Duration::rep nanoseconds = 0;
  std::istringstream(ReadProcessFile(std::to_string(thread_id), "schedstat")) >> nanoseconds;
  return Duration(nanoseconds);
}

bool IsWaitingUninterruptibly(uint32_t thread_id) { return ReadThreadState(thread_id) == 'D'; }

Result<WriteCall> ReadWriteCall(uint32_t thread_id, uint64_t inode, uint64_t offset) {
  const Result<SystemCall> call = ReadSystemCall(thread_id);
  if (!call) return ForwardError(call);
  std::vector<Transfer> writes;
  if (call->number == SYS_sendfile || call->number == SYS_splice || call->number == SYS_copy_file_range) {
    writes = {{static_cast<int>(call->arguments[call->number == SYS_sendfile ? 0 : 2]), offset}};
  } else if (call->number != SYS_io_submit) {
    writes = ListCallTransfers(thread_id, *call, /*is_write=*/true);
  }
  if (writes.empty())
    return MakeError(ErrorCode::kUnsupported, "the flags of system call {} are unreadable", call->number);
  const Transfer& write = writes.front();
  const std::string descriptor =
      ReadThreadFile(thread_id, fmt::format("fdinfo/{}", write.descriptor.value_or(-1))).contents;
  // Another thread may have closed the descriptor, and Linux before 5.14 does not show its inode.
  if (uint64_t call_inode = 0; GetField(descriptor, "\nino:") >> call_inode && call_inode != inode)
    return MakeError(ErrorCode::kUnsupported, "thread {} writes inode {}, not {}", thread_id, call_inode,
                     inode);
  uint64_t start_offset = write.offset.value_or(offset);
  if (!write.offset) GetField(descriptor, "pos:") >> start_offset;
  return WriteCall{write.flags, (write.flags & RWF_APPEND) != 0 && !write.offset, start_offset};
}

bool MayBeWriting(uint32_t thread_id, uint64_t inode) {
  constexpr auto kIndirectCalls = std::to_array<int64_t>(
      {SYS_io_submit, SYS_io_uring_enter, SYS_fallocate, SYS_sendfile, SYS_splice, SYS_copy_file_range});
  const Result<SystemCall> call = ReadSystemCall(thread_id);
  if (!call || std::ranges::count(kIndirectCalls, call->number) != 0) return true;
  // io_uring can write on the return path of any call.
  const std::string thread = std::to_string(thread_id);
  if (ReadProcessFile(thread, "wchan").starts_with("folio_")) return true;
  const std::vector<Transfer> writes = ListCallTransfers(thread_id, *call, /*is_write=*/true);
  if (writes.empty()) return false;
  const std::string descriptor =
      ReadProcessFile(thread, fmt::format("fdinfo/{}", writes.front().descriptor.value_or(-1)));
  uint64_t call_inode = 0;
  return !(GetField(descriptor, "\nino:") >> call_inode) || call_inode == inode;
}

bool MayTraceThread(uint32_t thread_id) {
  return !ReadProcessFile(std::to_string(thread_id), "syscall").empty();
}

bool IsInTruncateCall(uint32_t thread_id) {
  const Result<SystemCall> call = ReadSystemCall(thread_id);
  return call && call->number == SYS_ftruncate;
}

bool IsInSubmitCall(uint32_t thread_id) {
  const Result<SystemCall> call = ReadSystemCall(thread_id);
  return call && (call->number == SYS_io_submit || call->number == SYS_io_uring_enter);
}

Result<bool> IsInPageFault(uint32_t thread_id) {
  const std::string text = ReadProcessFile(std::to_string(thread_id), "syscall");
  if (text.starts_with("running"))
    return MakeError(ErrorCode::kWouldBlock, "thread {} is running", thread_id);
  return text.starts_with("-1 ");
}

Result<bool> IsInRingCall(uint32_t thread_id) {
  const Result<SystemCall> call = ReadSystemCall(thread_id);
  if (call) return call->number == SYS_io_uring_enter;
  if (IsRingWorker(thread_id)) return true;
  return ForwardError(call);
}

Result<bool> IsInSpliceCall(uint32_t thread_id) {
  const std::string text = ReadProcessFile(std::to_string(thread_id), "syscall");
  if (text.starts_with("running"))
    return MakeError(ErrorCode::kWouldBlock, "thread {} is running", thread_id);
  int64_t number = -1;
  std::istringstream(text) >> number;
  return number == SYS_sendfile || number == SYS_splice || number == SYS_copy_file_range;
}

Result<std::optional<int64_t>> ReadLockOffsetFromEnd(uint32_t thread_id) {
  const Result<SystemCall> call = ReadSystemCall(thread_id);
  if (!call) return ForwardError(call);
  struct flock lock {};
  const iovec local{&lock, sizeof(lock)};
  const iovec remote{std::bit_cast<void*>(call->arguments[2]), sizeof(lock)};
  int64_t offset = 0;
  if (call->number != SYS_fcntl || process_vm_readv(thread_id, &local, 1, &remote, 1, 0) != sizeof(lock) ||
      __builtin_add_overflow(lock.l_start, std::min<int64_t>(lock.l_len, 0), &offset)) {
    return MakeError(ErrorCode::kUnsupported, "the struct flock of thread {} is unreadable", thread_id);
  }
  return lock.l_whence == SEEK_END ? std::optional(offset) : std::nullopt;
}

bool MayBeCopying(uint32_t thread_id) {
  const Result<SystemCall> call = ReadSystemCall(thread_id);
  return !call || call->number == SYS_copy_file_range;
}

bool MayBeRenaming(uint32_t thread_id) {
  const Result<SystemCall> call = ReadSystemCall(thread_id);
  return !call || IsRename(*call);
}

bool IsInEntryCreatingCall(uint32_t thread_id) {
  const Result<SystemCall> call = ReadSystemCall(thread_id);
  if (!call) return false;
  if (call->number == SYS_openat) return (call->arguments[2] & O_CREAT) != 0;
#ifdef SYS_mkdir
  if (call->number == SYS_mkdir || call->number == SYS_symlink || call->number == SYS_link) return true;
#endif
  return IsRename(*call) || call->number == SYS_mkdirat || call->number == SYS_mknodat ||
         call->number == SYS_symlinkat || call->number == SYS_linkat;
}

NameOccurrences FindNameInRenameCall(uint32_t thread_id, std::string_view name) {
  const Result<SystemCall> call = WaitForSystemCall(thread_id);
  if (!call || !IsRename(*call)) return {};
  std::array addresses{call->arguments[1], call->arguments[3]};
#ifdef SYS_rename
  if (call->number == SYS_rename) addresses = {call->arguments[0], call->arguments[1]};
#endif
  const std::string component = fmt::format("/{}/", name);
  NameOccurrences occurrences;
  for (const uint64_t address : addresses) {
    const std::vector<char> bytes = ReadProcessArray<char>(thread_id, address, PATH_MAX);
    std::string path = "/" + std::string(bytes.begin(), std::ranges::find(bytes, '\0'));
    while (path.ends_with('/')) path.pop_back();
    occurrences.is_ancestor |= path.find(component) != std::string::npos;
    occurrences.is_last |= (path + "/").ends_with(component);
  }
  return occurrences;
}

bool IsCreatingName(uint32_t thread_id, std::string_view name) {
  const Result<SystemCall> call = WaitForSystemCall(thread_id);
  const std::optional<uint64_t> address = call ? FindCreatedPathAddress(*call) : std::nullopt;
  if (!address) return false;
  const std::vector<char> bytes = ReadProcessArray<char>(thread_id, *address, PATH_MAX);
  const auto end = std::ranges::find(bytes, '\0');
  if (end == bytes.end()) return false;
  std::string path = "/" + std::string(bytes.begin(), end);
  while (path.ends_with('/')) path.pop_back();
  return path.ends_with(fmt::format("/{}", name));
}

Result<bool> IsInInodeLockingCall(uint32_t thread_id) {
  constexpr int64_t kSetxattrat = 463;  // Linux 6.13.
  constexpr int64_t kRemovexattrat = 466;
  constexpr auto kLockingCalls = std::to_array<int64_t>(
      {SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr, kSetxattrat, SYS_removexattr, SYS_lremovexattr,
       SYS_fremovexattr, kRemovexattrat, SYS_utimensat, SYS_fchown, SYS_fchownat, SYS_ftruncate,
       SYS_fallocate, SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_pwritev2});
  const Result<SystemCall> call = ReadSystemCall(thread_id);
  if (!call) return ForwardError(call);
#ifdef SYS_chown
  if (call->number == SYS_chown || call->number == SYS_lchown) return true;
#endif
  return std::ranges::count(kLockingCalls, call->number) != 0;
}

Result<bool> IsInLinkCall(uint32_t thread_id) {
  const Result<SystemCall> call = ReadSystemCall(thread_id);
  if (!call) return ForwardError(call);
#ifdef SYS_link
  if (call->number == SYS_link) return true;
#endif
  return call->number == SYS_linkat;
}

bool IsInWatchCall(uint32_t thread_id) {
  const Result<SystemCall> call = ReadSystemCall(thread_id);
  return call && (call->number == SYS_inotify_add_watch || call->number == SYS_fanotify_mark);
}

bool IsThreadOfProcess(uint32_t thread_id, uint32_t process_id) {
  return syscall(SYS_tgkill, static_cast<pid_t>(process_id), static_cast<pid_t>(thread_id), /*signal=*/0) ==
         0;
}

bool MayHaveSharedMapping(uint32_t process_id, dev_t device_number, uint64_t inode) {
  const std::string file =
      fmt::format(" {:02x}:{:02x} {} ", major(device_number), minor(device_number), inode);
  std::ifstream maps(fmt::format("/proc/{}/maps", process_id));
  bool is_empty = true;  // As without permission, or after the exit of the main thread.
  for (std::string line; std::getline(maps, line); is_empty = false) {
    // The permissions, the second field, end with "s" or "p".
    if (line.find(file) != std::string::npos && line[line.find(' ') + 4] == 's') return true;
  }
  return is_empty || maps.bad();
}

ProcessInspector::ProcessInspector(EventLoop& loop) : loop_(loop), readers_(kMaxReaderCount) {
  readers_.Post([] {});  // A pool without any thread could run a later task on the loop.
  loop_.SchedulePeriodically(kJobCacheTime, [this] {
    older_jobs_ = std::exchange(recent_jobs_, {});
    programs_.clear();
  });
}

// Each thread's directory gets a new inode number. Unlike the start time in its stat file, that is readable
// without waiting for an exec.
ProcessInspector::ThreadKey ProcessInspector::IdentifyThread(uint32_t thread_id) {
  struct stat status {};
  return {thread_id, stat(fmt::format("/proc/{}", thread_id).c_str(), &status) == 0 ? status.st_ino : 0};
}

void ProcessInspector::Inspect(uint32_t thread_id, std::function<bool()> should_give_up,
                               SettingsCallback done, std::function<void()> read_memory) {
  const auto inspection = std::make_shared<Inspection>(
      Inspection{thread_id, std::move(should_give_up), std::move(done), std::move(read_memory)});
  if (inspection->should_give_up) PollInspection(inspection);
  const uint32_t process_id = ReadProcessId(thread_id);
  std::deque<std::shared_ptr<Inspection>>& queue = inspections_[process_id];
  queue.push_back(inspection);
  if (queue.size() == 1) ReadNextEnvironment(process_id);
}

void ProcessInspector::InspectProgram(uint32_t thread_id, std::function<bool()> should_give_up,
                                      SettingsCallback done) {
  std::string execution = IdentifyExecution(thread_id);
  if (const auto known = programs_.find(execution); known != programs_.end()) {
    recent_jobs_[IdentifyThread(thread_id)] = known->second.job;
    return done(known->second);
  }
  Inspect(
      thread_id, should_give_up,
      [=, this, execution = std::move(execution), done = std::move(done)](ProcessSettings settings) mutable {
        if (!execution.empty() && !should_give_up() && HasRandomAddresses(thread_id) &&
            execution == IdentifyExecution(thread_id))
          programs_.try_emplace(std::move(execution), settings);
        done(std::move(settings));
      });
}

void ProcessInspector::ReadNextEnvironment(uint32_t process_id) {
  Inspection& next = *inspections_.at(process_id).front();
  readers_.Post([this, process_id, thread_id = next.thread_id, read_memory = std::move(next.read_memory)] {
    if (read_memory) read_memory();
    const ThreadKey key = IdentifyThread(thread_id);
    loop_.PostFromAnyThread([this, process_id, key, settings = ReadSettings(thread_id)] {
      recent_jobs_[key] = settings.job;
      std::deque<std::shared_ptr<Inspection>>& queue = inspections_.at(process_id);
      const std::shared_ptr<Inspection> inspection = std::move(queue.front());
      queue.pop_front();
      if (queue.empty()) {
        inspections_.erase(process_id);
      } else {
        ReadNextEnvironment(process_id);
      }
      if (inspection->done) std::exchange(inspection->done, nullptr)(settings);
    });
  });
}

void ProcessInspector::PollInspection(const std::weak_ptr<Inspection>& weak_inspection) {
  loop_.ScheduleAfter(kInspectionPollInterval, [this, weak_inspection] {
    const std::shared_ptr<Inspection> inspection = weak_inspection.lock();
    if (!inspection || !inspection->done) return;
    if (!inspection->should_give_up()) return PollInspection(inspection);
    ProcessSettings settings = BuildSettings(inspection->thread_id, "");
    settings.write_behind_bytes = uint64_t{0};
    std::exchange(inspection->done, nullptr)(std::move(settings));
  });
}

std::string ProcessInspector::GetRecentJob(uint32_t thread_id) {
  if (thread_id == 0) return "";
  const ThreadKey key = IdentifyThread(thread_id);
  const auto [entry, is_new] = recent_jobs_.try_emplace(key);
  if (!is_new) return entry->second;
  if (const auto older = older_jobs_.find(key); older != older_jobs_.end()) entry->second = older->second;
  Inspect(thread_id, /*should_give_up=*/nullptr, /*done=*/nullptr);
  return entry->second;
}

}  // namespace fairfs
