#include "app/bench/benchmark.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "app/bench/nbd_connection.h"
#include "io/test_fixture.h"

namespace twinblk {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::Contains;
using testing::HasSubstr;

// Runs the generator against nbdkit, on a Unix socket in a temporary directory.
class BenchmarkTest : public testing::Test {
 protected:
  ~BenchmarkTest() override {
    if (server_pid > 0) {
      kill(server_pid, SIGKILL);
      waitpid(server_pid, nullptr, 0);
    }
  }

  void start_server(std::vector<std::string> arguments) {
    const std::string pid_path = directory + "/pid";
    arguments.insert(arguments.begin(), {"nbdkit", "--exit-with-parent", "--log=null", "--unix",
                                         directory + "/socket", "--pidfile", pid_path});
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
    std::string temporary_directory = "TMPDIR=" + directory;
    std::string path = "PATH=/usr/bin:/bin";
    const std::array<char*, 3> environment{temporary_directory.data(), path.data(), nullptr};
    ASSERT_EQ(
        posix_spawnp(&server_pid, "nbdkit", nullptr, nullptr, pointers.data(), environment.data()),
        0);
    const TimePoint deadline = get_current_time() + seconds(60);
    while (!std::filesystem::exists(pid_path)) {
      ASSERT_LT(get_current_time(), deadline) << "nbdkit did not start";
      std::this_thread::sleep_for(milliseconds(2));
    }
  }

  // Serves a file. The arguments are shell code that precedes each write and follows each read.
  void start_script_server(std::string_view write_prefix, std::string_view read_suffix) {
    start_server({"eval", "config_complete=truncate -s 1M $tmpdir/disk", "get_size=echo 1M",
                  fmt::format("pread=dd if=$tmpdir/disk skip=$4 count=$3 bs=1M status=none "
                              "iflag=skip_bytes,count_bytes {}",
                              read_suffix),
                  fmt::format("pwrite={} dd of=$tmpdir/disk seek=$4 bs=1M status=none "
                              "conv=notrunc oflag=seek_bytes",
                              write_prefix)});
  }

  BenchmarkOptions make_options(BenchmarkProfile profile) const {
    const std::string nbd_uri = fmt::format("nbd+unix:///?socket={}/socket", directory);
    return {.profile = profile,
            .volumes = make_volumes_from_uris(profile, {nbd_uri}),
            .working_set_bytes = kMiB,
            .warm_up = milliseconds(0),
            .duration = milliseconds(300)};
  }

