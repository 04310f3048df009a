// I22: random commands, losses of the metadata, refusing restores and lifts, against a model.

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <tuple>

#include "manager/store/metadata_history.h"
#include "manager/store/records.h"
#include "support/cluster/restore_fixture.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

namespace api = admin::v1;

constexpr std::uint64_t kChunkBlockCount = 16;
constexpr std::uint64_t kChunkCount = 12;
constexpr Duration kTimeout = Scenario::kProgressTimeout;

// A volume or an image.
struct ModelObject {
  std::array<int, kChunkCount> values{};  // Of each chunk's first block.
  std::uint64_t paid_iops = 1000;
  std::uint64_t image_id = 0;
  bool may_stay_refused = false;
};

template <typename Request>
Request make_request(const std::string& name) {
  Request request;
  request.set_name(name);
  return request;
}

// Runs commands and requests, and records those that were confirmed.
class ModelCluster {
 public:
  explicit ModelCluster(std::uint64_t seed)
      : simulator(seed),
        cluster(simulator, {.storage_count = 4 + seed % 3, .destage_delay = 60s},
                [this](const std::string& host, const std::string& name, EventLoop& loop,
                       BlockVolume& volume) {
                  return std::make_unique<ScriptedGuest>(loop, volume, guests_[{host, name}]);
                }) {}

  template <typename Request, typename Response>
  Result<Response> call_manager(SimulatedCluster::AdminMethod<Request, Response> method,
                                const Request& request = {}) {
    spdlog::info("operator: {} {:.100}", request.GetTypeName(), request.ShortDebugString());
    return simulator.run_until_ready(cluster.call_manager_with_retries(method, request, kTimeout));
  }

  Status run_commands(bool is_backend_complete) {
    for (std::uint64_t count = random.generate_between(2, 7); count > 0; --count) {
      const auto list = call_manager(&Manager::list_volumes);
      RETURN_IF_ERROR(list);
      const std::vector<api::Volume> listed(list->volumes().begin(), list->volumes().end());
      RETURN_IF_ERROR(listed.empty() || random.generate_bool(0.35)
                          ? create_volume()
                          : use_volume(random.choose_element(listed), is_backend_complete));
    }
    return {};
  }

  Status verify_objects() {
    const auto list = call_manager(&Manager::list_volumes);
    RETURN_IF_ERROR(list);
    std::map<std::uint64_t, ModelObject> expected = volumes;
    for (const api::Volume& volume : list->volumes()) {
      const auto entry = expected.extract(volume.id());
      if (volume.state() == "refused" && (!entry || entry.mapped().may_stay_refused)) {
        RETURN_IF_ERROR(require_condition(entry || has_lost_deletion, "was deleted", volume));
        continue;
      }
      RETURN_IF_ERROR(require_condition(!entry.empty(), "was deleted", volume));
      RETURN_IF_ERROR(
          require_condition(volume.paid_iops() == entry.mapped().paid_iops || has_lost_commands,
                            "lost an update", volume));
      RETURN_IF_ERROR(verify_contents(volume, entry.mapped()));
    }
    for (const auto& [id, object] : expected) {
      if (!object.may_stay_refused) {
        return make_error(ErrorCode::kInternal, "volume_id={} is missing", id);
      }
    }
    const auto allocator = parse_record<proto::ClusterRecord>(
        cluster.get_metadata_server().read_key(std::string(kClusterKey)));
    for (const std::uint64_t id : ids_) {
      if (!has_lost_commands && !is_volume_id_allocated(*allocator, id)) {
        return make_error(ErrorCode::kInternal, "the data of volume_id={} is never released", id);
      }
    }
    const auto image_list = call_manager(&Manager::list_images);
    for (const api::Image& image : image_list->images()) {
      const bool is_ready = image.state() == "ready";
      const auto entry = images.find(image.id());
      RETURN_IF_ERROR(require_condition(
          entry == images.end() ? !is_ready : is_ready || entry->second.may_stay_refused,
          "has the wrong state", image));
    }
    return {};
  }

