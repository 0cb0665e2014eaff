#include "client/shared_lock_table.h"
#include "client/test_fixture.h"

namespace fairfs {
namespace {

constexpr FileLock kExclusiveLock{.mode = LockMode::kExclusive};
constexpr FileLock kSharedLock{.mode = LockMode::kShared};
constexpr Duration kExpiryTime = 2 * kSessionTimeout;

// The first client holds a lock on "lock", which guards "data".
class UserLocksTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    lock_file = Open(first, "lock");
    data_file = Open(first, "data");
    other_lock_file = Open(second, "lock");
    other_data_file = Open(second, "data");
    ASSERT_OK(Write(*data_file, 0, "old"));
    ASSERT_OK(SetLock(*lock_file, kExclusiveLock));
  }

  Result<void> SetLock(FileHandle& file, const FileLock& lock) {
    return Wait<void>([&](auto done) { file.SetLock(lock, /*wait=*/false, {}, std::move(done)); });
  }

  void ExpireFirstSession() {
    isolated_hosts = {"first"};
    executor.RunFor(kExpiryTime);
  }

  void UpdateAsNextHolder() {
    ASSERT_OK(SetLock(*other_lock_file, kExclusiveLock));
    ASSERT_OK(Write(*other_data_file, 0, "new"));
    ASSERT_OK(SetLock(*other_lock_file, {}));
  }

  // Holds back the first client's next request of `type`, as a socket could, and drops its repetitions.
  void DelayRequest(MessageType type) {
    first.transport.interceptor = [this, type](const Address& address, const Message& message,
                                               Callback<Message>& done) {
      if (message.type != type) return false;
      if (!delayed_request) delayed_request.emplace(address, message);
      executor.ScheduleAfter(1s, [done = std::move(done)]() mutable {
        done(MakeError(ErrorCode::kOutcomeUnknown, "no reply"));
      });
      return true;
    };
  }

  void DeliverDelayedRequest() {
    isolated_hosts = {};
    first.transport.interceptor = nullptr;
    ASSERT_TRUE(delayed_request);
    first.transport.Call(delayed_request->first, Lane::kData, delayed_request->second, 10s,
                         [](const Result<Message>&) {});
  }

  Result<void> WaitForChange() {
    FAIRFS_CHECK(executor.RunUntil([&] { return change_result.has_value(); }));
    return *change_result;
  }

  std::shared_ptr<FileHandle> lock_file, data_file, other_lock_file, other_data_file;
  std::optional<std::pair<Address, Message>> delayed_request;
  std::optional<Result<void>> change_result;
};

TEST_F(UserLocksTest, LostLockFailsEachChangeOfItsUserUntilTheUnlock) {
  ExpireFirstSession();
  UpdateAsNextHolder();
  isolated_hosts = {};
  EXPECT_ERROR(Call(first, RenameRequest{.source = {.path = "lock"}, .destination = {.path = "data"}}),
               ErrorCode::kIoError);
  EXPECT_ERROR(Call(first, RemoveRequest{.path = {.path = "data"}}), ErrorCode::kIoError);
  EXPECT_ERROR(Call(first, MakeNodeRequest{.path = {.path = "directory"}, .type = FileType::kDirectory}),
               ErrorCode::kIoError);
  EXPECT_ERROR(Call(first, OpenRequest{.path = {.path = "data"}, .is_writable = true, .truncate = true}),
               ErrorCode::kIoError);
  EXPECT_ERROR(Call(first, TruncateRequest{.path = {.path = "data"}}), ErrorCode::kIoError);
  EXPECT_ERROR(Truncate(*data_file, 0), ErrorCode::kIoError);
  EXPECT_ERROR(Write(*data_file, 0, "bad"), ErrorCode::kIoError);
  EXPECT_ERROR(
      Wait<uint64_t>([&](auto done) { data_file->Append(std::string_view("bad"), {}, std::move(done)); }),
      ErrorCode::kIoError);
  EXPECT_EQ(Read(*data_file, 0, 9), "new");
  ASSERT_OK(SetLock(*lock_file, {}));
  EXPECT_OK(Write(*data_file, 0, "N"));
  EXPECT_EQ(Read(*other_data_file, 0, 9), "New");
}

TEST_F(UserLocksTest, LostLockLeavesOtherUsersAlone) {
  ASSERT_OK(Call(first, SetAttributesRequest{.path = {.path = "/"}, .mode = 0777}));
  ExpireFirstSession();
  UpdateAsNextHolder();
  isolated_hosts = {};
  EXPECT_ERROR(Write(*data_file, 0, "bad"), ErrorCode::kIoError);
  EXPECT_OK(Call(
      first,
      MakeNodeRequest{.context = {{.uid = 1000}}, .path = {.path = "own"}, .type = FileType::kDirectory}));
}

TEST_F(UserLocksTest, DelayedWriteOfAnotherFileDoesNotReplaceTheNextHoldersData) {
  DelayRequest(WriteRequest::kType);
  data_file->Write(0, std::string_view("bad"), {},
                   [&](Result<void> result) { change_result = std::move(result); });
  executor.RunFor(500ms);
  ExpireFirstSession();
  UpdateAsNextHolder();
  DeliverDelayedRequest();
  EXPECT_FALSE(WaitForChange());
  EXPECT_EQ(Read(*other_data_file, 0, 9), "new");
}

