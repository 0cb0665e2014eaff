// A minimal FUSE file system that shows which limits of the mount are the kernel's. Each experiment prints
// what it observed, and the exit status is 0 if all limits were found. Run it as root:
//   timeout 60 build/bin/minimal_file_system
#define FUSE_USE_VERSION 314
#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <sys/file.h>
#include <sys/fsuid.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <thread>
#include <vector>

namespace {

// The root has "first", "second" and "file". "moved" is in one of the two directories, and "source" in the
// first.
enum Node : fuse_ino_t { kRoot = 1, kFirst, kSecond, kMoved, kSource, kFile };
constexpr uid_t kUserId = 1000;

std::atomic<fuse_ino_t> moved_parent = kFirst;
std::atomic<uid_t> file_owner = 0;
std::atomic<int> request_count = 0;
std::atomic<int> lock_count = 0;
std::atomic<int> open_count = 0;
std::atomic<fuse_req_t> held_rename = nullptr;
std::vector<std::string> truncations;  // Read only between calls.
bool are_all_found = true;

struct stat BuildAttributes(fuse_ino_t node) {
  struct stat attributes {};
  attributes.st_ino = node;
  attributes.st_mode = node == kFile ? S_IFREG | 0666 : S_IFDIR | 0777;
  attributes.st_nlink = 1;
  attributes.st_uid = node == kFile ? file_owner.load() : 0;
  return attributes;
}

void ReplyAttributes(fuse_req_t request, fuse_ino_t node) {
  ++request_count;
  const struct stat attributes = BuildAttributes(node);
  fuse_reply_attr(request, &attributes, /*attr_timeout=*/0);
}

void LookUp(fuse_req_t request, fuse_ino_t parent, const char* raw_name) {
  ++request_count;
  const std::string name = raw_name;
  fuse_ino_t node = 0;
  if (parent == kRoot)
    node = name == "first" ? kFirst : name == "second" ? kSecond : name == "file" ? kFile : Node{};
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
