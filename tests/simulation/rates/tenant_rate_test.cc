// P4 for guests whose requests, or whose neighbours' requests, are not small and random. The paid
// rates fit the backend in every test.

#include <gmock/gmock.h>

#include "base/probe.h"
#include "support/checkers/targets/target_check.h"
#include "support/cluster/load_scenario.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

constexpr double kWindowTarget = 0.9;
constexpr std::uint64_t kVolumeBytes = 256 * kMiB;

class TenantRateTest : public testing::Test {
 protected:
  void start_cluster() {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
    scenario.emplace(get_test_seed(), options);
  }

  LoadedVolume& add_volume(const std::string& host, std::uint64_t paid_iops,
                           std::uint64_t size_bytes = kVolumeBytes,
                           std::uint64_t fill_bytes = kVolumeBytes, const std::string& image = "") {
    LoadedVolume& volume = scenario->add_volume(host, size_bytes, paid_iops, fill_bytes, image);
    scenario->destage_volume(volume);
    return volume;
  }

  void set_device_iops(NodeType type, std::uint64_t iops) {
    twinblk::set_device_iops(scenario->get_cluster(), type, static_cast<int>(iops));
  }

  static GuestLoad make_reads(std::uint64_t request_bytes, std::uint64_t queue_depth) {
    return {.request_bytes = request_bytes, .write_fraction = 0, .queue_depth = queue_depth};
  }

  static GuestLoad make_paid_writes(const LoadedVolume& volume) {
    return {.write_fraction = 1, .queue_depth = 16, .requests_per_second = volume.paid_iops};
  }

  static std::function<std::uint64_t()> make_scan(std::uint64_t stride_bytes,
                                                  std::uint64_t end_offset,
                                                  std::uint64_t start_offset = 0) {
    return [=, index = std::uint64_t{0}]() mutable {
      return start_offset + index++ * stride_bytes % (end_offset - start_offset);
    };
  }

  std::function<std::uint64_t()> make_misaligned_offsets() {
    return [random = scenario->get_simulator().create_random_stream({"offsets"})]() mutable {
      const std::uint64_t offset_count = kVolumeBytes / (16 * kKiB) - 2;
      return 63 * kSectorSize + random.generate_below(offset_count) * 16 * kKiB;
    };
  }

  LoadedVolume& saturate_backend(std::uint64_t device_iops, std::uint64_t paid_iops) {
    LoadedVolume& reader = add_volume("host2", paid_iops);
    reader.load = make_reads(kBlockSize, 128);
    set_device_iops(NodeType::kStorage, device_iops);
    return reader;
  }

