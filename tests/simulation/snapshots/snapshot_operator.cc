#include "simulation/snapshots/snapshot_operator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "manager/store/image_table.h"
#include "simulation/snapshots/operator_command.h"
#include "support/cluster/volume_records.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using namespace std::chrono_literals;

// An export gets another path when the injector replaces its machine.
constexpr Duration kReattachInterval = 30s;

// The simulated paths have no other character that a URI encodes.
std::string get_socket_path(const std::string& nbd_uri) {
  std::string path = nbd_uri.substr(nbd_uri.find('=') + 1);
  const std::size_t position = path.find("%40");
  return position == std::string::npos ? path : path.replace(position, 3, "@");
}

Status compare_contents(const std::string& name, const Buffer& actual, const Buffer& expected) {
  const auto mismatch = std::ranges::mismatch(actual.get_bytes(), expected.get_bytes());
  if (mismatch.in1 != actual.get_bytes().end() || mismatch.in2 != expected.get_bytes().end()) {
    return make_error(ErrorCode::kCorruption, "{} differs from the model at offset={}", name,
                      mismatch.in1 - actual.get_bytes().begin());
  }
  return {};
}

// Truncates the copy, or pads it with zeroes.
Buffer copy_with_size(const Buffer& contents, std::uint64_t size_bytes) {
  Buffer copy = Buffer::allocate_zeroed(size_bytes);
  std::ranges::copy(contents.get_bytes().first(std::min(size_bytes, contents.get_size())),
                    copy.get_mutable_bytes().begin());
  return copy;
}

Future<Result<BufferList>> modify_range(BlockVolume& volume, ByteRange range, Buffer data) {
  const Status status = co_await volume.modify_range(range, std::move(data), SubmitterId::kNone);
  CO_RETURN_IF_ERROR(status);
  co_return BufferList();
}

// The injector's images and their clones keep snapshots too. It is unlimited while etcd has any
// record of a snapshot.
std::size_t count_needed_snapshots(SimulatedCluster& cluster, std::uint64_t volume_id) {
  const SimulatedMetadataServer& etcd = cluster.get_metadata_server();
  if (!etcd.read_prefix("snapshot").entries.empty()) {
    return SIZE_MAX;
  }
  std::set<std::uint64_t> ids;
  for (const proto::VolumeRecord& record : read_volume_records(cluster)) {
    if (record.parent().volume_id() == volume_id) {
      ids.insert(record.parent().snapshot_id());
    }
  }
  for (const KeyValue& entry : etcd.read_prefix(std::string(kImageKeyPrefix)).entries) {
    const proto::ImageRecord record = *parse_record<proto::ImageRecord>(entry);
    if (record.source_volume_id() == volume_id) {
      ids.insert(record.image().id());
    }
  }
  return ids.size();
}

using SharedPromise = std::shared_ptr<Promise<Result<BufferList>>>;

Future<> forward_result(Future<Result<BufferList>> request, SharedPromise promise) {
  Result<BufferList> result = co_await request;
  promise->set_value(std::move(result));
}

}  // namespace

std::string get_volume_name(const std::string& snapshot_name) {
  return snapshot_name.substr(0, snapshot_name.find('@'));
}

template <typename Request, typename Response>
Future<Status> SnapshotOperator::run_named_command(
    SimulatedCluster::AdminMethod<Request, Response> method, std::string name) {
  Request request;
  request.set_name(name);
  const Result<Response> response = co_await run_command(cluster_, method, request);
  co_return response.get_status();
}

std::string SnapshotOperator::choose_host() {
  const std::vector<SimulatedNode*> hosts = cluster_.list_nodes(NodeType::kHost);
  return random_.choose_element(hosts)->name;
}

Future<Result<BufferList>> SnapshotOperator::call_export(std::string path, ExportRequest request) {
  Status error(ErrorCode::kTimeout, "it has no listener or does not answer");
  TimePoint attach_time = loop_.get_time();
  for (const TimePoint deadline = loop_.get_time() + kCommandTimeout;
       loop_.get_time() < deadline;) {
    if (loop_.get_time() > attach_time + kReattachInterval) {
      const Result<std::string> new_path = co_await attach_commands_.at(path)();
      CO_RETURN_IF_ERROR(new_path);
      path = *new_path;
      attach_time = loop_.get_time();
    }
    const auto promise = std::make_shared<Promise<Result<BufferList>>>();
    Future<Result<BufferList>> result = promise->get_future();
    cluster_.get_sockets().start_client(path, [=](EventLoop& /*loop*/, BlockVolume& volume) {
      return forward_result(request(volume), promise);
    });
    // The socket owns the other references to the promise.
    do {
      Future<> timer = loop_.sleep_for(kRetryInterval);
      co_await wait_for_any(result, timer);
    } while (!result.is_ready() && promise.use_count() > 1 && loop_.get_time() < deadline);
    if (result.is_ready()) {
      error = result.get_value().get_status();
      if (error.get_code() != ErrorCode::kRefused) {
        co_return result.take_value();
      }
      co_await loop_.sleep_for(kRetryInterval);
    }
  }
  co_return make_error(error.get_code(), "export {}: {}", path, error);
}