TEST_F(UserLocksTest, DelayedWriteOfNewDataDoesNotReplaceTheNextHoldersData) {
  DelayRequest(WriteRequest::kType);
  data_file->Write(3, std::string_view("bad"), {},
                   [&](Result<void> result) { change_result = std::move(result); });
  executor.RunFor(500ms);
  ExpireFirstSession();
  ASSERT_OK(SetLock(*other_lock_file, kExclusiveLock));
  ASSERT_OK(Write(*other_data_file, 4, "N"));
  DeliverDelayedRequest();
  EXPECT_FALSE(WaitForChange());
  EXPECT_EQ(Read(*other_data_file, 0, 9), std::string("old\0N", 5));
}

TEST_F(UserLocksTest, NewDataTakesOneRequestAndOnlyTheFirstOverwriteIsSentTwice) {
  std::map<MessageType, int> counts;
  first.transport.interceptor = [&](const Address&, const Message& message, Callback<Message>&) {
    ++counts[message.type];
    return false;
  };
  for (const uint64_t offset : {5, 3, 4}) ASSERT_OK(Write(*data_file, offset, "a"));
  EXPECT_EQ(counts[DataEndRequest::kType], 0);
  EXPECT_EQ(std::exchange(counts[WriteRequest::kType], 0), 3);
  for (const uint64_t offset : {3, 4, 5}) ASSERT_OK(Write(*data_file, offset, "b"));
  EXPECT_EQ(counts[WriteRequest::kType], 4);
  first.transport.interceptor = nullptr;
  EXPECT_EQ(Read(*other_data_file, 0, 9), "oldbbb");
}

TEST_F(UserLocksTest, WriteThatTheNextHolderMayHaveMissedIsNotAcknowledged) {
  std::optional<Task> deliver_reply;
  first.transport.interceptor = [&](const Address&, const Message& message, Callback<Message>& done) {
    if (message.type != WriteRequest::kType) return false;
    done = [&, done = std::move(done)](Result<Message> reply) mutable {
      deliver_reply = [reply = std::move(reply), done = std::move(done)]() mutable {
        done(std::move(reply));
      };
    };
    return false;
  };
  data_file->Write(0, std::string_view("bad"), {},
                   [&](Result<void> result) { change_result = std::move(result); });
  ASSERT_TRUE(executor.RunUntil([&] { return deliver_reply.has_value(); }));
  drop_message = [](const Envelope& envelope) {
    return envelope.source == "first" && envelope.destination == "metadata";
  };
  executor.RunFor(kExpiryTime);
  ASSERT_OK(SetLock(*other_lock_file, kExclusiveLock));
  drop_message = nullptr;
  (*deliver_reply)();
  EXPECT_ERROR(WaitForChange(), ErrorCode::kIoError);
}

TEST_F(UserLocksTest, DelayedRemovalIsRefusedEvenAfterTheUnlock) {
  DelayRequest(RemoveRequest::kType);
  first.core.CallMetadata(RemoveRequest{.path = {.path = "data"}}, {}, [&](const Result<RemoveReply>& reply) {
    change_result = reply ? Result<void>() : ForwardError(reply);
  });
  executor.RunFor(500ms);
  ExpireFirstSession();
  UpdateAsNextHolder();
  DeliverDelayedRequest();
  EXPECT_ERROR(Write(*lock_file, 0, "bad"), ErrorCode::kIoError);
  ASSERT_OK(SetLock(*lock_file, {}));
  EXPECT_ERROR(WaitForChange(), ErrorCode::kIoError);
  EXPECT_OK(Call(second, StatRequest{.path = {.path = "data"}}));
}

TEST_F(UserLocksTest, LockThatNobodyHasTakenIsRestored) {
  const auto second_handle = Open(first, "lock");
  constexpr FileLock kFlock{.kind = LockKind::kFlock, .mode = LockMode::kShared};
  ASSERT_OK(SetLock(*second_handle, kFlock));
  for (int expiry_count = 0; expiry_count < 2; ++expiry_count) {
    ExpireFirstSession();
    ASSERT_OK(SetLock(*other_lock_file, kFlock));  // It does not conflict.
    isolated_hosts = {};
    EXPECT_OK(Write(*data_file, 0, "own"));
    EXPECT_OK(Write(*second_handle, 0, "own"));
    EXPECT_ERROR(SetLock(*other_lock_file, kSharedLock), ErrorCode::kWouldBlock);
  }
}

TEST_F(UserLocksTest, RangeThatWasUnlockedDuringTheExpiryIsNotRestored) {
  ExpireFirstSession();
  isolated_hosts = {};
  ASSERT_OK(
      Call(first, SetLockRequest{.file = FileId{lock_file->GetAttributes().inode}, .lock = {.end = 10}}));
  EXPECT_OK(Write(*data_file, 0, "own"));
  EXPECT_OK(SetLock(*other_lock_file, {.mode = LockMode::kExclusive, .end = 10}));
  EXPECT_ERROR(SetLock(*other_lock_file, {.mode = LockMode::kExclusive, .end = 11}), ErrorCode::kWouldBlock);
}

