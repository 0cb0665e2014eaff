#include "simulation/migration_load.h"

#include <spdlog/spdlog.h>

#include "simulation/migration_checks.h"

namespace fairfs {
namespace {

constexpr uint64_t kMaxLogBytes = 256 * kKiB;
// The appends cross from the first segment into the second.
constexpr uint64_t kLogStart = kFirstSegmentSize - 16 * kKiB;

}  // namespace

// No fault ends its process, so the outcome of each append is known.
struct MigrationLoad::Appender {
  std::unique_ptr<Transport> transport;
  std::optional<ClientCore> core;
  std::shared_ptr<FileHandle> handle;
};

void MigrationLoad::DrawOptions(Random& random, ClusterOptions& options) {
  // The faults destroy one copy at a time, but may do so while another host is down.
  constexpr std::array<ErasureCode, 4> kCodes{{{1, 1}, {2, 1}, {1, 2}, {2, 2}}};
  options.erasure_code = kCodes.at(random.DrawBelow(kCodes.size()));
  options.storage_host_count = std::max(options.storage_host_count, options.erasure_code->GetWidth() + 1);
  options.disk.size *= 2;
  options.flash.size = options.disk.size;
  options.flash_per_host = std::max<uint32_t>(options.flash_per_host, random.DrawChance(0.3) ? 1 : 0);
  options.checks_durability = false;  // The appends are not in the history.
  const auto cell_size = static_cast<uint32_t>(kCellAlignment << random.DrawBelow(5));
  options.migration = MigrationOptions{
      .config = {.is_automatic = random.DrawChance(0.5), .cold_age = random.DrawDuration(1ms, 3s)},
      .geometry = {cell_size, kCellAlignment, uint64_t{cell_size} << random.DrawBelow(4)}};
  if (random.DrawChance(0.7)) options.expiry_interval = random.DrawDuration(1s, 5s);
  spdlog::info("code {} on {} storage hosts", FormatErasureCode(*options.erasure_code),
               options.storage_host_count);
}

MigrationLoad::MigrationLoad(SimulatedCluster& cluster, uint32_t file_count)
    : cluster_(cluster),
      random_(cluster.random()),
      log_file_(file_count),
      max_pause_(random_.DrawDuration(100ms, 3s)),
      has_claims_(random_.DrawChance(0.5)),
      executor_(cluster.scheduler(), "migration load") {
  cluster_.network().InterceptOutgoing([this](const InterceptedCall& call) { InterceptCall(call); });
}

MigrationLoad::~MigrationLoad() = default;

void MigrationLoad::InterceptCall(const InterceptedCall& call) {
  // No safety may depend on the claims, so some runs give them all one id, and attempts then overlap.
  if (call.request.type == ClaimSegmentRequest::kType && !has_claims_ && !is_stopped_) {
    ClaimSegmentRequest request = Decode<ClaimSegmentRequest>(call.request.body).value();
    request.claim.id = 1;
    call.request.body = Encode(request);
  }
  if (call.request.type == ChangeGroupRequest::kType) {
    const auto request = Decode<ChangeGroupRequest>(call.request.body).value();
    if (!request.lost_disks.empty()) abandoned_groups_.insert(request.group);
  }
  if (call.request.type != CommitAttemptRequest::kType || !call.done) return;
  call.done = [this, done = std::move(call.done)](Result<Message> reply) mutable {
    commit_count_ += reply ? 1 : 0;
    done(std::move(reply));
  };
}

bool MigrationLoad::IsAcceptedLoss(const Error& error) const {
  return error.code == ErrorCode::kCorrupt && std::ranges::any_of(abandoned_groups_, [&](GroupId group) {
           return error.message.find(fmt::format("group {} may have lost a write", group)) !=
                  std::string::npos;
         });
}

Result<void> MigrationLoad::Start() {
  const OpenRequest request{.path = MakeFilePath(log_file_), .is_writable = true, .create = true};
  for (uint64_t index = random_.DrawBetween(1, 2); index != 0; --index) {
    Appender& appender = *appenders_.emplace_back(std::make_unique<Appender>());
    appender.transport =
        cluster_.network().CreateTransport(executor_, fmt::format("appender{}", index), {.is_server = true});
    appender.core.emplace(executor_, *appender.transport,
                          ClientCoreOptions{cluster_.metadata_addresses(), kLongTimeout});
    auto handle = cluster_.WaitForCallback<std::shared_ptr<FileHandle>>(
        [&](auto done) { appender.core->Open(request, /*write_behind_bytes=*/0, {}, std::move(done)); });
    FAIRFS_RETURN_IF_ERROR(handle);
    appender.handle = std::move(*handle);
  }
  FAIRFS_RETURN_IF_ERROR(cluster_.WaitForCallback<FileAttributes>([&](auto done) {
    appenders_.front()->handle->Truncate(kLogStart, /*grow_only=*/false, {}, std::move(done));
  }));
  for (const std::unique_ptr<Appender>& appender : appenders_) ScheduleAppend(*appender);
  for (uint64_t count = random_.DrawBetween(1, 4); count != 0; --count) ScheduleMigration();
  return {};
}

void MigrationLoad::ScheduleMigration() {
  executor_.ScheduleAfter(random_.DrawDuration(1ms, max_pause_), [this] {
    if (is_stopped_) return;
    ++pending_count_;
    cluster_.StartMigration(random_.DrawBelow(log_file_ + 1), [this](const Result<void>& result) {
      if (!result) spdlog::info("a migration has failed: {}", result.error().message);
      --pending_count_;
      ScheduleMigration();
    });
  });
}

void MigrationLoad::ScheduleAppend(Appender& appender) {
  executor_.ScheduleAfter(random_.DrawDuration(1ms, 2s), [this, &appender] {
    if (is_stopped_ || (!records_.empty() && records_.rbegin()->first > kLogStart + kMaxLogBytes)) return;
    auto record = std::make_shared<std::string>(random_.DrawLogarithmic(1, 4 * kKiB), '\0');
    for (char& byte : *record) byte = static_cast<char>(random_.DrawBetween(1, 255));
    ++pending_count_;
    appender.handle->Append(*record, {}, [this, &appender, record](const Result<uint64_t>& offset) {
      --pending_count_;
      if (!offset) {
        append_error_ = offset.error();
      } else if (!records_.emplace(*offset, *record).second) {
        append_error_ = Error{ErrorCode::kCorrupt, fmt::format("two appends got offset {}", *offset)};
      } else {
        ScheduleAppend(appender);
      }
    });
  });
}

Result<void> MigrationLoad::Finish() {
  is_stopped_ = true;
  if (!cluster_.scheduler().RunUntil([&] { return pending_count_ == 0; }, 120s))
    return MakeError(ErrorCode::kDeadlineExceeded, "{} migrations or appends make no progress",
                     pending_count_);
  for (uint32_t file = 0; file <= log_file_; ++file) FAIRFS_RETURN_IF_ERROR(MigrateIfReadable(file));
  return CheckAppends();
}

Result<std::string> MigrationLoad::ReadUnits(FileHandle& handle, uint64_t begin,
                                             std::vector<ByteRange>& lost_ranges) {
  const auto attributes =
      cluster_.WaitForCallback<FileAttributes>([&](auto done) { handle.Stat({}, std::move(done)); });
  FAIRFS_RETURN_IF_ERROR(attributes);
  std::string contents;
  for (uint64_t offset = begin, end = 0; offset < attributes->size; offset = end) {
    end = std::min(AlignDown(offset, kMinStripeUnit) + kMinStripeUnit, attributes->size);
    std::string unit(end - offset, '\x55');
    const Result<size_t> length =
        cluster_.WaitForCallback<size_t>([&](auto done) { handle.Read(offset, unit, {}, std::move(done)); });
    if (!length && !IsAcceptedLoss(length.error())) return ForwardError(length);
    if (!length) lost_ranges.push_back({offset, end});
    contents += length ? unit.substr(0, *length) : std::string(unit.size(), '\0');
  }
  return contents;
}

Result<void> MigrationLoad::MigrateIfReadable(uint32_t file) {
  const Result<void> migrated = cluster_.MigrateFile(file);
  if (migrated || migrated.error().code == ErrorCode::kNotFound) return {};
  std::vector<ByteRange> lost_ranges;
  if (migrated.error().message.find(" may have lost ") != std::string::npos) {
    const auto handle = cluster_.WaitForCallback<std::shared_ptr<FileHandle>>([&](auto done) {
      appenders_.front()->core->Open({.path = MakeFilePath(file)}, /*write_behind_bytes=*/0, {},
                                     std::move(done));
    });
    FAIRFS_RETURN_IF_ERROR(handle);
    FAIRFS_RETURN_IF_ERROR(ReadUnits(**handle, 0, lost_ranges));
    (*handle)->Close({}, [](const Result<void>&) {});
  }
  if (!lost_ranges.empty()) return {};
  return MakeError(migrated.error().code, "file {} cannot migrate in a healthy cluster: {}", file,
                   migrated.error().message);
}

// An append that has lost its lock may leave a gap of zeros.
Result<void> MigrationLoad::CheckAppends() {
  if (append_error_)
    return MakeError(append_error_->code, "an append has failed: {}", append_error_->message);
  std::string expected;
  for (const auto& [offset, record] : records_) {
    if (offset < kLogStart + expected.size())
      return MakeError(ErrorCode::kCorrupt, "the append at offset {} overlaps an earlier one", offset);
    expected.resize(offset - kLogStart);
    expected += record;
  }
  std::vector<ByteRange> lost_ranges;
  const Result<std::string> contents = ReadUnits(*appenders_.front()->handle, kLogStart, lost_ranges);
  FAIRFS_RETURN_IF_ERROR(contents);
  const std::string& actual = *contents;
  for (const auto [begin, end] : lost_ranges) {
    if (end - kLogStart <= expected.size())
      expected.replace(begin - kLogStart, end - begin, end - begin, '\0');
  }
  if (actual == expected) return {};
  return MakeError(ErrorCode::kCorrupt, "the {} appended bytes read as {}, and differ at offset {}",
                   expected.size(), actual.size(),
                   kLogStart + (std::ranges::mismatch(actual, expected).in1 - actual.begin()));
}

Result<void> MigrationLoad::CheckNothingRemains() {
  FAIRFS_RETURN_IF_ERROR(WaitForWholeBases(cluster_));
  for (uint32_t file = 0; file <= log_file_; ++file) {
    for (ClientHost& client : cluster_.client_hosts()) client.CloseFile(file);
    const RemoveRequest request{.path = MakeFilePath(file)};
    std::ignore = cluster_.WaitForCallback<RemoveReply>(
        [&](auto done) { appenders_.front()->core->CallMetadata(request, {}, std::move(done)); });
  }
  for (const std::unique_ptr<Appender>& appender : appenders_)
    std::exchange(appender->handle, nullptr)->Close({}, [](const Result<void>&) {});
  // The handles of dead clients last until their sessions expire.
  for (const TimePoint deadline = cluster_.scheduler().GetTime() + 3 * kSessionTimeout;;) {
    cluster_.scheduler().RunFor(1s);
    const Result<std::vector<BaseRecord>> bases = WaitForWholeBases(cluster_);
    FAIRFS_RETURN_IF_ERROR(bases);
    if (bases->empty()) return {};
    if (cluster_.scheduler().GetTime() > deadline)
      return MakeError(ErrorCode::kCorrupt, "base {} has outlived its file", bases->front().id);
  }
}

}  // namespace fairfs
