#include "storage_server/load_meter.h"

namespace fairfs {
namespace {

constexpr size_t kMaxMeasurementCount = 8;
constexpr size_t kReportedSourceCount = 128;

}  // namespace

void LoadMeter::MeasureLoad(const MeasureLoadRequest& request, Callback<MeasureLoadReply> done) {
  if (request.duration <= 0s || request.duration > kMaxMeasurementTime) {
    return done(MakeError(ErrorCode::kInvalidArgument, "duration {} s is not in (0, {}]",
                          ConvertToSeconds(request.duration), ConvertToSeconds(kMaxMeasurementTime)));
  }
  if (measurements_.size() == kMaxMeasurementCount) {
    return done(MakeError(ErrorCode::kLimitExceeded, "the maximum of {} measurements is in progress",
                          kMaxMeasurementCount));
  }
  executor_.ScheduleAfter(request.duration, [this, measurement = measurements_.emplace(measurements_.end()),
                                             done = std::move(done)]() mutable {
    MeasureLoadReply reply{ListLargestSources(measurement->clients), ListLargestSources(measurement->files)};
    measurements_.erase(measurement);
    done(std::move(reply));
  });
}

void LoadMeter::AddRequest(LoadMap& loads, uint64_t id, JobId job, uint64_t size) {
  if (loads.size() == kMaxSourceCount && !loads.contains({id, job})) return;
  SourceLoad& load = loads.try_emplace({id, job}, SourceLoad{id, job}).first->second;
  load.bytes += size;
  ++load.request_count;
}

std::vector<SourceLoad> LoadMeter::ListLargestSources(const LoadMap& loads) {
  std::vector<SourceLoad> sources;
  sources.reserve(loads.size());
  for (const auto& [key, load] : loads) sources.push_back(load);
  KeepLargestSources(sources, kReportedSourceCount);
  return sources;
}

}  // namespace fairfs
