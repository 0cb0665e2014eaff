#include "client/job_identity.h"

#include "common/batch_jobs.h"
#include "common/file_io.h"
#include "common/units.h"

namespace fairfs {
namespace {

constexpr int kMaxAncestorCount = 64;
constexpr int kMaxComponentCount = 128;  // Slurm's limit for a heterogeneous job.
constexpr std::string_view kJobIdVariable = "SLURM_JOB_ID";
constexpr std::string_view kClusterVariable = "SLURM_CLUSTER_NAME";

std::string_view GetLeadingDigits(std::string_view text) {
  return text.substr(0, text.find_first_not_of("0123456789"));
}

// Returns the id of the first component if job `id` is a component of a heterogeneous job, and otherwise
// `id`. A job can inherit these variables from the job that has submitted it.
std::string_view FindFirstComponent(std::string_view id, std::string_view environment) {
  for (const std::string_view prefix : {"SLURM_JOB_ID_HET_GROUP_", "SLURM_JOB_ID_PACK_GROUP_"}) {
    const auto find_id = [&](int index) {
      return GetLeadingDigits(FindEnvironmentValue(environment, fmt::format("{}{}", prefix, index)));
    };
    for (int index = 0; index < kMaxComponentCount && !find_id(index).empty(); ++index) {
      if (find_id(index) == id) return find_id(0);
    }
  }
  return id;
}

// Returns the number of a PBS job, without its server and its array index, or "".
std::string_view FindPbsJobId(std::string_view cgroups, std::string_view environment) {
  // Version 1 has /pbs_jobs.service/jobid/ID.SERVER, and version 2 /pbs_jobs.service/jobs/ID.
  for (const std::string_view directory : {"/pbs_jobs.service/jobid/", "/pbs_jobs.service/jobs/"}) {
    if (const size_t position = cgroups.find(directory); position != std::string_view::npos)
      return GetLeadingDigits(cgroups.substr(position + directory.size()));
  }
  return GetLeadingDigits(FindEnvironmentValue(environment, "PBS_JOBID"));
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
  if (id.empty()) id = GetLeadingDigits(FindEnvironmentValue(environment, kJobIdVariable));
  if (id.empty()) {
    const std::string_view pbs_id = FindPbsJobId(cgroups, environment);
    return pbs_id.empty() ? std::string(FindEnvironmentValue(environment, "FAIRFS_JOB"))
                          : fmt::format("{}{}", kPbsJobPrefix, pbs_id);
  }
  const std::string_view cluster = FindEnvironmentValue(environment, kClusterVariable);
  return fmt::format("{}{}{}{}", kSlurmJobPrefix, FindFirstComponent(id, environment),
                     cluster.empty() ? "" : ".", cluster);
}

std::string ReadJobEnvironment(std::string_view process) {
  std::string environment = ReadProcessFile(process, "environ");
  if (!FindEnvironmentValue(environment, kJobIdVariable).empty()) return environment;
  const std::string cgroups = ReadProcessFile(process, "cgroup");
  if (cgroups.find("slurm") == std::string::npos) return environment;
  std::string ancestor(process);
  for (int count = 0; count < kMaxAncestorCount; ++count) {
    constexpr std::string_view kParentLabel = "\nPPid:\t";
    const std::string status = ReadProcessFile(ancestor, "status");
    const size_t label = status.find(kParentLabel);
    if (label == std::string::npos) break;
    ancestor = GetLeadingDigits(std::string_view(status).substr(label + kParentLabel.size()));
    if (ReadProcessFile(ancestor, "cgroup") != cgroups) break;
    const std::string inherited = ReadProcessFile(ancestor, "environ");
    if (FindEnvironmentValue(inherited, kJobIdVariable).empty()) continue;
    for (const std::string_view name : {kJobIdVariable, kClusterVariable}) {
      environment += fmt::format("{}{}={}", '\0', name, FindEnvironmentValue(inherited, name));
    }
    break;
  }
  return environment;
}

std::string ReadProcessFile(std::string_view process, std::string_view name) {
  return ReadSmallFile(fmt::format("/proc/{}/{}", process, name), 4 * kMiB).value_or("");
}

}  // namespace fairfs
