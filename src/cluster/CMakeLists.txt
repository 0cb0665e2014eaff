fairfs_add_component(cluster DEPENDS fairfs_client fairfs_replication absl::random_random
  SERVER_SOURCES absent_members.cc etcd_directory.cc etcd_member.cc etcd_programs.cc local_cluster.cc
  SERVER_DEPENDS fairfs_disk fairfs_metadata)
