#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include <filesystem>

#include "common/file_descriptor.h"
#include "metadata/test_cluster.h"

namespace fairfs {
namespace {

class NamespaceTest : public testing::Test {
 protected:
  Result<FileAttributes> MakeSymlink(const std::string& path, const std::string& target) {
    return root.Call(
        MakeNodeRequest{.path = {.path = path}, .type = FileType::kSymlink, .symlink_target = target});
  }

  TestCluster cluster{1};
  TestClient root{cluster};
  TestClient alice{cluster, 1001, /*has_cluster_key=*/false};
  TestClient bob{cluster, 1002, /*has_cluster_key=*/false, /*groups=*/{1001}};
};

template <typename T>
int GetErrno(const Result<T>& result) {
  return result ? 0 : ConvertToErrno(result.error().code);
}

// Applies one random operation to the service and to a local directory, and returns both errno values.
std::pair<int, int> ApplyRandomOperation(std::mt19937& random, TestClient& client, int directory) {
  const auto make_path = [&] {
    std::string path(1, static_cast<char>('a' + random() % 4));
    while (random() % 3 == 0) path += {'/', static_cast<char>('a' + random() % 3)};
    return path;
  };
  const PathReference first{.path = make_path()};
  const PathReference second{.path = make_path()};
  const char* path = first.path.c_str();
  const char* other_path = second.path.c_str();
  const auto pair_with = [](int status, auto call) {
    const int expected = status < 0 ? errno : 0;
    return std::pair(GetErrno(call()), expected);
  };
  const auto compare = [&](int status, auto request) {
    return pair_with(status, [&] { return client.Call(request); });
  };
  switch (random() % 9) {
    case 0:
      return compare(mkdirat(directory, path, 0755), MakeNodeRequest{.path = first, .mode = 0755});
    case 1:
      return compare(FileDescriptor(openat(directory, path, O_RDWR | O_CREAT, 0644)).get(),
                     OpenRequest{.path = first, .is_writable = true, .create = true});
    case 2:
      return compare(
          symlinkat(other_path, directory, path),
          MakeNodeRequest{.path = first, .type = FileType::kSymlink, .symlink_target = second.path});
    case 3:
    case 4:
      return compare(unlinkat(directory, path, 0), RemoveRequest{.path = first});
    case 5:
      return compare(unlinkat(directory, path, AT_REMOVEDIR),
                     RemoveRequest{.path = first, .is_directory = true});
    case 6:
      return compare(linkat(directory, path, directory, other_path, 0),
                     LinkRequest{.source = first, .destination = second});
    default:
      static_assert(RENAME_NOREPLACE == static_cast<int>(RenameMode::kNoReplace) &&
                    RENAME_EXCHANGE == static_cast<int>(RenameMode::kExchange));
      const unsigned flags = random() % 3;
      return compare(
          renameat2(directory, path, directory, other_path, flags),
          RenameRequest{.source = first, .destination = second, .mode = static_cast<RenameMode>(flags)});
  }
}

void ExpectEqualTrees(TestClient& client, const std::string& path, const std::filesystem::path& local_path) {
  const ListReply listing = client.Call(ListRequest{.path = {.path = path}}).value();
  ASSERT_EQ(listing.entries.size(), std::distance(std::filesystem::directory_iterator(local_path), {}))
      << path;
  uint32_t link_count = 2;
  for (const DirectoryEntry& entry : listing.entries) {
    struct stat expected {};
    ASSERT_EQ(lstat((local_path / entry.name).c_str(), &expected), 0) << path << entry.name;
    ASSERT_EQ(entry.attributes.type == FileType::kDirectory, S_ISDIR(expected.st_mode));
    if (S_ISDIR(expected.st_mode)) {
      ++link_count;
      EXPECT_EQ(client.Stat(path + entry.name + "/..")->inode, listing.directory.value);
      ExpectEqualTrees(client, path + entry.name + "/", local_path / entry.name);
    } else {
      EXPECT_EQ(entry.attributes.link_count, expected.st_nlink);
      EXPECT_EQ(entry.attributes.size, expected.st_size);
    }
  }
  EXPECT_EQ(client.Stat(path)->link_count, link_count);
}

TEST_F(NamespaceTest, RandomOperationsMatchTheLocalFileSystem) {
  std::string local_path = testing::TempDir() + "namespace-XXXXXX";
  ASSERT_NE(mkdtemp(local_path.data()), nullptr);
  const FileDescriptor directory(open(local_path.c_str(), O_DIRECTORY));
  std::mt19937 random(7);
  for (int step = 0; step < 10'000 && !HasFailure(); ++step) {
    const auto [actual, expected] = ApplyRandomOperation(random, root, directory.get());
    // POSIX allows either error for the rename of a file onto one of its own ancestors.
    EXPECT_TRUE(actual == expected || (actual == EISDIR && expected == ENOTEMPTY))
        << "step " << step << ": errno " << actual << ", expected " << expected;
    if (step % 100 == 0) ExpectEqualTrees(root, "/", local_path);
  }
  std::filesystem::remove_all(local_path);
}

TEST_F(NamespaceTest, ResolvesSymlinksDotsAndSlashes) {
  ASSERT_OK(root.MakeDirectory("d"));
  const FileId base{root.MakeDirectory("d/e/")->inode};
  const uint64_t file = root.MakeFile("//d/./e//f")->inode;
  ASSERT_OK(MakeSymlink("d/absolute", "/d/e"));
  ASSERT_OK(MakeSymlink("loop", "loop"));
  EXPECT_EQ(root.Stat("/../d/absolute/../e/f")->inode, file);
  EXPECT_EQ(root.Call(StatRequest{.path = {base, "f"}})->inode, file);
  EXPECT_EQ(root.Stat("d/absolute")->type, FileType::kSymlink);
  EXPECT_EQ(root.Stat("d/absolute/")->type, FileType::kDirectory);
  EXPECT_EQ(root.Call(ReadLinkRequest{.path = {.path = "d/absolute"}})->target, "/d/e");
  EXPECT_ERROR(root.Stat("loop/x"), ErrorCode::kSymlinkLoop);
  EXPECT_ERROR(root.Stat("d/e/f/"), ErrorCode::kNotDirectory);
  EXPECT_ERROR(root.Stat(std::string(256, 'n')), ErrorCode::kNameTooLong);
  EXPECT_ERROR(root.Stat(std::string(4096, '/')), ErrorCode::kNameTooLong);
  EXPECT_ERROR(root.MakeFile(std::string("a\0b", 3)), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(root.Call(RemoveRequest{.path = {.path = "/"}, .is_directory = true}),
               ErrorCode::kInvalidArgument);
}

TEST_F(NamespaceTest, ListingReturnsEachStableEntryOnceWhileOthersChange) {
  std::multiset<std::string> expected;
  for (int index = 0; index < 300; ++index)
    ASSERT_OK(root.MakeFile(*expected.insert(fmt::format("s{}", index))));
  std::multiset<std::string> listed;
  ListRequest request{.max_entry_count = 7};
  for (bool is_last_page = false; !is_last_page;) {
    const ListReply page = root.Call(request).value();
    for (const DirectoryEntry& entry : page.entries) {
      if (entry.name.starts_with('s')) listed.insert(entry.name);
      request.cookie = entry.cookie;
    }
    ASSERT_OK(root.Unlink(page.entries.back().name));
    ASSERT_OK(root.MakeFile(fmt::format("new{}", request.cookie)));
    is_last_page = page.is_last_page;
  }
  EXPECT_EQ(listed, expected);
  EXPECT_TRUE(root.Call(ListRequest{.cookie = UINT64_MAX})->entries.empty());
}

TEST_F(NamespaceTest, EnforcesPermissions) {
  ASSERT_OK(alice.MakeDirectory("home", 0750));
  ASSERT_OK(alice.MakeFile("home/f", 0640));
  EXPECT_ERROR(bob.Stat("home/f"), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(bob.Call(ListRequest{.path = {.path = "home"}}), ErrorCode::kPermissionDenied);
  bob.context.credentials.groups = {1001};
  const OpenReply open = bob.Call(OpenRequest{.path = {.path = "home/f"}}).value();
  EXPECT_FALSE(open.file.capability.is_writable);
  EXPECT_ERROR(bob.Allocate(open, 1, 1), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(bob.OpenForWriting("home/f"), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(bob.Call(TruncateRequest{.path = {.path = "home/f"}, .handle = open.handle}),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(bob.Unlink("home/f"), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(bob.Call(SetAttributesRequest{.path = {.path = "home/f"}, .mode = 0666}),
               ErrorCode::kNotPermitted);
  EXPECT_ERROR(alice.Call(SetAttributesRequest{.path = {.path = "home/f"}, .uid = 1002}),
               ErrorCode::kNotPermitted);
  ASSERT_OK(alice.MakeFile("in_sticky_root", 0666));
  EXPECT_ERROR(bob.Unlink("in_sticky_root"), ErrorCode::kNotPermitted);
  bob.context.credentials.uid = 1001;
  EXPECT_ERROR(bob.Stat("home"), ErrorCode::kNotPermitted);
}

TEST_F(NamespaceTest, EntriesInheritGroupAndLayoutPolicy) {
  ASSERT_OK(root.MakeDirectory("d", 0777));
  ASSERT_OK(root.Call(SetAttributesRequest{.path = {.path = "d"}, .mode = 02777, .gid = 50}));
  EXPECT_ERROR(root.Call(SetLayoutPolicyRequest{.path = {.path = "d"}, .policy = {.stripe_unit = 100'000}}),
               ErrorCode::kInvalidArgument);
  ASSERT_OK(root.Call(SetLayoutPolicyRequest{.path = {.path = "d"}, .policy = {256 * kKiB, 1}}));
  EXPECT_EQ(alice.MakeDirectory("d/e")->mode, 02755);
  const OpenReply open = alice.OpenForWriting("d/e/f").value();
  EXPECT_EQ(open.file.attributes.gid, 50);
  const SegmentLayout layout = alice.Allocate(open, 1, 1)->segments.at(0);
  EXPECT_EQ(layout.stripe_unit, 256 * kKiB);
  EXPECT_EQ(layout.targets.size(), 1);
}

TEST(PoolPolicyTest, OnlyAnAdministratorKeepsMigratedDataOnFlashBesideHardDisks) {
  TestCluster cluster(1, /*seed=*/1, {.server_count = 2, .flash_per_server = 1});
  TestClient root(cluster);
  TestClient alice(cluster, 1001, /*has_cluster_key=*/false);
  ASSERT_OK(root.MakeDirectory("d", 0777));
  ASSERT_OK(root.Call(SetAttributesRequest{.path = {.path = "d"}, .uid = 1001}));
  const SetLayoutPolicyRequest request{.path = {.path = "d"}, .capacity_pool = "flash"};
  EXPECT_ERROR(alice.Call(request), ErrorCode::kNotPermitted);
  ASSERT_OK(root.Call(request));
  EXPECT_OK(alice.Call(request));
  EXPECT_OK(alice.Call(SetLayoutPolicyRequest{.path = {.path = "d"}, .capacity_pool = "capacity"}));
}

TEST_F(NamespaceTest, StoresUserAttributes) {
  ASSERT_OK(root.MakeFile("f"));
  const PathReference path{.path = "f"};
  const auto set = [&](const std::string& name, std::optional<std::string> value,
                       ExtendedAttributeMode mode = {}) {
    return root.Call(
        SetExtendedAttributeRequest{.path = path, .name = name, .value = std::move(value), .mode = mode});
  };
  const std::string large(kMaxExtendedAttributeSize, 'v');
  ASSERT_OK(set("user.b", large));
  ASSERT_OK(set("user.a", ""));
  EXPECT_ERROR(set("user.a", "x", ExtendedAttributeMode::kCreate), ErrorCode::kAlreadyExists);
  EXPECT_ERROR(set("user.c", "x", ExtendedAttributeMode::kReplace), ErrorCode::kNoAttribute);
  EXPECT_ERROR(set("user.c", large + "v"), ErrorCode::kLimitExceeded);
  EXPECT_ERROR(set("trusted.a", "x"), ErrorCode::kUnsupported);
  EXPECT_EQ(root.Call(GetExtendedAttributeRequest{.path = path, .name = "user.b"})->value, large);
  ASSERT_OK(set("user.b", std::nullopt));
  EXPECT_EQ(root.Call(ListExtendedAttributesRequest{.path = path})->names,
            std::vector<std::string>{"user.a"});
}

TEST_F(NamespaceTest, JobSettingsAreValidatedPublishedAndOwned) {
  EXPECT_ERROR(alice.Call(SetJobRequest{.name = "ocean", .weight = 8}), ErrorCode::kNotPermitted);
  for (const double weight : {0.0, -1.0, std::nan(""), 1e9}) {
    EXPECT_ERROR(root.Call(SetJobRequest{.name = "ocean", .weight = weight}), ErrorCode::kInvalidArgument);
  }
  EXPECT_ERROR(root.Call(SetJobRequest{.name = "a\nb"}), ErrorCode::kInvalidArgument);
  ASSERT_OK(root.Call(SetJobRequest{.name = "ocean", .weight = 8, .owner_uid = 1001}));
  EXPECT_EQ(root.Call(SetJobRequest{.name = "ocean", .limit_bytes_per_s = kGiB})->weight, 8);
  cluster.executor.RunFor(1s);
  EXPECT_EQ(cluster.storage->job_table.jobs.at(0).limit_bytes_per_s, kGiB);
  alice.context.job = bob.context.job = "ocean";
  EXPECT_OK(alice.Stat("/"));
  EXPECT_ERROR(bob.Stat("/"), ErrorCode::kNotPermitted);
  ASSERT_OK(root.Call(RemoveJobRequest{.name = "ocean"}));
  const JobInfo job = root.Call(ListJobsRequest())->jobs.at(0);
  EXPECT_EQ(job.settings.name, "ocean");
  EXPECT_FALSE(job.is_configured);
}

class IdleJobTest : public testing::Test {
 protected:
  // A leader removes no job in its first hour.
  IdleJobTest() { cluster.executor.RunFor(65min); }

  void SetJob(const std::string& name) { EXPECT_OK(client.Call(SetJobRequest{.name = name, .weight = 8})); }

  void FillHalfOfTable(std::string_view prefix) {
    for (int index = 0; index < 10'000; ++index) {
      client.Send(client.Prepare(SetJobRequest{.name = fmt::format("{}.{}", prefix, index)}),
                  [](const auto& reply) { EXPECT_OK(reply); });
      if (index % 200 == 199) cluster.executor.RunFor(1s);
    }
  }

  // Returns the jobs that keep their settings through eight days without a request.
  std::set<std::string> ListJobsAfterIdleWeek() {
    cluster.executor.StepWallClock(8 * 24h);
    cluster.executor.RunFor(2min);
    const std::vector<JobInfo> jobs = client.Call(ListJobsRequest()).value().jobs;
    std::set<std::string> names;
    for (const JobInfo& job : jobs) {
      if (job.is_configured) names.insert(job.settings.name);
    }
    return names;
  }

  TestCluster cluster{1};
  TestClient client{cluster};
};

TEST_F(IdleJobTest, UserJobAndSlurmJobKeepTheirSettings) {
  SetJob("user.1001");
  SetJob("slurm.1.cluster");
  const std::set<std::string> names = ListJobsAfterIdleWeek();
  EXPECT_TRUE(names.contains("user.1001"));
  EXPECT_TRUE(names.contains("slurm.1.cluster"));
}

TEST_F(IdleJobTest, LongestIdleBatchJobsAreRemovedIfTheTableIsOverHalfFull) {
  SetJob("user.1001");
  FillHalfOfTable("slurm");
  SetJob("slurm.0.suspended");
  const std::set<std::string> names = ListJobsAfterIdleWeek();
  EXPECT_EQ(names.size(), 10'000);
  EXPECT_TRUE(names.contains("user.1001"));
  EXPECT_TRUE(names.contains("slurm.0.suspended"));
}

// OTHER58, expected to fail.
TEST_F(IdleJobTest, KnownIssueJobLosesItsSettingsInALargeTable) {
  SetJob("first");
  FillHalfOfTable("batch");
  const std::set<std::string> names = ListJobsAfterIdleWeek();
  EXPECT_EQ(names.size(), 10'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(names.contains("first")), "first");
}

TEST_F(NamespaceTest, UserCannotClaimGroupsThatItHasNotProved) {
  ASSERT_OK(bob.MakeDirectory("home", 0750));
  alice.context.credentials.groups = {1002};
  EXPECT_ERROR(alice.Call(ListRequest{.path = {.path = "home"}}), ErrorCode::kPermissionDenied);
  alice.context.credentials.gid = 1002;
  EXPECT_ERROR(alice.Stat("/"), ErrorCode::kNotPermitted);
}

TEST_F(NamespaceTest, GuessedIdDoesNotBypassPrivateDirectory) {
  ASSERT_OK(alice.MakeDirectory("home", 0700));
  const FileId directory{alice.MakeDirectory("home/d", 0755)->inode};
  ASSERT_OK(alice.MakeFile("home/d/f", 0644));
  const FileId file{alice.Stat("home/d/f")->inode};
  EXPECT_ERROR(bob.Call(OpenRequest{.path = {file}}), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(bob.Call(OpenRequest{.path = {directory, "f"}}), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(bob.Call(GetLastSegmentsRequest{.file = file}), ErrorCode::kPermissionDenied);

  ASSERT_OK(alice.Call(SetAttributesRequest{.path = {.path = "home"}, .mode = 0711}));
  ASSERT_OK(bob.Call(OpenRequest{.path = {file}}));
  ASSERT_OK(alice.Call(SetAttributesRequest{.path = {.path = "home"}, .mode = 0700}));
  EXPECT_OK(bob.Call(GetLastSegmentsRequest{.file = file}));  // The file is still open.
}

class ManyHandlesTest : public NamespaceTest {
 protected:
  // The counts are of the client's other handles, which it opens before and after the file.
  bool IsOpenFileReachable(int older_count, int newer_count) {
    EXPECT_OK(alice.MakeDirectory("home", 0755));
    EXPECT_OK(alice.MakeFile("other", 0644));
    const FileId file{alice.MakeFile("home/open", 0644)->inode};
    const FileId closed_file{alice.MakeFile("home/closed", 0644)->inode};
    for (int index = -older_count; index <= newer_count; ++index)
      EXPECT_OK(bob.Call(OpenRequest{.path = {.path = index == 0 ? "home/open" : "other"}}));
    EXPECT_OK(alice.Call(SetAttributesRequest{.path = {.path = "home"}, .mode = 0700}));
    EXPECT_ERROR(bob.Call(StatRequest{.path = {closed_file}}), ErrorCode::kPermissionDenied);
    return bob.Call(StatRequest{.path = {file}}).has_value();
  }
};

TEST_F(ManyHandlesTest, OpenFileStaysReachable) { EXPECT_TRUE(IsOpenFileReachable(4100, 4100)); }

TEST_F(ManyHandlesTest, HandleBeyondTheScanLimitIsFound) { EXPECT_TRUE(IsOpenFileReachable(4096, 65536)); }

TEST_F(ManyHandlesTest, ClosedIndexedHandleGivesNoAccess) {
  ASSERT_TRUE(IsOpenFileReachable(4100, 0));
  const FileId file{alice.Stat("home/closed")->inode};
  ASSERT_OK(alice.Call(OpenRequest{.path = {file}}));
  ASSERT_OK(alice.Call(SetAttributesRequest{.path = {.path = "home"}, .mode = 0755}));
  const HandleId handle = bob.Call(OpenRequest{.path = {file}})->handle;
  ASSERT_OK(alice.Call(SetAttributesRequest{.path = {.path = "home"}, .mode = 0700}));
  EXPECT_OK(bob.Call(StatRequest{.path = {file}}));
  ASSERT_OK(bob.Call(CloseRequest{.file = file, .handle = handle}));
  EXPECT_ERROR(bob.Call(StatRequest{.path = {file}}), ErrorCode::kPermissionDenied);
}

TEST_F(NamespaceTest, ExecutePermissionGivesUserNoReadCapability) {
  ASSERT_OK(root.MakeFile("program", 0711));
  const OpenRequest request{.path = {.path = "program"}, .is_for_execution = true};
  EXPECT_ERROR(bob.Call(request), ErrorCode::kPermissionDenied);
  TestClient mount{cluster, 1002};
  EXPECT_OK(mount.Call(request));
}

TEST_F(NamespaceTest, UserChargesOnlyOwnJobsDirectlyAndThroughMount) {
  ASSERT_OK(root.MakeFile("f", 0644));
  ASSERT_OK(root.Call(SetJobRequest{.name = "own", .owner_uid = 1001}));
  ASSERT_OK(root.Call(SetJobRequest{.name = "shared", .owner_uid = kAnyUid}));
  ASSERT_OK(root.Call(SetJobRequest{.name = "foreign", .owner_uid = 1002}));
  for (const char* name : {"unowned", "user.1002", "system.urgent"})
    ASSERT_OK(root.Call(SetJobRequest{.name = name}));
  const auto get_charged_job = [](TestClient& client, const std::string& name) {
    client.context.job = name;
    return client.Call(OpenRequest{.path = {.path = "f"}}).map([](const OpenReply& reply) {
      return reply.file.capability.job;
    });
  };
  TestClient mount{cluster};
  mount.context.credentials = alice.context.credentials;
  for (TestClient* client : {&alice, &mount}) {
    for (const char* name : {"own", "shared", "unowned"})
      EXPECT_EQ(get_charged_job(*client, name).value(), MakeJobId(name));
    for (const char* name : {"", "invented", "user.1001"}) {
      EXPECT_EQ(get_charged_job(*client, name).value(), MakeJobId("user.1001"));
    }
    for (const char* name : {"foreign", "user.1002", "system.urgent"}) {
      EXPECT_EQ(get_charged_job(*client, name).error().code, ErrorCode::kNotPermitted) << name;
    }
  }
  EXPECT_EQ(get_charged_job(root, "invented").value(), MakeJobId("invented"));
}

TEST_F(NamespaceTest, ReportsUsageAndDiskModes) {
  ASSERT_OK(root.OpenForWriting("f"));
  EXPECT_ERROR(root.Call(SetDiskModeRequest{.disk = DiskId{99}}), ErrorCode::kNotFound);
  ASSERT_OK(root.Call(SetDiskModeRequest{.disk = DiskId{1}, .mode = DiskMode::kDraining}));
  const ClusterStatus status = root.Call(GetClusterStatusRequest()).value();
  EXPECT_NE(status.map.disks.at(1).mode, DiskMode::kActive);
  EXPECT_EQ(status.usage.file_count, 2);
  EXPECT_EQ(status.usage.free_bytes, 3 * kTiB / 2);
}

}  // namespace
}  // namespace fairfs
