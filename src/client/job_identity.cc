#include "client/job_identity.h"

#include "common/file_io.h"
#include "common/units.h"

namespace fairfs {
namespace {

std::string_view GetLeadingDigits(std::string_view text) {
  return text.substr(0, text.find_first_not_of("0123456789"));
}

}  // namespace

std::string_view FindEnvironmentValue(std::string_view environment, std::string_view name) {
  for (size_t begin = 0; begin < environment.size();) {
    const std::string_view entry = environment.substr(begin, environment.find('\0', begin) - begin);
    if (entry.starts_with(name) && entry.substr(name.size()).starts_with('='))
      return entry.substr(name.size() + 1);
    begin += entry.size() + 1;
  }
  return "";
}

std::string IdentifyJob(std::string_view cgroups, std::string_view environment) {
  // Version 1 has /slurm/uid_U/job_J/..., and version 2 /system.slice/slurmstepd.scope/job_J/...
  constexpr std::string_view kJobComponent = "/job_";
  const size_t job = cgroups.find(kJobComponent, cgroups.find("slurm"));
  std::string_view id =
      job == std::string_view::npos ? "" : GetLeadingDigits(cgroups.substr(job + kJobComponent.size()));
  if (id.empty()) id = GetLeadingDigits(FindEnvironmentValue(environment, "SLURM_JOB_ID"));
  return id.empty() ? std::string(FindEnvironmentValue(environment, "FAIRFS_JOB"))
                    : fmt::format("slurm.{}", id);
}

std::string ReadProcessFile(std::string_view process, std::string_view name) {
  return ReadSmallFile(fmt::format("/proc/{}/{}", process, name), 4 * kMiB).value_or("");
}

}  // namespace fairfs