 private:
  std::map<std::pair<std::string, std::string>, ScriptedGuest*> guests_;  // By host and volume.

 public:
  Simulator simulator;
  SimulationLogScope log_scope{simulator};
  RandomSource& random = simulator.get_random();
  SimulatedCluster cluster;
  std::map<std::uint64_t, ModelObject> volumes;
  std::map<std::uint64_t, ModelObject> images;
  std::uint64_t deletion_count = 0;
  // etcd and every replica were lost again after the refusal.
  bool has_lost_commands = false;
  bool has_lost_deletion = false;

 private:
  static Status require_condition(bool is_true, std::string_view failure,
                                  const google::protobuf::Message& object) {
    return is_true ? Status()
                   : make_error(ErrorCode::kInternal, "{}: {}", failure, object.ShortDebugString());
  }

  template <typename T>
  T run_request(Future<T> request) {
    return simulator.run_until_ready(
        limit_duration(cluster.get_operator_loop(), kTimeout, std::move(request)));
  }

  Result<ScriptedGuest*> attach_volume(const api::Volume& volume) {
    auto request = make_request<api::AttachVolumeRequest>(volume.name());
    request.set_host(fmt::format("host{}", random.generate_below(4)));
    request.set_force(true);
    RETURN_IF_ERROR(call_manager(&Manager::attach_volume, request));
    return guests_.at({request.host(), volume.name()});
  }

  Status verify_contents(const api::Volume& volume, const ModelObject& expected) {
    RETURN_IF_ERROR(call_manager(&Manager::detach_volume,
                                 make_request<api::DetachVolumeRequest>(volume.name())));
    const Result<ScriptedGuest*> guest = attach_volume(volume);
    RETURN_IF_ERROR(guest);
    for (std::uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      const Result<int> value = run_request((*guest)->read_block(chunk * kChunkBlockCount));
      RETURN_IF_ERROR(value);
      RETURN_IF_ERROR(require_condition(
          *value == expected.values[chunk],
          fmt::format("chunk={} has value={}, expected {}", chunk, *value, expected.values[chunk]),
          volume));
    }
    return {};
  }

  Status write_volume(const api::Volume& volume) {
    const Result<ScriptedGuest*> guest = attach_volume(volume);
    RETURN_IF_ERROR(guest);
    const int value = ++write_count_;
    for (int count = 0; count < 8; ++count) {
      const std::uint64_t chunk = random.generate_below(kChunkCount);
      RETURN_IF_ERROR(run_request((*guest)->write_blocks({chunk * kChunkBlockCount, 1}, value)));
      volumes.at(volume.id()).values[chunk] = value;
    }
    return {};
  }

  // Names repeat, so that a volume can take that of one which the refusal does not list.
  Status create_volume() {
    auto request =
        make_request<api::CreateVolumeRequest>(fmt::format("volume{}", random.generate_below(10)));
    if (call_manager(&Manager::show_volume, make_request<api::ShowVolumeRequest>(request.name()))
            .is_ok()) {
      return {};
    }
    ModelObject object;
    const auto list = call_manager(&Manager::list_images);
    for (const api::Image& image : list->images()) {
      if (image.state() == "ready" && random.generate_bool(0.6)) {
        RETURN_IF_ERROR(require_condition(images.contains(image.id()), "was deleted", image));
        request.set_image(image.name());
        object = {.values = images.at(image.id()).values, .image_id = image.id()};
      } else if (image.clone_count() == 0 && random.generate_bool(0.5)) {
        RETURN_IF_ERROR(call_manager(&Manager::delete_image,
                                     make_request<api::DeleteImageRequest>(image.name())));
        record_deletion(image.id());
      }
    }
    request.set_size_bytes(kChunkCount * kChunkBlockCount * kBlockSize);
    request.set_paid_iops(object.paid_iops);
    const Result<api::Volume> volume = call_manager(&Manager::create_volume, request);
    // While half of the storage nodes are down, no group may be able to store a root.
    if (volume.get_status().get_message().find("no root group") != std::string_view::npos &&
        !SimulatedCluster::is_running(*cluster.list_nodes(NodeType::kStorage).back())) {
      return {};
    }
    RETURN_IF_ERROR(volume);
    RETURN_IF_ERROR(require_condition(ids_.insert(volume->id()).second, "reuses an id", *volume));
    volumes[volume->id()] = object;
    return write_volume(*volume);
  }

