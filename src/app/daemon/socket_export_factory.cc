#include "app/daemon/socket_export_factory.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>
#include <tuple>

#include "app/daemon/config/value_parsers.h"
#include "host/frontend/export_socket.h"
#include "host/frontend/nbd/nbd_server.h"
#include "host/frontend/vhost_user/holder/frontend_record.h"
#include "host/frontend/vhost_user/vhost_user_server.h"
#include "io/net/unix_socket.h"

namespace twinblk {
namespace {

// Of each shard, and of all earlier processes together.
constexpr std::size_t kMaxMarkerCount = 256;

struct CombinedExport final : Export {
  bool has_connections() const override {
    return nbd->has_connections() || vhost_user->has_connections();
  }
  bool has_dependent_guest() const override { return vhost_user->has_dependent_guest(); }
  std::string describe_guest_problem() const override {
    return vhost_user->describe_guest_problem();
  }
  bool may_peer_access(ByteRange range) override {
    return connections->may_access_range(range, nullptr);
  }
  void notify_end() override {
    vhost_user->notify_end();
    if (nbd->has_connections()) {
      mark_ended();
    }
  }

  std::function<void()> mark_ended;
  std::shared_ptr<ConnectionGroup> connections;
  std::unique_ptr<Export> nbd;
  std::unique_ptr<Export> vhost_user;
};

class EndedVolume final : public BlockVolume {
 public:
  explicit EndedVolume(std::uint64_t size_bytes) : size_bytes_(size_bytes) {}

  std::uint64_t get_size_bytes() const override { return size_bytes_; }
  Future<Result<BufferList>> read(ByteRange /*range*/) override { co_return error_; }
  Future<Status> write(std::uint64_t /*offset*/, Buffer /*data*/) override { co_return error_; }
  Future<Status> write_zeroes(ByteRange /*range*/) override { co_return error_; }
  Future<Result<std::vector<ByteRange>>> find_allocated_ranges(ByteRange /*range*/) override {
    co_return error_;
  }

 private:
  const Status error_{ErrorCode::kFenced, "the export has ended"};
  std::uint64_t size_bytes_;
};

std::optional<vhost_user::FrontendRecord> load_guest_record(const EarlierGuest& guest) {
  return vhost_user::load_frontend_record(guest.socket_path +
                                          std::string(vhost_user::kFrontendRecordSuffix));
}

}  // namespace

std::string make_socket_path(const std::filesystem::path& directory, const ExportName& name,
                             std::string_view suffix) {
  constexpr std::size_t kMaxPathBytes = 107;
  constexpr std::size_t kHashBytes = 12;
  static_assert(kMaxSocketDirectoryBytes + 2 * kHashBytes + std::string_view("/.nbd").size() <=
                kMaxPathBytes);
  std::string path = directory / fmt::format("{}.{}{}", name.volume_name, name.instance, suffix);
  if (path.size() <= kMaxPathBytes && parse_name(name.volume_name).is_ok()) {
    return path;
  }
  // The managers accept no volume name with a slash.
  const std::string key = name.volume_name + "/" + name.instance;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  ::SHA256(reinterpret_cast<const unsigned char*>(key.data()), key.size(), hash.data());
  return directory /
         fmt::format("{:02x}{}", fmt::join(hash.begin(), hash.begin() + kHashBytes, ""), suffix);
}

void remove_stale_export_sockets(const std::filesystem::path& directory) {
  constexpr std::array kSuffixes{kNbdSuffix, kVhostUserSuffix};
  std::multimap<std::filesystem::file_time_type, std::filesystem::path> markers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (std::ranges::count(kSuffixes, entry->path().extension().native()) != 0) {
      // A file that remains is in use or harmless.
      std::ignore = remove_stale_socket(entry->path());
    } else if (std::ranges::count(kSuffixes, entry->path().stem().extension().native()) == 0) {
      continue;
    } else if (entry->path().extension() == kEndMarkerSuffix) {
      std::error_code time_error;
      markers.emplace(entry->last_write_time(time_error), entry->path());
    } else if (entry->path().extension() == vhost_user::kFrontendRecordSuffix &&
               !vhost_user::load_frontend_record(entry->path())) {
      unlink(entry->path().c_str());
    }
  }
  // The mappings of the latest ended exports can have outlived the earlier process.
  for (; markers.size() > kMaxMarkerCount; markers.erase(markers.begin())) {
    unlink(markers.begin()->second.c_str());
  }
}

