add_component(backend LIBRARIES twinblk_placement twinblk_stripe)

# g++ 12 merges identical functions of two InlinedVector sizes, and then checks the wrong bounds.
set_source_files_properties(replica_reader.cc PROPERTIES COMPILE_OPTIONS -Wno-array-bounds)
