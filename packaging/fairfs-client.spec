# Packages the files that scripts/package-portable.sh has installed in fairfs_root.
%global __os_install_post %{nil}
%global _binary_payload w9.gzdio
%global _build_id_links none
%global _build_name_fmt %%{NAME}-%%{VERSION}-%%{RELEASE}.%%{ARCH}.rpm

Name: fairfs-client
Version: %{fairfs_version}
Release: 1
Summary: Mount, commands and library of the fairfs parallel file system
License: See /usr/share/doc/fairfs
AutoReqProv: no
Requires: glibc >= 2.28, fuse3
Recommends: munge
Suggests: expected-devel

%description
The client of fairfs, a parallel file system with weighted fair sharing.

%install
cp -a %{fairfs_root} %{buildroot}/usr

%post
getent group fairfs >/dev/null || groupadd --system fairfs
mkdir -p /etc/fairfs
/sbin/ldconfig

%postun -p /sbin/ldconfig

%files
/usr/bin/*
/usr/sbin/*
/usr/include/fairfs
/usr/lib/libfairfs.*
/usr/lib/fairfs
/usr/lib/cmake/fairfs
/usr/share/bash-completion/completions/*
/usr/share/doc/fairfs
/usr/share/fairfs
/usr/share/man/man1/*
/usr/share/pkgconfig/*
# The distribution's expected-devel owns these.
%exclude /usr/include/tl
