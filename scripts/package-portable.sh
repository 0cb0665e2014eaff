#!/usr/bin/env bash
# Builds the client as a relocatable archive and an RPM that need only glibc 2.28, in the given directory or else
# in dist/. The compiler and the libraries come from conda-forge. See journal/portable-client.md.
set -euo pipefail
output_directory=$(realpath -m "${1:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."
command -v micromamba >/dev/null || {
  echo "the portable build needs micromamba in PATH; see https://mamba.readthedocs.io" >&2
  exit 1
}
scripts/install-packages.sh portable
build=$PWD/build-portable
environment=$build/environment
package_list=scripts/packages/portable.conda.txt

if ! cmp -s "$package_list" "$environment/packages.txt"; then
  rm -rf "$build"
  grep -v '^#' "$package_list" |
    xargs micromamba create --yes --quiet --prefix "$environment" --override-channels --channel conda-forge
  # The kernel's headers do not depend on glibc, and the sysroot's lack the present FUSE protocol.
  ln -s /usr/include/{linux,asm-generic,x86_64-linux-gnu/asm} "$environment/include"
  cp "$package_list" "$environment/packages.txt"
fi

tools=$environment/bin/x86_64-conda-linux-gnu
export PKG_CONFIG_LIBDIR=$environment/lib/pkgconfig CC=$tools-gcc CXX=$tools-g++
export CXXFLAGS="${CXXFLAGS:-} -isystem $environment/include -ffile-prefix-map=$PWD=."
# GCC 12 reports false overflows in the header-only fmt.
CXXFLAGS+=" -Wno-array-bounds"
export LDFLAGS="-static-libstdc++ -static-libgcc -Wl,--as-needed -Wl,-rpath,$environment/lib"
cmake -S . -B "$build" -G Ninja -DFAIRFS_PORTABLE=ON -DFAIRFS_BUILD_TESTS=OFF -DCMAKE_PREFIX_PATH="$environment" \
  -DCMAKE_IGNORE_PREFIX_PATH='/usr;/' -DCMAKE_MAKE_PROGRAM="$(command -v ninja)" >/dev/null
cmake --build "$build" --target installed_files

root=$build/root/usr
rm -rf "$build/root"
cmake --install "$build" --prefix "$root" --component client --strip >/dev/null
cp -r "$environment/include/tl" "$root/include/"
mkdir -p "$root/lib/fairfs/python" && cp -r python/fairfs "$root/lib/fairfs/python/"
find "$root" -name __pycache__ -prune -exec rm -r {} +
mv "$root/lib/pkgconfig" "$root/share/" # Searched on every distribution.
python3 packaging/bundle_libraries.py "$environment" "$root"

version=$(sed -n 's/^Version: //p' "$root/share/pkgconfig/fairfs.pc")
mkdir -p "$output_directory"
tar --create --gzip --owner=0 --group=0 --file "$output_directory/fairfs-client-$version-x86_64.tar.gz" \
  --directory "$root" bin include lib sbin share
rpmbuild -bb --quiet --define "_topdir $build/rpm" --define "_rpmdir $output_directory" \
  --define "fairfs_version $version" --define "fairfs_root $root" packaging/fairfs-client.spec
ls "$output_directory"/fairfs-client-"$version"-*
