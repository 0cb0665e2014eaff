fairfs_add_component(client DEPENDS fairfs_protocol fairfs_rpc fairfs_security absl::inlined_vector absl::node_hash_map)
