fairfs_add_component(cluster DEPENDS fairfs_client fairfs_disk absl::random_random)
