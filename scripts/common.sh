# shellcheck shell=bash
# Functions shared by the scripts. Sourcing it changes to the repository root.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# Prints the comment block at the top of the calling script.
print_usage() {
  sed -n '2,/^[^#]/s/^# \{0,1\}//p' "scripts/$(basename "$0")"
}

fail_with_usage() {
  echo "$0: unknown argument '$1'" >&2
  print_usage >&2
  exit 2
}

run_as_root() {
  if ((EUID == 0)); then
    "$@"
  else
    sudo "$@"
  fi
}

run_apt() {
  run_as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get -qq -o DPkg::Lock::Timeout=600 -o Acquire::Retries=3 "$@"
}

# Installs the missing packages of scripts/packages.txt that have no group, or whose group is one
# of the arguments or this machine's architecture.
install_packages() {
  local package group missing_packages=()
  set -- "$@" "$(dpkg --print-architecture)"
  while read -r package group; do
    if [[ -z $package || $package == \#* || (-n $group && " $* " != *" $group "*) ]]; then
      continue
    fi
    if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
      missing_packages+=("$package")
    fi
  done <scripts/packages.txt
  if ((${#missing_packages[@]} == 0)); then
    return
  fi
  echo "Installing Debian packages: ${missing_packages[*]}"
  run_apt update
  run_apt install -y --no-install-recommends "${missing_packages[@]}" >/dev/null
  # Debian starts these services on installation, but only their executables are needed.
  for package in etcd-server prometheus; do
    if [[ " ${missing_packages[*]} " == *" $package "* ]]; then
      run_as_root invoke-rc.d --quiet "${package%-server}" stop
      run_as_root update-rc.d "${package%-server}" disable
    fi
  done
}

# Prints how many jobs fit when each uses $1 cores and $2 MiB of memory.
get_job_count() {
  local memory_mib limit_bytes job_count
  memory_mib=$(awk '/^MemAvailable:/ { print int($2 / 1024) }' /proc/meminfo)
  limit_bytes=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || true)
  if [[ $limit_bytes =~ ^[0-9]+$ ]] && ((limit_bytes / 1048576 < memory_mib)); then
    memory_mib=$((limit_bytes / 1048576))
  fi
  job_count=$(($(nproc) / $1))
  if ((memory_mib / $2 < job_count)); then
    job_count=$((memory_mib / $2))
  fi
  echo $((job_count > 0 ? job_count : 1))
}

# Builds the targets $2... of CMake preset $1.
build_targets() {
  local preset=$1
  shift
  cmake --preset "$preset" --log-level=WARNING >/dev/null &&
    ninja -C "build/$preset" -j "$(get_job_count 1 1200)" "$@"
}
