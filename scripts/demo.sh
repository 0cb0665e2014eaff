#!/usr/bin/env bash
# Builds fairfs and runs the main job, a checkpoint among 19 other jobs, at a size that fits this machine.
# Arguments are passed on to `fairfs bench run`.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/build.sh

# Each server needs about half a core and 1.5 GiB of memory. The full job has 64; more than 32 would take
# too long to allocate.
memory_gib=$(awk '$1 == "MemAvailable:" { print int($2 / 1048576) }' /proc/meminfo)
servers=$(printf '%s\n' 32 "$(nproc)" $((memory_gib / 2)) | sort -n | head -1)
servers=$((servers < 4 ? 4 : servers))

# Containers often have a tiny /dev/shm.
disk_directory=/dev/shm
(($(df --output=avail -BG /dev/shm | tr -dc 0-9) > servers * 5 / 4)) || disk_directory=$PWD/build

# Prints a figure of workloads/main-job.toml, scaled from 64 servers to $servers.
scale() { echo $((($1 * servers + 63) / 64)); }
settings=(
  name=demo duration_s=15 cluster.servers="$servers"
  job.0.processes="$(scale 2000)" job.0.file_size="$(scale 6000)MiB"
  job.1.rate_per_s="$(scale 30)" job.1.file_size="$(scale 128)MiB"
  job.2.rate_per_s="$(scale 30)" job.2.file_size="$(scale 128)MiB"
  job.3.rate_per_s="$(scale 100)" job.3.file_size="$(scale 128)MiB" 'job.3.servers=[0,1,2]'
  job.4.processes="$(scale 64)" job.4.file_size="$(scale 512)MiB"
  job.5.processes="$(scale 64)" job.5.file_size="$(scale 2048)MiB"
)
echo "Job 'ocean' writes a checkpoint from $(scale 2000) processes to $servers servers with modelled hard disks."
build/bin/fairfs bench run workloads/main-job.toml --output build/demo --disk-dir "$disk_directory" \
  "${settings[@]/#/--set=}" "$@"
echo "The trace and the reports are in build/demo."
