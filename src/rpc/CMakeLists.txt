fairfs_add_component(rpc DEPENDS fairfs_common absl::random_random)