TEST_F(UserLocksTest, LaterExpiryDoesNotRestoreALockThatWasTakenAfterAnEarlierOne) {
  const auto old_handle = lock_file->Save().id;
  const FileId file{lock_file->GetAttributes().inode};
  ExpireFirstSession();
  UpdateAsNextHolder();
  isolated_hosts = {};
  const auto reopened = Call(first, OpenRequest{.path = {file}});
  ASSERT_OK(reopened);
  ASSERT_OK(Call(
      first, SetLockRequest{
                 .file = file, .handle = reopened->handle, .lock = {.mode = LockMode::kShared, .owner = 2}}));
  ExpireFirstSession();
  isolated_hosts = {};
  for (const HandleId handle : {old_handle, reopened->handle}) {
    const auto reply = Call(first, OpenRequest{.path = {file}, .expired_lock_handle = handle});
    ASSERT_OK(reply);
    EXPECT_EQ(reply->has_restored_locks, handle != old_handle);
  }
}

// Two cores stand for the threads of one client. The first has the lock, and the second makes the changes.
class SharedLocksTest : public UserLocksTest {
 protected:
  void SetUp() override {
    UserLocksTest::SetUp();
    ASSERT_OK(SetLock(*lock_file, {}));
    thread_lock_file = Open(lock_thread, "lock");
    thread_data_file = Open(data_thread, "data");
    ASSERT_OK(SetLock(*thread_lock_file, kExclusiveLock));
  }

  void LoseLock() {
    isolated_hosts = {"lock_thread"};
    executor.RunFor(kExpiryTime);
    UpdateAsNextHolder();
  }

  // Holds back the second core's next request of `type` until the next holder has written.
  void DelayRequestUntilLockIsLost(MessageType type, const std::function<void()>& start_change) {
    Task deliver;
    data_thread.transport.interceptor = [&, type](const Address& address, const Message& message,
                                                  Callback<Message>& done) {
      if (message.type != type) return false;
      deliver = [this, address, message, done = std::move(done)]() mutable {
        data_thread.transport.Call(address, Lane::kData, message, 10s, std::move(done));
      };
      return true;
    };
    start_change();
    LoseLock();
    data_thread.transport.interceptor = nullptr;
    ASSERT_TRUE(deliver);
    deliver();
    executor.RunFor(1s);
    isolated_hosts = {};
  }

  const std::shared_ptr<SharedLockTable> table = std::make_shared<SharedLockTable>();
  TestClient lock_thread{*this, "lock_thread", {.is_server = true}, table};
  TestClient data_thread{*this, "data_thread", {.is_server = true}, table};
  std::shared_ptr<FileHandle> thread_lock_file, thread_data_file;
};

TEST_F(SharedLocksTest, LostLockFailsTheChangesOfAnotherThreadUntilTheUnlock) {
  executor.RunFor(kExpiryTime);
  EXPECT_OK(Write(*thread_data_file, 0, "own"));
  EXPECT_OK(Call(data_thread, MakeNodeRequest{.path = {.path = "directory"}, .type = FileType::kDirectory}));
  LoseLock();
  EXPECT_ERROR(Write(*thread_data_file, 0, "bad", {.timeout = 1s}), ErrorCode::kDeadlineExceeded);
  isolated_hosts = {};
  EXPECT_ERROR(Write(*thread_data_file, 0, "bad"), ErrorCode::kIoError);
  EXPECT_ERROR(Call(data_thread, RemoveRequest{.path = {.path = "data"}}), ErrorCode::kIoError);
  EXPECT_EQ(Read(*other_data_file, 0, 3), "new");
  ASSERT_OK(SetLock(*thread_lock_file, {}));
  EXPECT_OK(Write(*thread_data_file, 0, "own"));
}

TEST_F(SharedLocksTest, DelayedWriteOfAnotherThreadDoesNotReplaceTheNextHoldersData) {
  DelayRequestUntilLockIsLost(WriteRequest::kType, [&] {
    thread_data_file->Write(0, std::string_view("bad"), {},
                            [&](Result<void> result) { change_result = result; });
  });
  EXPECT_ERROR(WaitForChange(), ErrorCode::kIoError);
  EXPECT_EQ(Read(*other_data_file, 0, 3), "new");
}

TEST_F(SharedLocksTest, DelayedRemovalOfAnotherThreadIsRefused) {
  DelayRequestUntilLockIsLost(RemoveRequest::kType, [&] {
    data_thread.core.CallMetadata(RemoveRequest{.path = {.path = "data"}}, {}, [&](const auto& reply) {
      change_result = reply ? Result<void>() : ForwardError(reply);
    });
  });
  EXPECT_ERROR(WaitForChange(), ErrorCode::kIoError);
  EXPECT_OK(Call(second, StatRequest{.path = {.path = "data"}}));
}

}  // namespace
}  // namespace fairfs