  void record_deletion(std::uint64_t id) {
    ++deletion_count;
    volumes.erase(id);
    images.erase(id);
    for (auto& [volume_id, volume] : volumes) {
      volume.may_stay_refused |= volume.image_id == id;
    }
  }

  Status create_image(const api::Volume& volume) {
    auto request = make_request<api::CreateImageRequest>("image-of-" + volume.name());
    request.set_volume_name(volume.name());
    const auto list = call_manager(&Manager::list_images);
    if (std::ranges::count(list->images(), request.name(), &api::Image::name) == 0) {
      const Result<api::Image> image = call_manager(&Manager::create_image, request);
      RETURN_IF_ERROR(image);
      images[image->id()].values = volumes.at(volume.id()).values;
    }
    return {};
  }

  Status use_volume(const api::Volume& volume, bool is_backend_complete) {
    const std::string& name = volume.name();
    const std::uint64_t choice = random.generate_below(8);
    if (choice == 0) {
      RETURN_IF_ERROR(
          call_manager(&Manager::detach_volume, make_request<api::DetachVolumeRequest>(name)));
      record_deletion(volume.id());
      return call_manager(&Manager::delete_volume, make_request<api::DeleteVolumeRequest>(name))
          .get_status();
    }
    if (choice == 1 && volumes.contains(volume.id())) {
      auto request = make_request<api::UpdateVolumeRequest>(name);
      request.set_paid_iops(++volumes.at(volume.id()).paid_iops);
      return call_manager(&Manager::update_volume, request).get_status();
    }
    if (volume.state() == "refused") {
      return {};
    }
    RETURN_IF_ERROR(require_condition(volumes.contains(volume.id()), "was deleted", volume));
    RETURN_IF_ERROR(write_volume(volume));
    if (!is_backend_complete || choice < 4) {
      return {};
    }
    return choice < 6 ? create_image(volume)
                      : call_manager(&Manager::destage_volume,
                                     make_request<api::DestageVolumeRequest>(name))
                            .get_status();
  }

  int write_count_ = 0;
  std::set<std::uint64_t> ids_;
};

class LiftScenario : ModelCluster {
 public:
  using ModelCluster::ModelCluster;

  Status run_scenario() {
    RETURN_IF_ERROR(wait_for_health());
    if (random.generate_bool(0.85)) {
      RETURN_IF_ERROR(run_commands(true));
    }
    // A simulated device has no label, so it looks foreign unless the backup knows a volume id.
    are_host_journals_absent_ = !volumes.empty() && random.generate_bool(0.4);
    restore_.set_contents(call_manager(&Manager::back_up_metadata)->contents());
    RETURN_IF_ERROR(change_hardware());
    stop_storage_nodes();
    RETURN_IF_ERROR(run_commands(true));
    RETURN_IF_ERROR(hide_evidence());
    RETURN_IF_ERROR(restore_metadata());
    // Without a refusal, return_evidence() would roll the current replicas back.
    if (!parse_record<proto::GenerationRecord>(server_.read_key(kGenerationKey))->is_unverified()) {
      return verify_objects();
    }
    const std::map<std::uint64_t, ModelObject> former_volumes = volumes;
    const std::map<std::uint64_t, ModelObject> former_images = images;
    deletion_count = 0;
    for (std::uint64_t count = random.generate_below(3); count > 0; --count) {
      RETURN_IF_ERROR(run_commands(restore_.lost_nodes().empty()));
      if (random.generate_bool(0.3)) {
        RETURN_IF_ERROR(restore_metadata());
      }
      simulator.run_for(random.generate_duration(0s, 12s));
    }
    return_evidence();
    // Only a second loss of etcd and of every replica may cost an object.
    for (auto* objects : {&volumes, &images}) {
      for (auto& [id, object] : *objects) {
        const bool is_former = former_volumes.contains(id) || former_images.contains(id);
        object.may_stay_refused |= is_former ? has_lost_deletion : has_lost_commands;
      }
    }
    return verify_final_lift();
  }

