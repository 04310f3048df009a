#include "host/frontend/vhost_user/holder/connection_settings.h"

#include <algorithm>
#include <array>

namespace twinblk::vhost_user {
namespace {

using enum MessageType;

// The types from kAddMemoryRegion on have one slot for each index.
constexpr std::array kSlotOrder{
    kSocketSetting,     kStateSetting, kSetProtocolFeatures, kSetFeatures, kSetBackendChannel,
    kSetInflightRegion, kSetLogBase,   kAddMemoryRegion,     kSetRingSize, kSetRingBase,
    kSetRingAddresses,  kSetRingCall,  kSetRingError,        kSetRingKick, kSetRingEnable};
static_assert(kMaxRegionCount == kMaxQueueCount);

std::ptrdiff_t get_rank(MessageType type) {
  return std::ranges::find(kSlotOrder, type) - kSlotOrder.begin();
}

bool is_valid_slot(SettingSlot slot) {
  const std::ptrdiff_t rank = get_rank(slot.type);
  return rank < std::ssize(kSlotOrder) &&
         slot.index < (rank < get_rank(kAddMemoryRegion) ? 1 : kMaxQueueCount);
}

}  // namespace

bool SettingSlot::operator<(const SettingSlot& other) const {
  return type == other.type ? index < other.index : get_rank(type) < get_rank(other.type);
}

Result<Setting> make_setting(std::string payload, int descriptor) {
  if (descriptor < 0) {
    return Setting{std::move(payload)};
  }
  Result<FileDescriptor> duplicate = duplicate_descriptor(descriptor);
  RETURN_IF_ERROR(duplicate);
  return Setting{std::move(payload), std::make_shared<FileDescriptor>(*std::move(duplicate))};
}

Result<Message> make_message(MessageType type, const Setting& setting) {
  Message message{.header = {type}, .payload = setting.payload};
  if (setting.descriptor) {
    Result<FileDescriptor> duplicate = duplicate_descriptor(setting.descriptor->get());
    RETURN_IF_ERROR(duplicate);
    message.descriptors.push_back(*std::move(duplicate));
  }
  return message;
}

void store_setting(Settings& settings, SettingSlot slot, Setting setting) {
  if (setting.is_empty()) {
    settings.erase(slot);
  } else {
    settings[slot] = std::move(setting);
  }
}

Status send_settings(int socket, ConnectionId connection_id, Settings& unsent) {
  for (; !unsent.empty(); unsent.erase(unsent.begin())) {
    const auto& [slot, setting] = *unsent.begin();
    RETURN_IF_ERROR(send_message(
        socket, kSetSetting, 0,
        encode_payload(SettingHeader{connection_id, slot}) + setting.payload,
        setting.descriptor ? std::vector{setting.descriptor->get()} : std::vector<int>()));
  }
  return {};
}

Status receive_setting(Message& message, Settings& settings) {
  const auto header = message.decode_part<SettingHeader>(0);
  RETURN_IF_ERROR(header);
  if (!is_valid_slot(header->slot)) {
    return make_error(ErrorCode::kInvalidArgument, "no setting has type={} and index={}",
                      to_integer(header->slot.type), header->slot.index);
  }
  Setting setting{message.payload.substr(sizeof(SettingHeader))};
  if (!message.descriptors.empty()) {
    RETURN_IF_ERROR(message.require_descriptor_count(1));
    setting.descriptor = std::make_shared<FileDescriptor>(std::move(message.descriptors.front()));
  }
  store_setting(settings, header->slot, std::move(setting));
  return {};
}

}  // namespace twinblk::vhost_user
