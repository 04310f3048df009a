# The tests of the code that threads share, without the rest of their components, for the tsan
# preset. Tests that use gRPC are left out: TSan cannot see that library's synchronization.
if(CMAKE_CXX_FLAGS MATCHES "sanitize=thread")
  set(source_directory ${CMAKE_SOURCE_DIR}/src)
  add_executable(thread_test
    ${source_directory}/app/daemon/threads/worker_thread.cc ${source_directory}/app/daemon/threads/worker_thread_test.cc
    ${source_directory}/app/daemon/threads/ring_channel.cc ${source_directory}/app/daemon/threads/ring_channel_test.cc
    ${source_directory}/app/daemon/threads/back_thread.cc ${source_directory}/app/daemon/threads/back_thread_test.cc
    ${source_directory}/backend/api/thread_assignment.cc ${source_directory}/backend/api/threaded_backend.cc
    ${source_directory}/app/daemon/threads/threaded_network.cc
    ${source_directory}/app/daemon/threads/threaded_network_test.cc
    ${source_directory}/io/tls/tls_network_test.cc ${source_directory}/io/tls/tls_worker_pool_test.cc
    ${source_directory}/io/loop/uring_event_loop_test.cc)
  target_link_libraries(thread_test PRIVATE twinblk_io twinblk_proto GTest::gmock_main)
endif()
