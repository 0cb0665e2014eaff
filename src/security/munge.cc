#include "security/munge.h"

#include <grp.h>
#include <munge.h>
#include <pwd.h>

#include <algorithm>
#include <csignal>
#include <memory>

#include "common/units.h"

namespace fairfs {
namespace {

using MungeContext = std::unique_ptr<munge_ctx, decltype(&munge_ctx_destroy)>;
using MallocPointer = std::unique_ptr<void, decltype(&std::free)>;

MungeContext CreateContext(const std::string& socket_path) {
  MungeContext context(munge_ctx_create(), munge_ctx_destroy);
  FAIRFS_CHECK(context != nullptr);
  if (!socket_path.empty()) munge_ctx_set(context.get(), MUNGE_OPT_SOCKET, socket_path.c_str());
  return context;
}

// libmunge writes to its socket without MSG_NOSIGNAL, and munged may have just exited.
template <typename Function>
munge_err_t CallWithoutSigpipe(Function function) {
  sigset_t blocked;
  sigset_t previous;
  sigemptyset(&blocked);
  sigaddset(&blocked, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &blocked, &previous);
  const munge_err_t error = function();
  const timespec no_wait{};
  if (sigismember(&previous, SIGPIPE) == 0) sigtimedwait(&blocked, nullptr, &no_wait);
  pthread_sigmask(SIG_SETMASK, &previous, nullptr);
  return error;
}

tl::unexpected<Error> MakeMungeError(const MungeContext& context, munge_err_t error) {
  // A credential is invalid on a server that has the wrong MUNGE key, and another server may accept it.
  const bool is_transient = error == EMUNGE_CRED_INVALID || error == EMUNGE_SOCKET ||
                            error == EMUNGE_TIMEOUT || error == EMUNGE_NO_MEMORY || error == EMUNGE_SNAFU;
  const char* detail = munge_ctx_strerror(context.get());
  return MakeError(is_transient ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied, "MUNGE: {}",
                   detail != nullptr ? detail : munge_strerror(error));
}

}  // namespace

Result<std::string> EncodeMungeCredential(const std::string& socket_path, std::string_view payload) {
  const MungeContext context = CreateContext(socket_path);
  char* encoded = nullptr;
  const munge_err_t error = CallWithoutSigpipe([&] {
    return munge_encode(&encoded, context.get(), payload.data(), static_cast<int>(payload.size()));
  });
  const MallocPointer owner(encoded, std::free);
  if (error != EMUNGE_SUCCESS) return MakeMungeError(context, error);
  return std::string(encoded);
}

Result<MungeCredential> DecodeMungeCredential(const std::string& socket_path, const std::string& encoded) {
  const MungeContext context = CreateContext(socket_path);
  MungeCredential credential;
  void* payload = nullptr;
  int size = 0;
  const munge_err_t error = CallWithoutSigpipe([&] {
    return munge_decode(encoded.c_str(), context.get(), &payload, &size, &credential.uid, &credential.gid);
  });
  const MallocPointer owner(payload, std::free);
  // These two are reported only for an authentic credential, whose fields are then valid.
  const bool has_clock_skew = error == EMUNGE_CRED_EXPIRED || error == EMUNGE_CRED_REWOUND;
  if (error != EMUNGE_SUCCESS && !has_clock_skew) return MakeMungeError(context, error);
  if (size > 0) credential.payload.assign(static_cast<const char*>(payload), size);
  return credential;
}

Result<std::vector<uint32_t>> LookUpGroups(uint32_t uid) {
  std::vector<char> storage(64 * kKiB);
  passwd entry{};
  passwd* found = nullptr;
  // A user who does not exist is no error. ENOENT means that a service such as LDAP is unavailable.
  const auto look_up_user = [&]() -> Result<void> {
    const int error = getpwuid_r(uid, &entry, storage.data(), storage.size(), &found);
    if (error == 0) return {};
    return MakeError(ErrorCode::kUnavailable, "{}",
                     MakeSystemError(error, fmt::format("cannot look up uid {} in the user database", uid))
                         .value()
                         .message);
  };
  FAIRFS_RETURN_IF_ERROR(look_up_user());
  if (found == nullptr) return std::vector<uint32_t>();
  std::vector<uint32_t> groups(64);
  int count = static_cast<int>(groups.size());
  // On failure, getgrouplist sets `count` to the size that it needs.
  while (getgrouplist(entry.pw_name, entry.pw_gid, groups.data(), &count) < 0) groups.resize(count);
  FAIRFS_RETURN_IF_ERROR(look_up_user());  // getgrouplist reports no failure of the service.
  groups.resize(count);
  std::ranges::sort(groups);
  return groups;
}

}  // namespace fairfs
