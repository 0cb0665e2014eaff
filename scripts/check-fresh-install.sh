#!/usr/bin/env bash
# Installs and runs fairfs in minimal Debian 12 roots, to find undeclared dependencies. Needs root.
#
#   scripts/check-fresh-install.sh DIRECTORY [STEP...]
#
# package  installs dist/*.deb, from scripts/package.sh, and runs the small main job
# demo     clones HEAD and runs scripts/demo.sh
# python   installs the Python package from the git URL, and uses it with the library of the clone
# tests    runs scripts/test.sh in the clone
#
# The default is all steps. The roots stay in DIRECTORY and are reused. If CCACHE_DIR is set, builds use it.
set -euo pipefail
directory=$(realpath -m "${1:?expected a directory for the roots}")
shift
cd "$(dirname "$0")/.."
scripts/install-packages.sh fresh-install

create_base_root() {
  local mirror
  # shellcheck disable=SC2016
  mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Origin: Debian' 'Codename: bookworm' | sed -n 1p)
  rm -rf "$directory/incomplete"
  debootstrap --variant=minbase bookworm "$directory/incomplete" "${mirror:?apt has no source for bookworm}"
  mv "$directory/incomplete" "$directory/base"
}

# Runs the script on standard input in the root named $1. Its mounts and processes end with it.
run_in_root() {
  local root=$directory/$1
  [[ -d $root ]] || cp -a "$directory/base" "$root"
  cp /etc/hosts /etc/resolv.conf "$root/etc/"
  printf '#!/bin/sh\nexit 101\n' | install /dev/stdin "$root/usr/sbin/policy-rc.d"  # Packages start no services.
  rm -rf "$root/repository.git" "$root/dist"
  git clone --quiet --bare --no-hardlinks . "$root/repository.git"
  [[ ! -d dist ]] || cp -r dist "$root/dist"
  cat > "$root/step.sh"
  mkdir -p "$root/ccache"
  # shellcheck disable=SC2016
  unshare --mount --pid --fork --kill-child bash -ec '
    mount --bind "$0" "$0"
    mount -t proc proc "$0/proc"
    mount --rbind /sys "$0/sys"
    mount --rbind /dev "$0/dev"
    [[ -z ${CCACHE_DIR:-} ]] || mount --bind "$CCACHE_DIR" "$0/ccache"
    env -i HOME=/root PATH=/usr/sbin:/usr/bin DEBIAN_FRONTEND=noninteractive ${CCACHE_DIR:+CCACHE_DIR=/ccache} \
      chroot "$0" bash -euxo pipefail /step.sh' "$root" < /dev/null
}

# Runs the script on standard input in a clone of HEAD. A test searches the packages for the path of the clone,
# so that must not be a part of an installed path such as /etc/fairfs.
run_in_clone() {
  cat - /dev/fd/3 3<&0 <<'END' | run_in_root source
apt-get update -qq
apt-get install -y -qq --no-install-recommends git ${CCACHE_DIR:+ccache}
export CCACHE_BASEDIR=/checkout CCACHE_NOHASHDIR=1 CMAKE_CXX_COMPILER_LAUNCHER=${CCACHE_DIR:+ccache}
[[ -d /checkout ]] || git clone --quiet file:///repository.git /checkout
cd /checkout
git fetch --quiet origin HEAD
git reset --quiet --hard FETCH_HEAD
END
}

check_package() {
  run_in_root package <<'END'
apt-get update -qq
apt-get install -y -qq --reinstall --no-install-recommends /dist/*.deb
fairfs bench run /usr/share/fairfs/workloads/main-job-small.toml --output /tmp/result
END
}

check_demo() { run_in_clone <<<scripts/demo.sh; }

check_python() {
  run_in_clone <<'END'
scripts/install-packages.sh package
scripts/build.sh fairfs fairfs_shared
rm -rf /tmp/site /tmp/cluster
python3 -m pip install --no-build-isolation --no-index --target /tmp/site \
  'git+file:///repository.git#subdirectory=python'
build/bin/fairfs cluster up --dir /tmp/cluster
cd /
PYTHONPATH=/tmp/site FAIRFS_LIBRARY=/checkout/build/lib/libfairfs.so FAIRFS_CONFIG=/tmp/cluster/cluster.toml \
  python3 -c 'import fairfs
with fairfs.Client() as client, client.open("/greeting", "w+") as file:
    file.write_at(0, b"hello")
    assert file.read_at(0, 5) == b"hello"'
END
}

check_tests() { run_in_clone <<<scripts/test.sh; }

mkdir -p "$directory"
[[ -d $directory/base ]] || create_base_root
(($#)) || set -- package demo python tests
for step in "$@"; do
  "check_$step"
  echo "== $step passed"
done
