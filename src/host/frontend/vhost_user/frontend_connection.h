#pragma once

#include <sys/socket.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <optional>

#include "host/frontend/vhost_user/holder/connection_settings.h"
#include "host/frontend/vhost_user/ring/guest_memory.h"

namespace twinblk::vhost_user {

// Memory that all processes with the connection share, so it is current when one is killed. A later
// release must accept this layout.
struct ConnectionState {
  // The host process whose holder has the current settings, and may therefore take over; or zero.
  std::atomic<ConnectionId> held_id;
  std::atomic<std::uint64_t> offered_size_bytes;  // For the next read of the configuration.
  // What the frontend has last read. After a reconnect that is unknown, which is zero.
  std::atomic<std::uint64_t> reported_size_bytes;
  std::atomic<bool> had_earlier_connection;  // The frontend's process, to this export.
  std::atomic<bool> has_sent_message;
  std::atomic<bool> has_skipped_negotiation;
  std::atomic<bool> has_new_inflight_region;  // It was created here, as after a device reset.
  std::atomic<bool> has_started_ring;
  // The frontend has reconnected while it was logging, and has discarded the earlier log.
  std::atomic<bool> has_lost_log;
  // The frontend has started its rings when it reconnected, which QEMU also does for a stopped
  // guest, and the guest has submitted no request since.
  std::atomic<bool> may_be_stopped;
  std::atomic<bool> is_waiting;  // For another frontend of the export.
  // msg_len is not zero from the reply to a message until that message has left the socket. The
  // kernel stores it in the call that sends the reply.
  mmsghdr reply;
  std::array<char, 108> export_path;
  std::atomic<std::uint8_t> device_status;
  // The frontend may be a migration's destination, and no kGetStatus has found its rings confirmed.
  std::atomic<bool> may_have_stale_memory;
  // From the rings, until the frontend reads a new size and interrupts the guest. Zero if the guest
  // knows `reported_size_bytes`.
  std::atomic<std::uint16_t> restored_size_tag;

  void restore_size_tag(std::optional<std::uint16_t> tag) {
    restored_size_tag = tag.value_or(restored_size_tag);
  }
  std::uint16_t get_guest_size_tag() const {
    return restored_size_tag != 0 ? restored_size_tag.load() : make_size_tag(reported_size_bytes);
  }
};

// The state file's size is its version. Another layout needs another size, and is only for the
// connections that begin once the cluster version allows it. Guests keep this one for years.
static_assert(sizeof(ConnectionState) == 208);

struct Reply {
  std::string payload;
  FileDescriptor descriptor;
  bool is_payload_withheld = false;  // The frontend gets only the header, and waits until it exits.
};

// The control protocol of one connection, which a host and a holder serve in turns. A message stays
// in the socket until its effects are shared and its reply is sent, and applying it twice equals
// applying it once. So the serving process may be killed anywhere.
class FrontendConnection {
 public:
  static Result<FrontendConnection> create(int socket, const std::filesystem::path& export_path);
  // Takes the settings of another process, and does not access the socket.
  static Result<FrontendConnection> restore(Settings settings);

  // Call it first, once no other process serves the connection.
  Status start_serving();
  // Returns the next message, or nothing if it is incomplete. Call finish_message() before the
  // next.
  Result<std::optional<Message>> peek_message();
  // Updates the settings, and returns the reply unless it is an acknowledgement. It does not access
  // shared memory of the frontend, and does not accept kGetRingBase.
  Result<std::optional<Reply>> apply_message(const Message& message);
  // Some frontends reset a device by disabling its rings, and then configure them again. If
  // `message` shows that, this removes the rings' settings and returns true. The guest has reused
  // their memory.
  bool forget_reset_rings(const Message& message);
  // The equivalent of apply_message() for kGetRingBase, after the ring has stopped at `position`.
  Reply record_ring_stop(RingState position);
  Status finish_message(const MessageHeader& header, std::optional<Reply> reply,
                        bool is_accepted = true);

  // True while each reply carries this end of the socket. QEMU keeps that descriptor, so it sees no
  // close when the servers end, and cannot resume its guest unchecked. Do not shut the socket down
  // or reject a message, because QEMU resumes the guest after either.
  bool is_pinned() const;

  int get_socket() const { return find_setting({kSocketSetting})->descriptor->get(); }
  ConnectionState& get_state() const {
    return *reinterpret_cast<ConnectionState*>(state_memory_->get_bytes().data());
  }
  const Settings& get_settings() const { return settings_; }
  const Setting* find_setting(SettingSlot slot) const;
  // Returns zeroes if the slot is empty or has another size.
  template <typename T>
  T decode_setting(SettingSlot slot) const {
    const Setting* setting = find_setting(slot);
    const auto value = Message{.payload = setting ? setting->payload : ""}.decode_payload<T>();
    return value.is_ok() ? *value : T();
  }
  bool has_setting(MessageType type) const;
  // Returns zero without an inflight region.
  std::uint64_t get_inflight_inode() const;
  // Returns null without a setting of `type`, which is kSetInflightRegion or kSetLogBase.
  Result<std::shared_ptr<SharedMapping>> map_setting_file(MessageType type) const;
  // Returns the settings that have changed since the previous call.
  Settings take_changes() { return std::exchange(changes_, {}); }

 private:
  Status record_message(const Message& message);
  template <typename Payload>
  Status record_setting(const Message& message, std::size_t descriptor_count,
                        std::uint32_t index = 0);
  void forget_stopped_device();
  void forget_settings_from(SettingSlot first_slot);
  Status record_features(const Message& message, std::uint64_t offered_features);
  Status record_ring_eventfd(const Message& message);
  Status record_memory_table(const Message& message);
  Status add_region(const MemoryRegion& region, int descriptor);
  // Without `guest_address`, it finds an empty slot.
  std::optional<SettingSlot> find_region_slot(std::optional<std::uint64_t> guest_address) const;
  void change_setting(SettingSlot slot, Setting setting);
  Result<std::optional<Reply>> read_config(const Message& message) const;
  Result<std::optional<Reply>> read_device_status(const Message& message) const;
  Result<bool> has_unconfirmed_ring() const;
  Result<std::uint16_t> read_used_flags(std::uint32_t index) const;
  bool has_protocol_feature(std::uint64_t feature) const;
  Status consume_message() const;

  Settings settings_;
  Settings changes_;
  std::shared_ptr<SharedMapping> state_memory_;
  MessageReader reader_{/*should_peek=*/true};
};

// Decodes the payload of a message whose `index` names a queue.
template <typename Payload>
Result<Payload> decode_ring_payload(const Message& message) {
  Result<Payload> payload = message.decode_payload<Payload>();
  if (payload.is_ok() && payload->index >= kMaxQueueCount) {
    return make_error(ErrorCode::kInvalidArgument, "queue_index={} is not below {}", payload->index,
                      kMaxQueueCount);
  }
  return payload;
}

// Maps the file of a kSetInflightRegion or a kSetLogBase message.
Result<std::shared_ptr<SharedMapping>> map_message_file(
    const Message& message, const std::shared_ptr<MappingBudget>& budget);

}  // namespace twinblk::vhost_user
