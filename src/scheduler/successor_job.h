// The job that is charged for the migration of the files of an account's removed jobs.
#pragma once

#include <string>

namespace fairfs {

// It is a member of `account` without being registered.
inline std::string MakeSuccessorName(std::string_view account) {
  return std::string("system.migrate.").append(account);
}

}  // namespace fairfs
