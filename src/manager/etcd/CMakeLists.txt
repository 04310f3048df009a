add_component(etcd LIBRARIES twinblk_grpc_support twinblk_metadata)

add_executable(etcd_test_member test_member_main.cc)
target_link_libraries(etcd_test_member PRIVATE twinblk_etcd)
add_dependencies(etcd_test etcd_test_member)
target_compile_definitions(etcd_test PRIVATE TEST_MEMBER_PATH="$<TARGET_FILE:etcd_test_member>")
