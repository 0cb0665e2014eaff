#include "security/group_database.h"

#include <gmock/gmock.h>

namespace fairfs {
namespace {

TEST(GroupDatabaseTest, ServicesOmitActionsCommentsAndOtherDatabases) {
  EXPECT_THAT(ParseGroupServices("passwd: nis\n#group: db\n group :\tfiles[SUCCESS=merge] sss # ldap\r\n"
                                 "netgroup: nis\ninitgroups: winbind [ NOTFOUND = return ]\r\n"),
              testing::ElementsAre("files", "sss", "winbind"));
}

}  // namespace
}  // namespace fairfs