  // Each of several restores lacks the state directories, which then return in any order.
  Status run_repeated_refusals() {
    RETURN_IF_ERROR(wait_for_health());
    std::vector<std::map<std::string, std::string>> journal_sets;
    RETURN_IF_ERROR(run_commands(true));
    for (std::uint64_t count = random.generate_between(2, 3); count > 0; --count) {
      if (journal_sets.empty() || random.generate_bool(0.6)) {
        restore_.set_contents(call_manager(&Manager::back_up_metadata)->contents());
      }
      RETURN_IF_ERROR(run_commands(true));
      simulator.run_for(2s);
      replace_etcd(make_empty_etcd(),
                   [this] { restart_nodes(NodeType::kStorage, /*exchanges_journals=*/true); });
      journal_sets.push_back(std::exchange(absent_journals_, {}));
      RETURN_IF_ERROR(restore_metadata());
      // The replica nodes have fetched new replicas from a manager, and the old ones would roll
      // those back.
      if (parse_record<proto::GenerationRecord>(server_.read_key(kGenerationKey))->refusals_size() <
          std::ssize(journal_sets)) {
        journal_sets.pop_back();
      }
      RETURN_IF_ERROR(run_commands(true));
    }
    while (!journal_sets.empty()) {
      std::swap(journal_sets.back(), journal_sets[random.generate_below(journal_sets.size())]);
      absent_journals_ = std::move(journal_sets.back());
      journal_sets.pop_back();
      restart_nodes(NodeType::kStorage, /*exchanges_journals=*/true);
      RETURN_IF_ERROR(restore_metadata());
      RETURN_IF_ERROR(run_commands(true));
    }
    return verify_final_lift();
  }

 private:
  Status verify_final_lift() {
    for (int count = 0; count < 2; ++count) {
      RETURN_IF_ERROR(restore_metadata());
    }
    RETURN_IF_ERROR(verify_objects());
    RETURN_IF_ERROR(run_commands(true));
    RETURN_IF_ERROR(verify_objects());
    return cluster.get_violation();
  }

  Status wait_for_health() {
    return simulator.run_until_ready(cluster.wait_for_health("ok", kTimeout));
  }

  void restart_nodes(NodeType type, bool exchanges_journals = false) {
    for (SimulatedNode* node : cluster.list_nodes(type)) {
      cluster.crash_node(*node, CrashMode::kProcessKill);
      if (exchanges_journals) {
        std::swap(node->journals[0], absent_journals_[node->name]);
      }
      cluster.start_node(*node);
    }
  }

  void exchange_host_journals() {
    if (are_host_journals_absent_) {
      restart_nodes(NodeType::kHost, /*exchanges_journals=*/true);
    }
  }

  // The backup then has other device generations and another placement map.
  Status change_hardware() {
    for (std::uint64_t count = random.generate_below(4); count > 0; --count) {
      if (random.generate_bool(0.3)) {
        cluster.add_node(NodeType::kStorage, fmt::format("rack{}", random.generate_below(3)));
      } else {
        const auto nodes =
            cluster.list_nodes(random.generate_bool(0.7) ? NodeType::kHost : NodeType::kStorage);
        SimulatedNode& node = *nodes[random.generate_below(2)];
        cluster.wipe_node(node);
        cluster.start_node(node);
      }
      simulator.run_for(3s);
      RETURN_IF_ERROR(wait_for_health());
    }
    return {};
  }