Result<std::unique_ptr<Export>> SocketExportFactory::create_export(const ExportName& name,
                                                                   BlockVolume& volume) {
  auto listener = listen_on_export_socket(loop_, get_nbd_socket_path(name), group_);
  RETURN_IF_ERROR(listener);
  if (volume.is_read_only()) {
    return create_nbd_server(loop_, *std::move(listener), name.volume_name, volume);
  }
  const auto connections = std::make_shared<ConnectionGroup>();
  auto vhost_user =
      create_vhost_user_server(loop_, get_vhost_user_socket_path(name), name.volume_name, volume,
                               connections, group_, make_export_label(name.instance));
  RETURN_IF_ERROR(vhost_user);
  auto result = std::make_unique<CombinedExport>();
  result->mark_ended = [this, path = get_nbd_socket_path(name)] { create_end_marker(path); };
  result->connections = connections;
  result->nbd =
      create_nbd_server(loop_, *std::move(listener), name.volume_name, volume, connections);
  result->vhost_user = *std::move(vhost_user);
  return result;
}

void SocketExportFactory::create_end_marker(const std::string& socket_path) {
  const std::string& path = end_markers_.emplace_back(socket_path + std::string(kEndMarkerSuffix));
  // Without it, a mapping asks a manager.
  ::mknod(path.c_str(), S_IFREG | 0600, 0);
  if (end_markers_.size() > kMaxMarkerCount) {
    ::unlink(end_markers_.front().c_str());
    end_markers_.pop_front();
  }
}

std::vector<EarlierGuest> SocketExportFactory::list_earlier_guests() const {
  const std::string prefix = make_export_label("");
  std::vector<EarlierGuest> guests;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().extension() != vhost_user::kFrontendRecordSuffix) {
      continue;
    }
    const auto record = vhost_user::load_frontend_record(entry->path());
    const std::filesystem::path socket_path = directory_ / entry->path().stem();
    if (record && record->export_label.starts_with(prefix)) {
      guests.push_back({socket_path, record->export_label.substr(prefix.size())});
    } else if (record && record->export_label.empty() && socket_path.stem().has_extension()) {
      // The name is VOLUME.INSTANCE.vhu, and no hash.
      guests.push_back({socket_path, socket_path.stem().extension().native().substr(1),
                        /*is_host_known=*/false});
    }
  }
  return guests;
}

bool SocketExportFactory::is_guest_waiting(const EarlierGuest& guest) const {
  return ::access(guest.socket_path.c_str(), F_OK) != 0 && load_guest_record(guest);
}

Future<> SocketExportFactory::fail_guest_requests(EarlierGuest guest) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(200);
  const std::optional<vhost_user::FrontendRecord> record = load_guest_record(guest);
  EndedVolume volume(record ? record->guest_size_bytes : 0);
  const auto server = create_vhost_user_server(
      loop_, guest.socket_path, std::filesystem::path(guest.socket_path).filename(), volume,
      std::make_shared<ConnectionGroup>(), group_, make_export_label(guest.instance));
  if (!server.is_ok()) {
    co_return;
  }
  while (!(*server)->has_dependent_guest() && load_guest_record(guest)) {
    co_await loop_.sleep_for(kPollInterval);
  }
  (*server)->notify_end();
  while ((*server)->has_dependent_guest()) {
    co_await loop_.sleep_for(kPollInterval);
  }
}

std::string SocketExportFactory::get_vhost_user_socket_path(const ExportName& name) const {
  return make_socket_path(directory_, name, kVhostUserSuffix);
}

std::string SocketExportFactory::get_nbd_socket_path(const ExportName& name) const {
  return make_socket_path(directory_, name);
}

}  // namespace twinblk