Future<Result<Buffer>> SnapshotOperator::read_export(std::string path) {
  ExportRequest read = [](BlockVolume& volume) {
    return volume.read({0, volume.get_size_bytes()});
  };
  const Result<BufferList> buffers = co_await call_export(std::move(path), std::move(read));
  CO_RETURN_IF_ERROR(buffers);
  co_return concatenate_buffers(*buffers);
}

Future<Status> SnapshotOperator::create_snapshots(std::vector<std::string> names) {
  api::CreateSnapshotsRequest request;
  std::map<std::string, Snapshot> created;
  for (const std::string& name : names) {
    request.add_names(name);
    Snapshot& snapshot = created[name];
    const auto& volumes = scenario_.get_volumes();
    const auto source =
        std::ranges::find(volumes, get_volume_name(name), &VolumeWorkload::get_name);
    if (source == volumes.end()) {
      snapshot.contents = own_volumes_.at(get_volume_name(name));
    } else {
      snapshot.source = source->get();
      snapshot.interval.start_time = snapshot.source->get_history().advance_time();
    }
  }
  const auto response = co_await run_command(cluster_, &Manager::create_snapshots, request);
  CO_RETURN_IF_ERROR(response);
  for (auto& [name, snapshot] : created) {
    if (snapshot.source != nullptr) {
      snapshot.interval.end_time = snapshot.source->get_history().advance_time();
    }
  }
  snapshots_.merge(created);
  co_return Status();
}

Future<Result<std::string>> SnapshotOperator::attach_snapshot(std::string name, std::string host) {
  api::AttachSnapshotRequest request;
  request.set_name(name);
  request.set_host(host);
  const auto response = co_await run_command(cluster_, &Manager::attach_snapshot, request);
  CO_RETURN_IF_ERROR(response);
  const std::string path = get_socket_path(response->nbd_uri());
  attach_commands_.try_emplace(path, [=, this] { return attach_snapshot(name, host); });
  co_return path;
}

Future<Status> SnapshotOperator::detach_snapshot(std::string name, std::string host) {
  api::DetachSnapshotRequest request;
  request.set_name(name);
  request.set_host(host);
  const auto response = co_await run_command(cluster_, &Manager::detach_snapshot, request);
  co_return response.get_status();
}

Future<Result<Buffer>> SnapshotOperator::read_snapshot(std::string name) {
  const std::string host = choose_host();
  const Result<std::string> path = co_await attach_snapshot(name, host);
  CO_RETURN_IF_ERROR(path);
  Result<Buffer> contents = co_await read_export(*path);
  CO_RETURN_IF_ERROR(contents);
  const Status status = co_await detach_snapshot(name, host);
  CO_RETURN_IF_ERROR(status);
  co_return contents;
}

Future<Status> SnapshotOperator::verify_snapshots(std::vector<std::string> names) {
  Duration latest_write_start{0};
  std::vector<const Snapshot*> unchecked;
  for (const std::string& name : names) {
    const Result<Buffer> contents = co_await read_snapshot(name);
    CO_RETURN_IF_ERROR(contents);
    Snapshot& snapshot = snapshots_.at(name);
    if (snapshot.contents.is_empty()) {
      snapshot.contents = *contents;
      unchecked.push_back(&snapshot);
      latest_write_start = std::max(
          latest_write_start, snapshot.source->get_history().find_latest_write_start(*contents));
    }
    CO_RETURN_IF_ERROR(compare_contents(name, *contents, snapshot.contents));
  }
  for (const Snapshot* snapshot : unchecked) {
    COUNT_PROBE("operator.snapshot_checked");
    VolumeHistory& history = snapshot->source->get_history();
    SnapshotInterval interval = snapshot->interval;
    interval.start_time =
        std::max(interval.start_time, history.convert_to_logical_time(latest_write_start));
    interval.end_time = std::max(interval.end_time, interval.start_time);
    history.complete_snapshot(interval, snapshot->contents);
  }
  co_return Status();
}