  // Their replicas become outdated, and the backup's map still lists them as in sync.
  void stop_storage_nodes() {
    const std::vector<SimulatedNode*> nodes = cluster.list_nodes(NodeType::kStorage);
    if (nodes.size() < 6 || nodes[4]->rack != "rack1" || nodes[5]->rack != "rack2") {
      return;
    }
    for (std::uint64_t count = random.generate_below(4); count > 0; --count) {
      cluster.crash_node(*nodes[count - 1], CrashMode::kProcessKill);
      simulator.run_for(15s);
    }
  }

  void replace_etcd(const KeyValueList& contents, absl::FunctionRef<void()> change_nodes) {
    server_.set_available(false);
    simulator.run_for(4s);
    change_nodes();
    server_.replace_contents(contents);
    server_.set_available(true);
    if (random.generate_bool(0.5)) {
      restart_nodes(NodeType::kManager);
    }
    if (random.generate_bool(0.3)) {
      restart_nodes(NodeType::kHost);
    }
    simulator.run_for(3s);
  }

  // Either the state directories are not mounted, or half of the storage nodes are down.
  Status hide_evidence() {
    simulator.run_for(2s);
    replace_etcd(make_empty_etcd(), [this] {
      intact_etcd_ = server_.read_prefix("");
      const std::vector<SimulatedNode*> nodes = cluster.list_nodes(NodeType::kStorage);
      if (random.generate_bool(0.6)) {
        restart_nodes(NodeType::kStorage, /*exchanges_journals=*/true);
        exchange_host_journals();
        return;
      }
      are_host_journals_absent_ = false;
      for (SimulatedNode* node : nodes) {
        cluster.start_node(*node);
      }
      for (std::size_t index = nodes.size() / 2; index < nodes.size(); ++index) {
        cluster.crash_node(*nodes[index], CrashMode::kProcessKill);
        restore_.add_lost_nodes(nodes[index]->name);
        restore_.set_accept_metadata_loss(true);
      }
    });
    return {};
  }

  void return_evidence() {
    const bool has_lost_nodes = !restore_.lost_nodes().empty();
    const auto return_nodes = [&] { restart_nodes(NodeType::kStorage, !has_lost_nodes); };
    restore_.clear_lost_nodes();
    simulator.run_for(2s);
    const std::uint64_t choice = are_host_journals_absent_ ? 2 : random.generate_below(4);
    if (choice == 0) {
      replace_etcd(intact_etcd_, [&] { restart_nodes(NodeType::kStorage); });
    } else if (choice == 1) {
      replace_etcd(random.generate_bool(0.5) ? intact_etcd_ : make_empty_etcd(), return_nodes);
      has_lost_commands = !has_lost_nodes;
      has_lost_deletion = has_lost_commands && deletion_count > 0;
    } else {
      return_nodes();
      exchange_host_journals();
    }
  }

  Status restore_metadata() {
    if (random.generate_bool(0.3)) {
      const auto interrupted = cluster.call_manager(&Manager::restore_metadata, restore_, 15s);
      const Revision revision =
          server_.get_revision() + static_cast<Revision>(random.generate_between(1, 5));
      simulator.run_until(
          [&] { return server_.get_revision() >= revision || interrupted.is_ready(); }, 12s);
      restart_nodes(NodeType::kManager);
    }
    const auto response = call_manager(&Manager::restore_metadata, restore_);
    RETURN_IF_ERROR(response);
    simulator.run_for(5s);
    return {};
  }

  SimulatedMetadataServer& server_ = cluster.get_metadata_server();
  api::RestoreMetadataRequest restore_;
  KeyValueList intact_etcd_;
  // etcd is then not lost again, since no node would remain as a witness.
  bool are_host_journals_absent_ = false;
  std::map<std::string, std::string> absent_journals_;
};

TEST(RandomRestoreTest, LiftKeepsTheDataAndTheCommandsOfBothHistories) {
  expect_seeds_pass([](std::uint64_t seed) { return LiftScenario(seed).run_scenario(); });
}

TEST(RandomRestoreTest, RepeatedRefusalsAreLiftedInAnyOrder) {
  expect_seeds_pass([](std::uint64_t seed) { return LiftScenario(seed).run_repeated_refusals(); });
}

}  // namespace
}  // namespace twinblk
