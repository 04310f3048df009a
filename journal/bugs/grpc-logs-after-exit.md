# gRPC logged through a destroyed logger at exit

**Found by** the sanitized suite, once: the etcd supervisor of `test_crashed_cluster_of_a_release_opens_whole[1e356d5]` had a use after free while it stopped, on a loaded machine.

gRPC shuts down on a detached thread, which logged after spdlog's static destructor had freed the default logger. Every program that uses gRPC had this race. gRPC's messages now go through
a reference that is never released.

No test forces the race, so the fix rests on the sanitizer's report. There is no cost.