Future<Status> SnapshotOperator::verify_diff(std::string name, std::string base) {
  api::DiffSnapshotRequest request;
  request.set_name(name);
  request.set_since(base);
  const auto response = co_await run_command(cluster_, &Manager::diff_snapshot, request);
  CO_RETURN_IF_ERROR(response);
  const Buffer& expected = snapshots_.at(name).contents;
  Buffer restored =
      copy_with_size(base.empty() ? Buffer() : snapshots_.at(base).contents, expected.get_size());
  for (const api::SnapshotExtent& extent : response->extents()) {
    const Buffer source = expected.get_slice(extent.offset_bytes(), extent.size_bytes());
    const Buffer data = extent.is_zero() ? Buffer::allocate_zeroed(source.get_size()) : source;
    std::ranges::copy(data.get_bytes(),
                      restored.get_mutable_bytes().subspan(extent.offset_bytes()).begin());
  }
  co_return compare_contents(fmt::format("the diff of {} since {}", name, base), restored,
                             expected);
}

Future<Status> SnapshotOperator::verify_listing() {
  std::multiset<std::string> names;
  api::ListSnapshotsRequest request;
  request.set_page_size(2);
  do {
    const auto page = co_await run_command(cluster_, &Manager::list_snapshots, request);
    CO_RETURN_IF_ERROR(page);
    for (const api::Snapshot& snapshot : page->snapshots()) {
      names.insert(snapshot.name());
    }
    request.set_page_token(page->next_page_token());
  } while (!request.page_token().empty());
  if (!std::ranges::equal(names, std::views::keys(snapshots_))) {
    co_return make_error(ErrorCode::kInternal, "the list has [{}], but the model has {} snapshots",
                         fmt::join(names, ", "), snapshots_.size());
  }
  co_return Status();
}

Future<Status> SnapshotOperator::delete_snapshot(std::string name) {
  snapshots_.erase(name);
  return run_named_command(&Manager::delete_snapshot, std::move(name));
}

Future<Status> SnapshotOperator::create_volume(std::string name, std::uint64_t size_bytes,
                                               bool is_unencrypted) {
  own_volumes_[name] = Buffer::allocate_zeroed(size_bytes);
  return create_clone(std::move(name), "", is_unencrypted);
}

Future<Status> SnapshotOperator::create_clone(std::string name, std::string snapshot_name,
                                              bool is_unencrypted) {
  if (!snapshot_name.empty()) {
    own_volumes_[name] = snapshots_.at(snapshot_name).contents;
  }
  api::CreateVolumeRequest request;
  request.set_name(name);
  request.set_size_bytes(own_volumes_.at(name).get_size());
  request.set_paid_iops(1000);
  request.set_snapshot(snapshot_name);
  request.set_is_unencrypted(is_unencrypted);
  const auto response = co_await run_command(cluster_, &Manager::create_volume, request);
  co_return response.get_status();
}

Future<Result<std::string>> SnapshotOperator::attach_volume(std::string name, std::string host) {
  api::AttachVolumeRequest request;
  request.set_name(name);
  request.set_host(host);
  const auto response = co_await run_command(cluster_, &Manager::attach_volume, request);
  CO_RETURN_IF_ERROR(response);
  const std::string path = get_socket_path(response->nbd_uri());
  attach_commands_.try_emplace(path, [=, this] { return attach_volume(name, host); });
  co_return path;
}

Future<Status> SnapshotOperator::modify_volume(std::string name, std::vector<ByteRange> ranges,
                                               bool is_discard) {
  const Result<std::string> path = co_await attach_volume(name, choose_host());
  CO_RETURN_IF_ERROR(path);
  Buffer contents = Buffer::copy_from(own_volumes_.at(name).get_bytes());
  for (const ByteRange& range : ranges) {
    const Buffer data = is_discard ? Buffer::allocate_zeroed(range.size_bytes)
                                   : encode_contents(/*volume_salt=*/0, ++last_content_id_, range);
    ExportRequest request = [range, payload = is_discard ? Buffer() : data](BlockVolume& volume) {
      return modify_range(volume, range, payload);
    };
    const Result<BufferList> result = co_await call_export(*path, std::move(request));
    CO_RETURN_IF_ERROR(result);
    std::ranges::copy(data.get_bytes(), contents.get_mutable_bytes().subspan(range.offset).begin());
  }
  own_volumes_[name] = std::move(contents);
  co_return co_await run_named_command(&Manager::detach_volume, name);
}

Future<Status> SnapshotOperator::revert_volume(std::string snapshot_name) {
  api::RevertVolumeRequest request;
  request.set_name(get_volume_name(snapshot_name));
  request.set_snapshot_name(snapshot_name.substr(request.name().size() + 1));
  Buffer& contents = own_volumes_.at(request.name());
  contents = copy_with_size(snapshots_.at(snapshot_name).contents, contents.get_size());
  const auto response = co_await run_command(cluster_, &Manager::revert_volume, request);
  co_return response.get_status();
}

