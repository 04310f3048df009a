#include "fuzz_targets.h"
#include "host/frontend/memory_volume.h"
#include "host/frontend/nbd/nbd_server.h"
#include "host/frontend/nbd/protocol.h"
#include "scripted_network.h"
#include "support/simulator/simulator.h"

namespace twinblk {
namespace {

using namespace nbd;

// MemoryVolume aborts on a request that violates the BlockVolume contract.
bool run_nbd_server(std::string_view input) {
  Simulator simulator;
  SimulatedEventLoop loop(simulator);
  ScriptedNetwork network(input);
  MemoryVolume volume(8 * kGiB);
  const std::unique_ptr<Export> server =
      create_nbd_server(loop, *network.listen(""), "disk", volume);
  volume.set_stalled(input.size() % 2 == 0);
  network.deliver_stream();
  simulator.run_for(std::chrono::milliseconds(1));
  volume.set_stalled(false);
  simulator.run_for(std::chrono::milliseconds(1));
  CHECK(network.is_stream_closed(), "the connection is open after the end of its input");
  return volume.get_request_count() > 0;
}

template <typename... Parts>
std::string encode_option(std::uint32_t option, const Parts&... parts) {
  const auto length = static_cast<std::uint32_t>((get_wire_bytes(parts).size() + ... + 0));
  return copy_to_string(encode_message(OptionHeader{.option = option, .length = length}, parts...));
}

}  // namespace

FuzzTarget create_nbd_server_target() {
  const std::string name = "disk";
  const std::string start =
      "\x05" + copy_to_string(encode_message(Uint32(kHandshakeFixedNewstyle)));
  const std::string options =
      encode_option(kOptionList) + encode_option(kOptionStructuredReply) +
      encode_option(kOptionListMetaContext, Uint32(0), Uint32(0)) +
      encode_option(kOptionSetMetaContext, Uint32(4), name, Uint32(1), Uint32(15),
                    kAllocationContext) +
      encode_option(kOptionInfo, Uint32(0), Uint16(0)) +
      encode_option(kOptionGo, Uint32(4), name, Uint16(1), Uint16(kInfoName));
  const std::string requests = copy_to_string(encode_message(
      RequestHeader{.flags = kFlagFua, .type = kCommandWrite, .offset = 4094, .length = 4}, name,
      RequestHeader{.type = kCommandRead, .offset = 4000, .length = 512},
      RequestHeader{.type = kCommandBlockStatus, .length = 65536},
      RequestHeader{.flags = kFlagRequestOne, .type = kCommandBlockStatus, .length = kGiB},
      RequestHeader{.type = kCommandTrim, .length = 4096},
      RequestHeader{.flags = kFlagNoHole, .type = kCommandWriteZeroes, .offset = 1, .length = kGiB},
      RequestHeader{.type = kCommandFlush}, RequestHeader{.type = kCommandDisconnect}));
  return {.name = "nbd_server",
          .run_input = run_nbd_server,
          .seed_inputs = {start + options + requests,
                          start + encode_option(kOptionExportName, name) + requests,
                          start + encode_option(kOptionAbort)}};
}

}  // namespace twinblk