  const TemporaryDirectory directory_owner;
  const std::string directory = directory_owner.get_path();
  pid_t server_pid = 0;
};

TEST_F(BenchmarkTest, FullHostProfileReportsBothGroups) {
  const std::filesystem::path export_directory = directory + "/exports";
  std::filesystem::create_directory(export_directory);
  BenchmarkOptions options = make_options(BenchmarkProfile::kFullHost);
  options.volumes = make_full_host_volumes(true);
  options.rate_scale = 0.02;
  options.write_sample_interval = 1;
  for (BenchmarkVolume& volume : options.volumes) {
    std::ofstream(export_directory / volume.name).close();
    std::filesystem::resize_file(export_directory / volume.name, kMiB);
    volume.nbd_uri = fmt::format("nbd+unix:///{}?socket={}/socket", volume.name, directory);
  }
  start_server({"--threads=2", "file", "dir=" + export_directory.string()});
  const BenchmarkReport report = *run_benchmark(options);
  EXPECT_TRUE(report.is_correct()) << format_report_as_text(report);
  const auto json = nlohmann::json::parse(format_report_as_json(report));
  ASSERT_EQ(json["groups"].size(), 2);
  for (const auto& group : json["groups"]) {
    EXPECT_EQ(group["volumes"].size(), 30);
    EXPECT_NEAR(group["offered_paid_iops"], 1200, 400);
    EXPECT_GT(group["write_4k"]["count"], 0);
    EXPECT_GT(group["verified_bytes"], 7 * kMiB);
    EXPECT_GT(group["verified_read_count"], group["read"]["count"]);
    EXPECT_GT(group["volumes"][0]["prefill_seconds"], 0);
    EXPECT_GT(group["volumes"][0]["verification_seconds"], 0);
  }
  const VolumeReport& busiest = report.groups[0].volumes[0];
  EXPECT_EQ(busiest.write_samples.size(), busiest.write_4k.count);
  EXPECT_TRUE(report.groups[1].volumes[0].write_samples.empty());
}

TEST_F(BenchmarkTest, OverlappingRequestsAndSecondRunWithoutPrefillAreCorrect) {
  start_server({"memory", "1M"});
  BenchmarkOptions options = make_options(BenchmarkProfile::kSimple);
  options.simple = {.write_fraction = 0.5, .queue_depth = 64, .zipf_exponent = 1.2};
  options.should_prefill = false;
  for (int run = 0; run < 2; ++run) {
    const BenchmarkReport report = *run_benchmark(options);
    EXPECT_TRUE(report.is_correct()) << format_report_as_text(report);
  }
}

TEST_F(BenchmarkTest, VerificationPassFindsDroppedWrites) {
  start_script_server("[ $3 = 4096 ] && exec cat >/dev/null;", "");
  BenchmarkOptions options = make_options(BenchmarkProfile::kSimple);
  options.simple.requests_per_second = 100;
  const BenchmarkReport report = *run_benchmark(options);
  EXPECT_GT(report.groups[0].wrong_read_count, 0);
  EXPECT_THAT(report.failures, Contains(HasSubstr("stale data of write_number=")));
}

TEST_F(BenchmarkTest, CorruptDataIsWrongRead) {
  start_script_server("", "| tr X Y");
  BenchmarkOptions options = make_options(BenchmarkProfile::kSimple);
  options.simple.write_fraction = 0;
  const BenchmarkReport report = *run_benchmark(options);
  EXPECT_GT(report.groups[0].wrong_read_count, report.groups[0].read.count);
  EXPECT_THAT(report.failures, Contains(HasSubstr("corrupt data")));
}

TEST_F(BenchmarkTest, FailedWritesAreErrorsAndNotWrongReads) {
  start_server({"--filter=error", "memory", "1M", "error-pwrite-rate=50%"});
  BenchmarkOptions options = make_options(BenchmarkProfile::kFullHost);
  options.rate_scale = 0.02;
  const BenchmarkReport report = *run_benchmark(options);
  EXPECT_FALSE(report.is_correct());
  EXPECT_GT(report.groups[0].error_count, 0);
  EXPECT_EQ(report.groups[0].wrong_read_count, 0);
}

TEST_F(BenchmarkTest, OverloadCountsEveryArrival) {
  start_server({"--filter=delay", "memory", "1M", "delay-write=10ms"});
  BenchmarkOptions options = make_options(BenchmarkProfile::kSimple);
  options.simple.requests_per_second = 100'000;
  const GroupReport group = run_benchmark(options)->groups[0];
  EXPECT_NEAR(group.offered_requests_per_second, 100'000, 3000);
  EXPECT_NEAR(static_cast<double>(group.write.count), 30'000, 900);
  EXPECT_GT(group.unsent_request_count, 20'000);
  EXPECT_LT(group.volumes[0].worst_window_of_offered, 0.05);
}

TEST_F(BenchmarkTest, StalledServerIsTimeout) {
  start_server({"--filter=delay", "memory", "1M", "delay-write=600"});
  BenchmarkOptions options = make_options(BenchmarkProfile::kSimple);
  options.stall_timeout = milliseconds(200);
  EXPECT_EQ(run_benchmark(options).get_status().get_code(), ErrorCode::kTimeout);
}

TEST_F(BenchmarkTest, LostConnectionIsError) {
  start_server({"memory", "1M"});
  BenchmarkOptions options = make_options(BenchmarkProfile::kSimple);
  options.duration = seconds(600);
  options.report_progress = [&](std::string_view) { kill(server_pid, SIGKILL); };
  EXPECT_EQ(run_benchmark(options).get_status().get_code(), ErrorCode::kUnavailable);
}

TEST_F(BenchmarkTest, InterruptEndsRun) {
  start_server({"memory", "1M"});
  const std::atomic<bool> is_interrupted = true;
  BenchmarkOptions options = make_options(BenchmarkProfile::kSimple);
  options.duration = seconds(600);
  options.is_interrupted = &is_interrupted;
  EXPECT_THAT(run_benchmark(options).get_status().get_message(), HasSubstr("interrupted"));
}

TEST_F(BenchmarkTest, BadOptionsAndMissingServerAreNamed) {
  BenchmarkOptions options = make_options(BenchmarkProfile::kSimple);
  EXPECT_THAT(run_benchmark(options).get_status().get_message(), HasSubstr(directory));
  options.simple.request_size_bytes = 5000;
  EXPECT_THAT(run_benchmark(options).get_status().get_message(),
              HasSubstr("request_size_bytes=5000"));
}

}  // namespace
}  // namespace twinblk
