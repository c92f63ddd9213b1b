#!/usr/bin/env bash
# Usage: install_packages.sh GROUP...
# Installs the missing packages of the given groups in packages.txt.
set -euo pipefail

release=$(cut --delimiter=. --fields=1 /etc/debian_version)
missing_packages=()
while read -r group package program; do
  if [[ -n $group && " $* " == *" ${group%"@$release"} "* &&
    (-z $program || -z $(command -v "$program")) &&
    $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
    missing_packages+=("$package")
  fi
done <"$(dirname "$0")/packages.txt"
if ((${#missing_packages[@]} == 0)); then
  exit 0
fi

echo "Installing ${missing_packages[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --option DPkg::Lock::Timeout=300)
if ((EUID != 0)); then
  apt_get=(sudo "${apt_get[@]}")
fi
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
