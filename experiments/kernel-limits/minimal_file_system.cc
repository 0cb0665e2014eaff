// A minimal FUSE file system that shows which limits of the mount are the kernel's. Each experiment prints
// what it observed, and the exit status is 0 if all limits were found. Run it as root:
//   timeout 60 build/bin/minimal_file_system
#define FUSE_USE_VERSION 314
#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <sys/file.h>
#include <sys/fsuid.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <thread>
#include <vector>

namespace {

// The root has "first", "second" and "file". "moved" is in one of the two directories, and "source" in the
// first. "data" and "alias" in the root are two kernel inodes of one file.
enum Node : fuse_ino_t { kRoot = 1, kFirst, kSecond, kMoved, kSource, kFile, kData, kAlias };
constexpr size_t kUnitSize = 64 << 10;
constexpr uid_t kUserId = 1000;

std::atomic<fuse_ino_t> moved_parent = kFirst;
std::atomic<uid_t> file_owner = 0;
std::atomic<int> request_count = 0;
std::atomic<int> lock_count = 0;
std::atomic<int> open_count = 0;
std::atomic<fuse_req_t> held_rename = nullptr;
std::atomic<char> data_byte = 'o';  // All bytes of that file have this value.
std::atomic<size_t> data_size = 3 * kUnitSize;
std::atomic<mode_t> source_mode = 0777;
std::atomic<fuse_session*> overlapping_session = nullptr;  // If set, an invalidation overlaps each getattr.
std::vector<std::string> truncations;                      // Read only between calls.
bool are_all_found = true;

struct stat BuildAttributes(fuse_ino_t node) {
  struct stat attributes {};
  attributes.st_ino = node;
  attributes.st_mode =
      node >= kFile ? S_IFREG | 0666 : S_IFDIR | (node == kSource ? source_mode.load() : 0777);
  if (node >= kData) attributes.st_size = static_cast<off_t>(data_size.load());
  attributes.st_nlink = 1;
  attributes.st_uid = node == kFile ? file_owner.load() : 0;
  return attributes;
}

void ReplyAttributes(fuse_req_t request, fuse_ino_t node) {
  ++request_count;
  if (fuse_session* session = overlapping_session) fuse_lowlevel_notify_inval_inode(session, node, -1, 0);
  const struct stat attributes = BuildAttributes(node);
  fuse_reply_attr(request, &attributes, /*attr_timeout=*/0);
}

void LookUp(fuse_req_t request, fuse_ino_t parent, const char* raw_name) {
  ++request_count;
  const std::string name = raw_name;
  fuse_ino_t node = 0;
  if (parent == kRoot)
    node = name == "first" ? kFirst : name == "second" ? kSecond : name == "file" ? kFile : Node{};
  if (parent == kRoot && (name == "data" || name == "alias")) node = name == "data" ? kData : kAlias;
  if (parent == moved_parent && name == "moved") node = kMoved;
  if (parent == kFirst && name == "source") node = kSource;
  const fuse_entry_param entry{.ino = node, .attr = BuildAttributes(node)};
  node == 0 ? fuse_reply_err(request, ENOENT) : fuse_reply_entry(request, &entry);
}

fuse_lowlevel_ops BuildOperations() {
  fuse_lowlevel_ops operations{};
  operations.init = [](void*, fuse_conn_info* connection) { connection->want &= ~FUSE_CAP_ASYNC_DIO; };
  operations.lookup = LookUp;
  operations.getattr = [](fuse_req_t request, fuse_ino_t node, fuse_file_info*) {
    ReplyAttributes(request, node);
  };
  operations.setattr = [](fuse_req_t request, fuse_ino_t node, struct stat* values, int fields,
                          fuse_file_info* info) {
    if ((fields & FUSE_SET_ATTR_SIZE) != 0)
      truncations.push_back("fields " + std::to_string(fields) + " size " + std::to_string(values->st_size) +
                            (info != nullptr ? " with a handle" : ""));
    ReplyAttributes(request, node);
  };
  operations.open = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
    ++open_count;
    fuse_reply_open(request, info);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t, size_t size, off_t offset, fuse_file_info*) {
    ++request_count;
    const size_t remaining_size = data_size - std::min<size_t>(offset, data_size);
    const std::string bytes(std::min(size, remaining_size), data_byte);
    fuse_reply_buf(request, bytes.data(), bytes.size());
  };
  operations.write = [](fuse_req_t request, fuse_ino_t, const char*, size_t, off_t, fuse_file_info*) {
    fuse_reply_err(request, ENOSPC);
  };
  operations.flock = [](fuse_req_t request, fuse_ino_t, fuse_file_info*, int) {
    ++lock_count;
    fuse_reply_err(request, 0);
  };
  operations.rename = [](fuse_req_t request, fuse_ino_t, const char*, fuse_ino_t, const char*, unsigned) {
    held_rename = request;
  };
  return operations;
}

