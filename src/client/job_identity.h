// The job that a process's requests are charged to, found without the process's cooperation.
#pragma once

#include <string>
#include <string_view>

namespace fairfs {

// Returns the value of `name` in `environment`, which has the format of /proc/PID/environ, or "".
std::string_view FindEnvironmentValue(std::string_view environment, std::string_view name);

// Returns "slurm.<id>" from the Slurm cgroup or SLURM_JOB_ID, else FAIRFS_JOB, else "" for the user's job.
// `cgroups` has the format of /proc/PID/cgroup.
std::string IdentifyJob(std::string_view cgroups, std::string_view environment);

// Returns the contents of /proc/<process>/<name>, or "" if they cannot be read.
std::string ReadProcessFile(std::string_view process, std::string_view name);

}  // namespace fairfs