  // No map page is cached, so each read takes two operations.
  LoadedVolume& start_clone_of_sparse_image(std::uint64_t size_bytes) {
    options.stripes.map_memory_bytes = 0;
    start_cluster();
    LoadedVolume& source = add_volume("host0", 20'000, size_bytes, 0);
    source.load = {.write_fraction = 1, .queue_depth = 16, .requests_per_second = 4096};
    scenario->run_for(1s);
    source.load.queue_depth = 0;
    scenario->create_image("base", source);
    return add_volume("host1", 500, size_bytes, 0, "base");
  }

  static GuestLoad make_queries(std::uint64_t request_bytes, std::uint64_t queue_depth) {
    GuestLoad load = make_reads(request_bytes, queue_depth);
    load.is_block_status = true;
    return load;
  }

  double measure_max_latency_ms(LoadedVolume& volume, Duration duration) {
    scenario->run_for(duration);
    CHECK(scenario->get_simulator().run_until([&] { return !volume.completions.empty(); }));
    return static_cast<double>(
        std::ranges::max(volume.completions, {}, &LoadedVolume::Completion::latency).latency / 1ms);
  }

  double measure_worst_window(LoadedVolume& volume, Duration duration = 3s) {
    scenario->run_for(2s);
    return find_worst_window(std::array{&volume}, scenario->run_for(duration));
  }

  void expect_saturation(const LoadedVolume& volume) {
    expect_condition("reports_saturation", testing::Value(scenario->list_throttle_reasons(volume),
                                                          testing::Contains("backend_saturated")));
  }

  ClusterOptions options{.host_count = 3,
                         .storage_count = 3,
                         .cache_size_bytes = 16 * kMiB,
                         .storage_size_bytes = 256 * kGiB,
                         .scrub_interval = 1h,
                         .cache_device = {.max_latency = 60us, .is_zero_elided = true},
                         .storage_device = {.max_latency = 60us, .is_zero_elided = true},
                         .stripes = kProductionStripes};
  std::optional<LoadScenario> scenario;
};

TEST_F(TenantRateTest, RandomReaderKeepsItsRateOnASaturatedBackend) {
  start_cluster();
  LoadedVolume& reader = add_volume("host0", 500);
  saturate_backend(2000, 4000);
  reader.load = make_reads(16 * kKiB, 32);
  expect_at_least("worst_window", measure_worst_window(reader), kWindowTarget);
}

TEST_F(TenantRateTest, CloneKeepsItsRateWhileItsSiblingScans) {
  start_cluster();
  scenario->create_image("base", add_volume("host1", 500));
  LoadedVolume& reader = add_volume("host0", 2000, kVolumeBytes, 0, "base");
  LoadedVolume& scanner = add_volume("host0", 500, kVolumeBytes, 0, "base");
  saturate_backend(4000, 3000);
  reader.load = make_reads(kBlockSize, 16);
  scanner.load = make_reads(kMiB, 8);
  scanner.choose_offset = make_scan(kMiB, kVolumeBytes);
  expect_at_least("clone_starves_sibling", measure_worst_window(reader), kWindowTarget);
}

TEST_F(TenantRateTest, WriterKeepsItsRateWhileANeighbourDiscardsManyRanges) {
  options.cache_size_bytes = 256 * kMiB;
  start_cluster();
  LoadedVolume& writer = add_volume("host0", 500);
  LoadedVolume& trimmer = add_volume("host1", 500, 500 * kGiB, 0);
  set_device_iops(NodeType::kStorage, 1500);
  writer.load = {.write_fraction = 1, .queue_depth = 16};
  trimmer.load = {
      .request_bytes = 3 * kMiB, .write_fraction = 1, .queue_depth = 1, .is_discard = true};
  trimmer.choose_offset = make_scan(4 * kMiB, 500 * kGiB);
  expect_at_least("fstrim_starves_neighbours", measure_worst_window(writer, 15s), kWindowTarget);
}

TEST_F(TenantRateTest, ReaderKeepsItsRateWhenANeighbourStartsLargeReads) {
  start_cluster();
  LoadedVolume& reader = add_volume("host0", 7200);
  LoadedVolume& neighbour = add_volume("host1", 500);
  set_device_iops(NodeType::kStorage, 3660);
  reader.load = make_reads(64 * kKiB, 32);
  scenario->run_for(5s);
  neighbour.load = make_reads(2 * kMiB, 16);
  expect_at_least("large_reader_starves_neighbour",
                  find_worst_window(std::array{&reader}, scenario->run_for(5s)), kWindowTarget);
}

TEST_F(TenantRateTest, WriterKeepsItsRateBesideTheCachedReadsOfAClone) {
  options.cache_size_bytes = 512 * kMiB;
  start_cluster();
  LoadedVolume& writer = add_volume("host0", 2000, 32 * kMiB, 0);
  scenario->create_image("base", writer);
  LoadedVolume& clone = add_volume("host0", 500, 32 * kMiB, 32 * kMiB, "base");
  set_device_iops(NodeType::kHost, 12'800);
  writer.load = make_paid_writes(writer);
  clone.load = make_reads(kMiB, 12);
  expect_at_least("clone_reads_escape_isolation", measure_worst_window(writer), kWindowTarget);
}

TEST_F(TenantRateTest, HalfWrittenCloneGetsTheShareOfAPlainVolume) {
  start_cluster();
  LoadedVolume& plain = add_volume("host0", 500);
  scenario->create_image("base", plain);
  LoadedVolume& clone = add_volume("host1", 500, kVolumeBytes, kVolumeBytes / 2, "base");
  set_device_iops(NodeType::kStorage, 1000);
  plain.load = clone.load = make_reads(kBlockSize, 64);
  scenario->run_for(2s);
  const TimeInterval interval = scenario->run_for(4s);
  expect_at_most(
      "clone_gets_rate_twice",
      compute_goodput(std::array{&clone}, interval) / compute_goodput(std::array{&plain}, interval),
      1.25);
}

TEST_F(TenantRateTest, WriterKeepsItsRateWhileItsImageIsCreated) {
  options.cache_size_bytes = 24 * kMiB;
  start_cluster();
  LoadedVolume& writer = add_volume("host0", 200);
  LoadedVolume& reader = add_volume("host2", 50);
  scenario->set_paid_iops(reader, 50, /*weight=*/20'000);
  set_device_iops(NodeType::kStorage, 1000);
  admin::v1::CreateImageRequest request;
  request.set_name("base");
  request.set_volume_name(writer.name);
  auto creation = scenario->get_cluster().call_manager(&Manager::create_image, request, 10min);
  writer.choose_offset =
      make_scan(1021 * kBlockSize, writer.size_bytes, writer.size_bytes - 128 * kMiB);
  writer.load = make_paid_writes(writer);
  reader.load = make_reads(kBlockSize, 128);
  expect_at_least("image_copy_stops_destage", measure_worst_window(writer, 14s), kWindowTarget);
  reader.load.queue_depth = 0;
  EXPECT_TRUE(scenario->get_simulator().run_until_ready(creation).is_ok());
}

TEST_F(TenantRateTest, BlockStatusOfACloneLeavesANeighbourItsRate) {
  LoadedVolume& clone = start_clone_of_sparse_image(8 * kGiB);
  LoadedVolume& reader = saturate_backend(1000, 1200);
  clone.choose_offset = make_scan(2 * kGiB, clone.size_bytes);
  clone.load = make_queries(2 * kGiB, 1);
  clone.load.requests_per_second = 10;
  expect_at_least("image_block_status_starves_neighbour", measure_worst_window(reader),
                  kWindowTarget);
  reader.load.queue_depth = 0;
  scenario->run_for(3s);
  EXPECT_FALSE(clone.completions.empty());
}

TEST_F(TenantRateTest, BlockStatusOfACloneDoesNotWaitForThatOfASibling) {
  LoadedVolume& scanner = start_clone_of_sparse_image(8 * kGiB);
  LoadedVolume& sibling = add_volume("host1", 500, scanner.size_bytes, 0, "base");
  saturate_backend(1000, 750);
  scanner.load = make_queries(2 * kGiB, 8);
  scenario->run_for(1s);
  sibling.load = make_queries(kBlockSize, 1);
  sibling.load.requests_per_second = 10;
  expect_at_most("max_latency_ms", measure_max_latency_ms(sibling, 3s), 100);
}

TEST_F(TenantRateTest, ShortBlockStatusOfAnImageReadsOnlyItsPartOfTheMap) {
  LoadedVolume& clone = start_clone_of_sparse_image(4 * kGiB);
  saturate_backend(1000, 1200);
  scenario->run_for(1s);
  clone.choose_offset = make_scan(256 * kMiB, clone.size_bytes, 4 * kMiB - kBlockSize);
  clone.load = make_queries(68 * kKiB, 1);
  clone.load.requests_per_second = 5;
  expect_at_most("max_latency_ms", measure_max_latency_ms(clone, 3s), 100);
}

TEST_F(TenantRateTest, CloneKeepsItsRateForReadsThatAlternateWithItsImage) {
  start_cluster();
  scenario->create_image("base", add_volume("host1", 500, 64 * kMiB, 64 * kMiB));
  LoadedVolume& clone = add_volume("host0", 200, 64 * kMiB, 0, "base");
  clone.choose_offset = make_scan(2 * kBlockSize, clone.size_bytes);
  clone.load = {.write_fraction = 1, .queue_depth = 16};
  ASSERT_TRUE(scenario->get_simulator().run_until(
      [&] { return clone.completions.size() >= clone.size_bytes / (2 * kBlockSize); }));
  clone.choose_offset = nullptr;
  clone.load.queue_depth = 0;
  scenario->destage_volume(clone);
  saturate_backend(2000, 4500);
  clone.load = make_reads(16 * kKiB, 32);
  const double worst_window = measure_worst_window(clone);
  expect_at_least("scattered_clone_reads_miss_rate", worst_window, kWindowTarget);
  expect_at_most("worst_window_ceiling", worst_window, 1.5);
}

TEST_F(TenantRateTest, MisalignedZeroingKeepsItsRate) {
  start_cluster();
  LoadedVolume& writer = add_volume("host0", 100);
  saturate_backend(1000, 1500);
  writer.choose_offset = make_misaligned_offsets();
  writer.load = {.write_fraction = 1, .queue_depth = 32, .is_discard = true};
  expect_at_least("misaligned_zeroes_miss_rate", measure_worst_window(writer), kWindowTarget);
}

// The neighbour's weight leaves no spare rate.
TEST_F(TenantRateTest, MisalignedZeroingKeepsItsRateWithSlowSyncs) {
  start_cluster();
  LoadedVolume& writer = add_volume("host0", 100);
  scenario->set_paid_iops(saturate_backend(1000, 1500), 1500, /*weight=*/1'000'000);
  for (SimulatedNode* node : scenario->get_cluster().list_nodes(NodeType::kStorage)) {
    node->devices.front()->get_options().sync_latency = 30ms;
  }
  writer.choose_offset = make_misaligned_offsets();
  writer.load = {
      .request_bytes = 12 * kKiB, .write_fraction = 1, .queue_depth = 32, .is_discard = true};
  expect_at_least("worst_window", measure_worst_window(writer, 8s), kWindowTarget);
}

// Its dirty budget lasts two seconds, and the neighbour's weight leaves no spare rate.
TEST_F(TenantRateTest, WriterWithALowRateKeepsItAfterABurst) {
  start_cluster();
  LoadedVolume& writer = add_volume("host0", 100, kVolumeBytes, 0);
  scenario->set_paid_iops(saturate_backend(1000, 1500), 1500, /*weight=*/1'000'000);
  scenario->run_for(2s);
  writer.load = {.request_bytes = 16 * kKiB, .write_fraction = 1, .queue_depth = 32};
  expect_at_least("worst_window", measure_worst_window(writer, 12s), kWindowTarget);
}

TEST_F(TenantRateTest, SparseReaderKeepsItsRateAfterASequentialStart) {
  start_cluster();
  LoadedVolume& reader = add_volume("host0", 500);
  saturate_backend(4000, 5000);
  reader.load = make_reads(8 * kKiB, 8);
  reader.choose_offset = [offset = std::uint64_t{0}]() mutable {
    offset += offset < 8 * kMiB ? 8 * kKiB : 256 * kKiB;
    return offset % kVolumeBytes;
  };
  expect_at_least("read_ahead_consumes_paid_rate", measure_worst_window(reader), kWindowTarget);
}

TEST_F(TenantRateTest, RandomWriterKeepsItsRateOverALargeVolume) {
  options.cache_size_bytes = 256 * kMiB;
  start_cluster();
  LoadedVolume& writer = add_volume("host0", 500, 200 * kGiB, 0);
  set_device_iops(NodeType::kStorage, 1000);
  writer.load = make_paid_writes(writer);
  expect_at_least("wide_random_writes_miss_rate", measure_worst_window(writer, 60s), kWindowTarget);
}

TEST_F(TenantRateTest, OverwriterAndItsNeighbourKeepTheirRatesDuringCollection) {
  options.cache_size_bytes = 256 * kMiB;
  start_cluster();
  LoadedVolume& writer = add_volume("host0", 200, 64 * kMiB, 64 * kMiB);
  writer.load = {.request_bytes = 16 * kKiB, .write_fraction = 1, .queue_depth = 16};
  ASSERT_TRUE(
      scenario->get_simulator().run_until([&] { return writer.completions.size() > 8192; }));
  writer.load.requests_per_second = writer.paid_iops;
  LoadedVolume& reader = add_volume("host2", 1000, 512 * kMiB, 512 * kMiB);
  scenario->set_paid_iops(reader, 1000, /*weight=*/1'000'000);
  reader.load = make_reads(kBlockSize, 128);
  writer.load.requests_per_second = 0;
  set_device_iops(NodeType::kStorage, 1500);
  scenario->run_for(10s);
  const std::uint64_t collection_count = get_probe_counter("stripe_volume.collection");
  expect_at_least("worst_window",
                  find_worst_window(std::array{&writer, &reader}, scenario->run_for(20s)),
                  kWindowTarget);
  EXPECT_GT(get_probe_counter("stripe_volume.collection"), collection_count);
  expect_saturation(writer);
}

TEST_F(TenantRateTest, ReaderWithAnUncachedMapKeepsItsRateOnANearlySoldBackend) {
  options.stripes.map_memory_bytes = 0;
  start_cluster();
  LoadedVolume& reader = add_volume("host0", 500);
  // Each read of either volume takes two operations.
  LoadedVolume& neighbour = saturate_backend(2000, 2250);
  scenario->set_paid_iops(neighbour, neighbour.paid_iops, /*weight=*/1'000'000);
  reader.load = make_reads(kBlockSize, 32);
  const double worst_window = measure_worst_window(reader);
  expect_at_least("worst_window", worst_window, kWindowTarget);
  expect_at_most("worst_window_ceiling", worst_window, 1.2);
  expect_at_least("neighbour_window", measure_worst_window(neighbour), kWindowTarget);
}

TEST_F(TenantRateTest, BlockStatusOfAWholeVolumeLeavesANeighbourItsRate) {
  options.stripes.map_memory_bytes = 0;
  start_cluster();
  LoadedVolume& scanner = add_volume("host0", 500);
  LoadedVolume& neighbour = saturate_backend(2000, 2500);
  scanner.load = make_queries(kVolumeBytes, 8);
  expect_at_least("worst_window", measure_worst_window(neighbour), kWindowTarget);
  EXPECT_FALSE(scanner.completions.empty());
  expect_saturation(scanner);
}

TEST_F(TenantRateTest, WriterKeepsItsRateAfterDiscardingALargeVolume) {
  options.cache_size_bytes = 256 * kMiB;
  start_cluster();
  LoadedVolume& writer = add_volume("host0", 500, 1024 * kGiB, 0);
  add_volume("host2", 2000, kGiB, kGiB).load = make_reads(64 * kKiB, 32);
  set_device_iops(NodeType::kStorage, 2000);
  writer.load = {kGiB, 1, 1, 0, /*is_discard=*/true};
  writer.choose_offset = make_scan(kGiB, 1024 * kGiB);
  ASSERT_TRUE(
      scenario->get_simulator().run_until([&] { return writer.completions.size() >= 1024; }, 300s));
  writer.choose_offset = nullptr;
  writer.load = make_paid_writes(writer);
  expect_at_least("discard_blocks_own_writes", measure_worst_window(writer, 15s), kWindowTarget);
}

TEST_F(TenantRateTest, ReaderKeepsItsRateInAPartitionAtSector63) {
  start_cluster();
  LoadedVolume& reader = add_volume("host0", 500);
  saturate_backend(2000, 4000);
  reader.load = make_reads(16 * kKiB, 32);
  reader.choose_offset = make_misaligned_offsets();
  expect_at_least("misaligned_requests_cost_more", measure_worst_window(reader), kWindowTarget);
}

TEST_F(TenantRateTest, WriterKeepsItsRateInAPartitionAtSector63) {
  start_cluster();
  LoadedVolume& writer = add_volume("host0", 200);
  saturate_backend(1000, 700);
  writer.load = {.request_bytes = 16 * kKiB, .write_fraction = 1, .queue_depth = 32};
  writer.choose_offset = make_misaligned_offsets();
  expect_at_least("worst_window", measure_worst_window(writer), kWindowTarget);
}

TEST_F(TenantRateTest, PartialBlocksTakeNoPaidRateOfANeighbour) {
  start_cluster();
  LoadedVolume& reader = add_volume("host0", 1400);
  LoadedVolume& neighbour = saturate_backend(1000, 1400);
  reader.load = make_reads(16 * kKiB, 32);
  reader.choose_offset = make_misaligned_offsets();
  expect_at_least("worst_window", measure_worst_window(neighbour), kWindowTarget);
}

TEST_F(TenantRateTest, WriterWithABudgetOfTwoSecondsKeepsItsRateWhenAStorageNodeStops) {
  options.host_count = 4;
  options.storage_count = 6;
  options.cache_size_bytes = 40 * kMiB;
  start_cluster();
  std::vector<LoadedVolume*> writers;
  for (const char* host : {"host0", "host1", "host2"}) {
    // At a low rate, two volumes may choose the same mirror, which halves their budgets.
    writers.push_back(&add_volume(host, 20'000, kVolumeBytes, 0));
  }
  for (LoadedVolume* writer : writers) {
    scenario->set_paid_iops(*writer, 500);
    writer->load = {.write_fraction = 1, .queue_depth = 16};
  }
  set_device_iops(NodeType::kStorage, 1500);
  scenario->run_for(5s);
  scenario->get_cluster().set_paused(scenario->get_cluster().get_node("storage0"), true);
  expect_at_least("small_budget_storage_failure", find_worst_window(writers, scenario->run_for(5s)),
                  kWindowTarget);
}

TEST_F(TenantRateTest, FirstWriteBesideALoneReaderOfTheCacheSealsNoFragment) {
  options.cache_size_bytes = 512 * kMiB;
  start_cluster();
  LoadedVolume& reader = add_volume("host0", 500, 16 * kMiB, 16 * kMiB);
  LoadedVolume& writer = add_volume("host0", 500, kMiB, kMiB);
  reader.load = make_reads(kMiB, 4);
  set_device_iops(NodeType::kHost, 400 * kMiB / (16 * kKiB));
  scenario->run_for(200ms);
  reader.load.queue_depth = 0;
  // The windows end, and so does the memory of the log's backlog.
  scenario->run_for(15s);
  const std::uint64_t initial_count = get_probe_counter("host.live_fragment_sealed");
  reader.load = make_reads(kMiB, 128);
  scenario->run_for(15ms);
  writer.load = make_paid_writes(writer);
  scenario->run_for(250ms);
  expect_condition("seals_no_fragment",
                   get_probe_counter("host.live_fragment_sealed") == initial_count);
  ASSERT_FALSE(writer.completions.empty());
  expect_at_most("first_write_latency_ms",
                 static_cast<double>(writer.completions.front().latency / 1ms), 50);
}

TEST_F(TenantRateTest, SaturatedCacheDevicesSealNoFragment) {
  options.cache_size_bytes = kGiB;
  start_cluster();
  std::array<LoadedVolume*, 24> volumes{};
  for (std::size_t index = 0; index < volumes.size(); ++index) {
    volumes.at(index) = &add_volume(fmt::format("host{}", index % 3), 500, 32 * kMiB, 0);
  }
  set_device_iops(NodeType::kHost, 1280);
  const std::uint64_t initial_count = get_probe_counter("host.live_fragment_sealed");
  for (LoadedVolume* volume : volumes) {
    volume->load = {.request_bytes = 256 * kKiB, .queue_depth = 96};
  }
  scenario->run_for(15s);
  const std::uint64_t seal_count = get_probe_counter("host.live_fragment_sealed") - initial_count;
  expect_at_most("seal_count", static_cast<double>(seal_count), 0);
}

}  // namespace
}  // namespace twinblk