void Report(const char* bug_id, bool is_found, const std::string& observation) {
  std::printf("%s %s: %s\n", bug_id, is_found ? "found" : "NOT FOUND", observation.c_str());
  are_all_found &= is_found;
}

// The socket is full after the first batch of pages, which ends in the middle of the second unit.
void RunTornSendfileExperiment(fuse_session* session, int file) {
  std::string bytes(2 * kUnitSize, '\0');
  int sockets[2] = {};
  const int buffer_size = 1;
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  setsockopt(sockets[0], SOL_SOCKET, SO_SNDBUF, &buffer_size, sizeof(buffer_size));
  std::thread sender([&] {
    off_t offset = kUnitSize / 2;
    sendfile(sockets[0], file, &offset, 2 * kUnitSize);
  });
  recv(sockets[1], bytes.data(), 1, MSG_PEEK);
  data_byte = 'n';
  const bool is_dropped = fuse_lowlevel_notify_inval_inode(session, kData, 0, 0) == 0;
  recv(sockets[1], bytes.data(), bytes.size(), MSG_WAITALL);
  sender.join();
  const auto old_count = std::ranges::count(bytes.substr(kUnitSize / 2, kUnitSize), 'o');
  Report("WRONG12", is_dropped && old_count != 0 && old_count != kUnitSize,
         "an invalidation does not wait for a sendfile, which returns " + std::to_string(old_count) +
             " old bytes of a unit and the rest new");
}

// Another client has extended the file, and this file system has no lease and so does not know.
void RunAliasExperiment(int file, int alias) {
  const size_t old_size = data_size.fetch_add(kUnitSize);
  struct stat attributes {};
  fstat(file, &attributes);
  const int earlier_count = request_count;
  int alias_size = 0;
  Report("WRONG20",
         ioctl(alias, FIONREAD, &alias_size) == 0 && static_cast<size_t>(alias_size) == old_size &&
             request_count == earlier_count,
         "FIONREAD of an alias with a real size returns the old one without a request");
  const auto map_file = [](int descriptor) {
    return static_cast<volatile char*>(mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0));
  };
  volatile char* first = map_file(file);
  volatile char* second = map_file(alias);
  const bool are_equal = *first == *second;
  const int count_before_store = request_count;
  *first = 'x';
  Report("WRONG20", are_equal && *second != 'x' && request_count == count_before_store,
         "a store through one alias sends no request, and a mapping of the other misses it");
  munmap(const_cast<char*>(first), 1);
  munmap(const_cast<char*>(second), 1);
}

void RunModeExperiment(fuse_session* session, const std::string& path) {
  const int directory = open(path.c_str(), O_PATH);
  struct stat attributes {};
  source_mode = 0700;
  fstat(directory, &attributes);
  source_mode = 0777;
  setfsuid(kUserId);
  overlapping_session = session;
  const bool is_refused = fstatat(directory, ".", &attributes, 0) != 0 && errno == EACCES;
  overlapping_session = nullptr;
  Report("WRONG15", is_refused && fstatat(directory, ".", &attributes, 0) == 0,
         "if an invalidation overlaps its getattr, a permission check uses the old mode");
  setfsuid(0);
}

