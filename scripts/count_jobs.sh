#!/usr/bin/env bash
# Prints how many compilers can run at once: one per core and per 1.5 GiB of available memory.
set -euo pipefail

memory_kib=$(awk '$1 == "MemAvailable:" { print $2 }' /proc/meminfo)
cgroup_limit_bytes=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || true)
if [[ $cgroup_limit_bytes =~ ^[0-9]+$ ]] && ((cgroup_limit_bytes / 1024 < memory_kib)); then
  memory_kib=$((cgroup_limit_bytes / 1024))
fi
job_count=$((memory_kib / (1536 * 1024)))
core_count=$(nproc)
echo $((job_count < 1 ? 1 : job_count < core_count ? job_count : core_count))
