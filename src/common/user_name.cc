#include "common/user_name.h"

#include <pwd.h>

#include <array>

namespace fairfs {

std::string GetUserName(uint32_t uid) {
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 16384> buffer{};
  getpwuid_r(uid, &entry, buffer.data(), buffer.size(), &found);
  return found != nullptr ? found->pw_name : std::to_string(uid);
}

}  // namespace fairfs
