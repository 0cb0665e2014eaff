#include "migration_model/model.h"

#include <absl/strings/numbers.h>
#include <gtest/gtest.h>

#include <cstdlib>

namespace fairfs::migration_model {
namespace {

uint64_t GetSeedCount() {
  const char* text = std::getenv("FAIRFS_MODEL_SEED_COUNT");
  uint64_t seed_count = 200;
  if (text != nullptr) FAIRFS_CHECK(absl::SimpleAtoi(text, &seed_count));
  return seed_count;
}

TEST(MigrationModelTest, ProtocolKeepsItsInvariants) {
  RunResult total;
  for (uint64_t seed = 1; seed <= GetSeedCount(); ++seed) {
    const RunResult result = RunModel(seed);
    ASSERT_FALSE(result.violation) << "seed " << seed << ": " << *result.violation;
    total.read_count += result.read_count;
    total.commit_count += result.commit_count;
    total.expiry_count += result.expiry_count;
    total.adoption_count += result.adoption_count;
  }
  fmt::print("{} reads, {} commits, {} expiries, {} adoptions\n", total.read_count, total.commit_count,
             total.expiry_count, total.adoption_count);
  EXPECT_GT(std::min({total.read_count, total.commit_count, total.expiry_count, total.adoption_count}), 100);
}

// Skips the search for the rare interleavings. A change to the model can make it long again.
uint64_t GetFirstSeed(Rule rule) {
  switch (rule) {
    case Rule::kAttemptNamesListedBases:
      return 17666;
    case Rule::kAttemptAbortsOverlappingOnes:
      return 737;
    case Rule::kAdoptionPrefersNewestBase:
      return 10370;
    case Rule::kAdoptionRespectsEvictions:
      return 2975;
    default:
      return 1;
  }
}

using OmittedRuleTest = testing::TestWithParam<int>;

TEST_P(OmittedRuleTest, BreaksAnInvariant) {
  constexpr uint64_t kMaxSeed = 100000;
  const auto rule = static_cast<Rule>(GetParam());
  for (uint64_t seed = GetFirstSeed(rule); seed <= kMaxSeed; ++seed) {
    if (const RunResult result = RunModel(seed, rule); result.violation) {
      fmt::print("seed {}: {}\n", seed, *result.violation);
      return;
    }
  }
  FAIL() << "no seed up to " << kMaxSeed << " needs the rule";
}

INSTANTIATE_TEST_SUITE_P(Rules, OmittedRuleTest, testing::Range(1, static_cast<int>(Rule::kEnd)));

}  // namespace
}  // namespace fairfs::migration_model
