fairfs_add_component(storage_server DEPENDS fairfs_disk fairfs_scheduler fairfs_security fairfs_store fairfs_replication
  fairfs_migration)
# g++ 12.2 miscompiles a coroutine that fills a vector in a loop and then moves it (journal/chunk-repair.md).
set_source_files_properties(chunk_collector.cc chunk_maintenance.cc chunk_peers.cc chunk_rebuilder.cc member_audit.cc
  member_repairer.cc PROPERTIES COMPILE_OPTIONS -fno-tree-slp-vectorize)
