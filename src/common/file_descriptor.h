// Ownership of a file descriptor.
#pragma once

#include <unistd.h>

#include <utility>

namespace fairfs {

class FileDescriptor {
 public:
  FileDescriptor() = default;
  // Takes ownership of `value`, which may be negative (the result of a failed system call).
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(other.Release()) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (value_ >= 0) ::close(value_);
  }

  int get() const { return value_; }
  explicit operator bool() const { return value_ >= 0; }
  int Release() { return std::exchange(value_, -1); }

 private:
  int value_ = -1;
};

}  // namespace fairfs
