# gRPC logged through a destroyed logger at exit

**Found by** the sanitized suite, once: the etcd supervisor of `test_crashed_cluster_of_a_release_opens_whole[1e356d5]` had a use after free while it stopped, on a loaded machine.

gRPC shuts down on a detached thread, which logged after spdlog's static destructor had freed the default logger. Every program that uses gRPC had this race. gRPC's messages now go through
a reference that is never released.

`GrpcLogDeathTest` logs through gRPC after it has released the default logger, and fails with the fix reverted. It does not force the race itself. There is no cost.
