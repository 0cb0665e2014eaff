# In-memory and virtual-time implementations of the interfaces that protocol logic depends on.
fairfs_add_component(fakes DEPENDS fairfs_disk fairfs_metadata)
target_include_directories(fairfs_fakes PUBLIC ${PROJECT_SOURCE_DIR}/tests)
