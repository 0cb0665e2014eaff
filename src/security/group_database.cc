#include "security/group_database.h"

#include <dlfcn.h>
#include <grp.h>
#include <nss.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>
#include <sstream>

#include "common/file_io.h"
#include "common/units.h"

namespace fairfs {
namespace {

constexpr const char* kConfigurationPath = "/etc/nsswitch.conf";
constexpr size_t kMaxProbeCount = 16;

// A module that is not installed has no groups. Like glibc, this never unloads one.
bool IsServiceFailing(const std::string& service, uint32_t gid, std::span<char> storage) {
  void* module = dlopen(fmt::format("libnss_{}.so.2", service).c_str(), RTLD_LAZY | RTLD_NODELETE);
  if (module == nullptr) return false;
  auto* look_up =
      reinterpret_cast<nss_getgrgid_r*>(dlsym(module, fmt::format("_nss_{}_getgrgid_r", service).c_str()));
  group entry{};
  int error = 0;
  const nss_status status =
      look_up == nullptr ? NSS_STATUS_NOTFOUND : look_up(gid, &entry, storage.data(), storage.size(), &error);
  dlclose(module);
  return status == NSS_STATUS_UNAVAIL || (status == NSS_STATUS_TRYAGAIN && error != ERANGE);
}

// getgrouplist reports no failure, and getgrgid_r only that of the last service that it has asked. So for a
// group that seems not to exist, each service is asked by itself. A group that exists is not doubted, because
// hosts list services that never run.
Result<void> CheckGroupServices(std::span<const uint32_t> groups) {
  std::vector<char> storage(64 * kKiB);
  const std::vector<std::string> services =
      ParseGroupServices(ReadSmallFile(kConfigurationPath, kMiB).value_or(""));
  for (const uint32_t gid : groups.last(std::min(groups.size(), kMaxProbeCount))) {
    group entry{};
    group* found = nullptr;
    const int error = getgrgid_r(gid, &entry, storage.data(), storage.size(), &found);
    if (found != nullptr || error == ERANGE) continue;
    for (const std::string& service : services) {
      if (IsServiceFailing(service, gid, storage))
        return MakeError(ErrorCode::kUnavailable, "service '{}' of {} cannot look up gid {}", service,
                         kConfigurationPath, gid);
    }
    if (error != 0)
      return MakeError(ErrorCode::kUnavailable, "the group database cannot look up gid {}", gid);
  }
  return {};
}

}  // namespace

std::vector<std::string> ParseGroupServices(std::string_view configuration) {
  std::vector<std::string> services;
  std::istringstream lines{std::string(configuration)};
  for (std::string line; std::getline(lines, line);) {
    line = line.substr(0, line.find('#'));
    for (size_t begin = line.find('['); begin != std::string::npos; begin = line.find('['))
      std::ranges::fill(
          std::span(line).subspan(begin, std::min(line.find(']', begin), line.size() - 1) + 1 - begin), ' ');
    std::ranges::replace(line, ':', ' ');
    std::istringstream words(line);
    std::string word;
    if (!(words >> word) || (word != "group" && word != "initgroups")) continue;
    while (words >> word) services.push_back(word);
  }
  return services;
}

Result<std::vector<uint32_t>> VerifyGroups(uint32_t uid, const std::vector<uint32_t>& claimed_groups) {
  Result<void> available = CheckGroupServices(claimed_groups);
  Result<std::vector<uint32_t>> groups = LookUpGroups(uid);
  const auto is_confirmed = [&](uint32_t gid) { return std::ranges::binary_search(*groups, gid); };
  if (!groups || std::ranges::all_of(claimed_groups, is_confirmed)) return groups;
  if (available) available = CheckGroupServices(claimed_groups);
  if (available) return groups;
  spdlog::warn("cannot verify the groups of uid {}: {}", uid, available.error().message);
  return ForwardError(available);
}

}  // namespace fairfs