Future<Status> SnapshotOperator::flatten_volume(std::string name) {
  return run_named_command(&Manager::flatten_volume, std::move(name));
}

Future<Status> SnapshotOperator::grow_volume(std::string name, std::uint64_t added_bytes) {
  Buffer& contents = own_volumes_.at(name);
  contents = copy_with_size(contents, contents.get_size() + added_bytes);
  api::UpdateVolumeRequest request;
  request.set_name(name);
  request.set_size_bytes(contents.get_size());
  const auto response = co_await run_command(cluster_, &Manager::update_volume, request);
  co_return response.get_status();
}

Future<Status> SnapshotOperator::try_encryption(std::string name) {
  const Result<std::string> path = co_await attach_volume(name, choose_host());
  CO_RETURN_IF_ERROR(path);
  api::EncryptVolumeRequest request;
  request.set_name(name);
  auto call =
      cluster_.call_manager(&Manager::encrypt_volume, request, random_.generate_duration(1ms, 5s));
  const Result<api::Volume> volume = co_await call;
  if (volume.is_ok()) {
    COUNT_PROBE("operator.volume_encrypted");
  }
  co_return co_await run_named_command(&Manager::detach_volume, name);
}

Future<Status> SnapshotOperator::verify_volume(std::string name) {
  const Result<std::string> path = co_await attach_volume(name, choose_host());
  CO_RETURN_IF_ERROR(path);
  const Result<Buffer> contents = co_await read_export(*path);
  CO_RETURN_IF_ERROR(contents);
  CO_RETURN_IF_ERROR(compare_contents(name, *contents, own_volumes_.at(name)));
  co_return co_await run_named_command(&Manager::detach_volume, name);
}

Future<Status> SnapshotOperator::delete_volume(std::string name) {
  own_volumes_.erase(name);
  deleted_volume_names_.insert(name);
  std::erase_if(snapshots_,
                [&](const auto& entry) { return get_volume_name(entry.first) == name; });
  return run_named_command(&Manager::delete_volume, std::move(name));
}

Future<Status> SnapshotOperator::wait_for_removals() {
  std::string remaining_key;
  for (const TimePoint deadline = loop_.get_time() + kCommandTimeout;
       loop_.get_time() < deadline;) {
    // It is the prefix of all keys about snapshots.
    KeyValueList list = cluster_.get_metadata_server().read_prefix("snapshot");
    if (list.entries.empty()) {
      list = cluster_.get_metadata_server().read_prefix("pending_tombstones/");
    }
    remaining_key = list.entries.empty() ? "" : list.entries[0].key;
    for (const proto::VolumeRecord& record : read_volume_records(cluster_)) {
      if (record.deletion_phase() != proto::VolumeRecord::NOT_DELETED &&
          deleted_volume_names_.contains(record.name())) {
        remaining_key = record.ShortDebugString();
      }
    }
    if (remaining_key.empty()) {
      co_return Status();
    }
    co_await loop_.sleep_for(1s);
  }
  co_return make_error(ErrorCode::kTimeout, "etcd keeps {}", remaining_key);
}

Future<Status> SnapshotOperator::verify_and_delete_all() {
  Status status = co_await verify_listing();
  while (status.is_ok() && !snapshots_.empty()) {
    const std::vector<std::string> names{snapshots_.begin()->first};
    status = co_await verify_snapshots(names);
    CO_RETURN_IF_ERROR(status);
    status = co_await delete_snapshot(names[0]);
  }
  while (status.is_ok() && !own_volumes_.empty()) {
    const std::string name = own_volumes_.begin()->first;
    status = co_await verify_volume(name);
    CO_RETURN_IF_ERROR(status);
    status = co_await delete_volume(name);
  }
  CO_RETURN_IF_ERROR(status);
  status = co_await wait_for_removals();
  CO_RETURN_IF_ERROR(status);
  co_return co_await check_volumes();
}

Future<Status> SnapshotOperator::check_volumes() {
  for (const proto::VolumeRecord& record : read_volume_records(cluster_)) {
    const bool is_own = own_volumes_.contains(record.name());
    if (!is_own && std::ranges::count(scenario_.get_volumes(), record.name(),
                                      &VolumeWorkload::get_name) == 0) {
      continue;
    }
    api::CheckVolumeRequest request;
    request.set_name(record.name());
    const auto check = co_await run_command(cluster_, &Manager::check_volume, request);
    CO_RETURN_IF_ERROR(check);
    if (!check->is_consistent() ||
        check->snapshot_count() > count_needed_snapshots(cluster_, record.id())) {
      co_return make_error(ErrorCode::kCorruption, "{}", check->ShortDebugString());
    }
  }
  co_return Status();
}

}  // namespace twinblk