void RunExperiments(fuse_session* session, const std::string& root) {
  const int file = open((root + "/file").c_str(), O_RDWR | O_DIRECT);
  const int directory = open((root + "/first").c_str(), O_RDONLY);
  const bool are_granted = flock(file, LOCK_EX) == 0 && lock_count == 1 && flock(directory, LOCK_EX) == 0;
  Report("WRONG24", are_granted && lock_count == 1,
         "flock sends a request for a file, and none for a directory");

  const int earlier_open_count = open_count;
  Report("WRONG28", open((root + "/file").c_str(), O_PATH) >= 0 && open_count == earlier_open_count,
         "an open with O_PATH sends no FUSE_OPEN");

  const bool has_failed = pwrite(file, "x", 1, 0) < 0 && ftruncate(file, 0) == 0;
  Report("WRONG73", has_failed && truncations.size() == 2 && truncations[0] == truncations[1],
         "a failed direct write and an ftruncate both send: " + (truncations.empty() ? "" : truncations[0]));

  file_owner = kUserId;
  fuse_lowlevel_notify_inval_inode(session, kFile, 0, 0);
  setfsuid(kUserId);
  int earlier_count = request_count;
  const bool is_refused = fchmod(file, 0600) != 0 && errno == EPERM && request_count == earlier_count;
  struct stat attributes {};
  Report(
      "WRONG86", is_refused && fstat(file, &attributes) == 0 && fchmod(file, 0600) == 0,
      "after FUSE_NOTIFY_INVAL_INODE, the new owner's fchmod gives EPERM without a request, until an fstat");
  setfsuid(0);

  const int data = open((root + "/data").c_str(), O_RDWR);
  RunTornSendfileExperiment(session, data);
  RunAliasExperiment(data, open((root + "/alias").c_str(), O_RDWR));
  RunModeExperiment(session, root + "/first/source");

  std::filesystem::current_path(root + "/first/moved");
  moved_parent = kSecond;
  earlier_count = request_count;
  Report("WRONG24",
         std::filesystem::current_path() == root + "/first/moved" && request_count == earlier_count,
         "getcwd returns the old path of a moved directory without a request");
  Report("WRONG15", stat("..", &attributes) == 0 && attributes.st_ino == kFirst,
         "\"..\" is the old parent, although all timeouts are 0");

  // The rename locks the root and "source", and not the parents of "moved".
  const std::string new_path = root + "/second/moved";
  const int second = open((root + "/second").c_str(), O_PATH);
  std::thread renamer([&] { rename((root + "/file").c_str(), (root + "/first/source/file").c_str()); });
  while (held_rename == nullptr) std::this_thread::yield();
  Report("WRONG15", fstatat(second, "moved", &attributes, 0) != 0 && errno == ESTALE,
         "beside an unrelated rename, stat of the new path gives ESTALE");
  Report("WRONG85", mkdirat(second, "moved", 0777) != 0 && errno == ESTALE,
         "mkdir there gives ESTALE, not EEXIST");
  fuse_reply_err(held_rename, EPERM);
  renamer.join();
  Report("control", stat(new_path.c_str(), &attributes) == 0, "after the rename, stat succeeds");
}

}  // namespace

int main() {
  std::string root = "/tmp/minimal-XXXXXX";
  fuse_args arguments = FUSE_ARGS_INIT(0, nullptr);
  for (const char* word : {"minimal", "-odefault_permissions,allow_other"})
    fuse_opt_add_arg(&arguments, word);
  const fuse_lowlevel_ops operations = BuildOperations();
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof(operations), nullptr);
  if (mkdtemp(root.data()) == nullptr || session == nullptr || fuse_session_mount(session, root.c_str()) != 0)
    return 2;
  std::thread([session] { fuse_session_loop(session); }).detach();
  RunExperiments(session, root);
  std::filesystem::current_path("/");
  close_range(fuse_session_fd(session) + 1, ~0U, 0);  // An exit would wait for their flushes.
  fuse_session_unmount(session);
  rmdir(root.c_str());
  std::fflush(stdout);
  _exit(are_all_found ? 0 : 1);
}
