#pragma once

// The settings of a connection are the frontend's messages that are still in effect. A process that
// applies them in slot order has the frontend's device.
// docs/reference/formats/connection-handover.md has the messages that pass them between processes.

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "host/frontend/vhost_user/message.h"

namespace twinblk::vhost_user {

// Messages between a host and a holder.
inline constexpr MessageType kSetSetting{0xf0};
inline constexpr MessageType kServeConnection{0xf1};
// Settings that no frontend sends: its socket, and the file with the ConnectionState.
inline constexpr MessageType kSocketSetting{0xf2};
inline constexpr MessageType kStateSetting{0xf3};

// A random number that a host process gives a connection. It is never zero.
enum class ConnectionId : std::uint64_t {};

struct SettingSlot {
  // The order of QEMU's start: memory, the rings' parameters, their starts, and their enabling.
  bool operator<(const SettingSlot& other) const;

  MessageType type{};
  std::uint32_t index = 0;  // Of the ring or the memory region.
};

struct Setting {
  bool is_empty() const { return payload.empty() && !descriptor; }

  std::string payload;
  std::shared_ptr<const FileDescriptor> descriptor;
};

// In a list of changes, an empty setting is a removal.
using Settings = std::map<SettingSlot, Setting>;

struct SettingHeader {
  ConnectionId connection_id{};
  SettingSlot slot;
};

// Returns a setting with a duplicate of `descriptor`, or with none if that is negative.
Result<Setting> make_setting(std::string payload, int descriptor);
// Returns the message that has the effect of `setting`.
Result<Message> make_message(MessageType type, const Setting& setting);
void store_setting(Settings& settings, SettingSlot slot, Setting setting);

// Sends and removes the first of `unsent` until none remains, or `socket` is full or closed.
Status send_settings(int socket, ConnectionId connection_id, Settings& unsent);
// Applies a kSetSetting message.
Status receive_setting(Message& message, Settings& settings);

}  // namespace twinblk::vhost_user
