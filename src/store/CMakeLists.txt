fairfs_add_component(store DEPENDS fairfs_disk fairfs_protocol absl::function_ref absl::inlined_vector
  TEST_SHARD_COUNT 10)
