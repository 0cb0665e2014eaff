// The job that a process's requests are charged to, found without the process's cooperation.
#pragma once

#include <string>
#include <string_view>

namespace fairfs {

// Returns the value of `name` in `environment`, which has the format of /proc/PID/environ, or "".
std::string_view FindEnvironmentValue(std::string_view environment, std::string_view name);

// Returns "slurm.<id>.<cluster>" from the Slurm cgroup or SLURM_JOB_ID, and SLURM_CLUSTER_NAME if that is
// set; else "pbs.<id>" from the PBS cgroup or PBS_JOBID; else FAIRFS_JOB, else "" for the user's job.
// `cgroups` has the format of /proc/PID/cgroup.
std::string IdentifyJob(std::string_view cgroups, std::string_view environment);

// Returns the environment of `process`. If that is in a Slurm cgroup but has cleared Slurm's variables,
// appends them from its nearest ancestor: since Slurm 26.05 the name of the cgroup no longer has the job id.
std::string ReadJobEnvironment(std::string_view process);

// Returns the contents of /proc/<process>/<name>, or "" if they cannot be read.
std::string ReadProcessFile(std::string_view process, std::string_view name);

}  // namespace fairfs
