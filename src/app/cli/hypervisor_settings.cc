#include "app/cli/hypervisor_settings.h"

#include <absl/strings/str_replace.h>

#include <charconv>
#include <span>
#include <vector>

#include "app/cli/output.h"
#include "base/checksum.h"

namespace twinblk {
namespace {

using Arguments = std::vector<std::string>;

std::string extract_socket_path(std::string_view nbd_uri) {
  constexpr std::string_view kParameter = "?socket=";
  const std::string_view encoded = nbd_uri.substr(nbd_uri.find(kParameter) + kParameter.size());
  std::string path;
  for (std::size_t index = 0; index < encoded.size(); ++index) {
    auto byte = static_cast<unsigned char>(encoded[index]);
    if (byte == '%' && index + 2 < encoded.size()) {
      std::from_chars(&encoded[index + 1], &encoded[index + 1] + 2, byte, 16);
      index += 2;
    }
    path.push_back(static_cast<char>(byte));
  }
  return path;
}

std::string escape_for_qemu(const std::string& text) {
  return absl::StrReplaceAll(text, {{",", ",,"}});
}

// QEMU limits node names to 31 characters, and volume names are longer.
std::string make_qemu_identifier(const std::string& name) {
  return fmt::format("twinblk-{:08x}", compute_crc32c(std::as_bytes(std::span(name))));
}

// With reconnect-delay a restart of the host stalls the guest, and with werror and rerror a longer
// outage pauses it; neither gives it an I/O error.
Arguments make_nbd_arguments(const std::string& name, const std::string& nbd_uri) {
  const std::string node_name = make_qemu_identifier(name);
  return {"-blockdev",
          fmt::format("driver=nbd,node-name={},server.type=unix,server.path={},export={},"
                      "reconnect-delay=60,open-timeout=60,cache.direct=on,discard=unmap",
                      node_name, escape_for_qemu(extract_socket_path(nbd_uri)), name),
          "-device", fmt::format("virtio-blk-pci,drive={},werror=stop,rerror=stop", node_name)};
}

// QEMU 9.2 added reconnect-ms, and 10.2 removed reconnect.
Arguments make_vhost_user_arguments(const std::string& name, const std::string& socket_path,
                                    std::string_view reconnect_option) {
  const std::string identifier = make_qemu_identifier(name);
  return {"-chardev",
          fmt::format("socket,id={},path={},{}", identifier, escape_for_qemu(socket_path),
                      reconnect_option),
          "-device", fmt::format("vhost-user-blk-pci,chardev={}", identifier)};
}

std::string make_libvirt_xml(const std::string& socket_path) {
  const std::string path = absl::StrReplaceAll(socket_path, {{"&", "&amp;"},
                                                             {"<", "&lt;"},
                                                             {"'", "&apos;"},
                                                             {"\t", "&#9;"},
                                                             {"\n", "&#10;"},
                                                             {"\r", "&#13;"}});
  return fmt::format(R"(<disk type='vhostuser' device='disk'>
  <driver name='qemu' type='raw'/>
  <source type='unix' path='{}'>
    <reconnect enabled='yes' timeout='1'/>
  </source>
  <target dev='vda' bus='virtio'/>
</disk>
)",
                     path);
}

std::string format_arguments(const Arguments& arguments) {
  return fmt::format("  {} {} \\\n  {} {}\n", arguments[0], quote_for_shell(arguments[1]),
                     arguments[2], arguments[3]);
}

}  // namespace

Status print_hypervisor_settings(const Invocation& invocation, const std::string& summary,
                                 const std::string& volume_name, const std::string& nbd_uri,
                                 const std::string& vhost_user_socket) {
  const Arguments nbd = make_nbd_arguments(volume_name, nbd_uri);
  const Arguments vhost_user =
      make_vhost_user_arguments(volume_name, vhost_user_socket, "reconnect=1");
  const Arguments newer_vhost_user =
      make_vhost_user_arguments(volume_name, vhost_user_socket, "reconnect-ms=1000");
  const std::string xml = make_libvirt_xml(vhost_user_socket);
  return print_result(invocation,
                      {{"nbd_uri", nbd_uri},
                       {"vhost_user_socket", vhost_user_socket},
                       {"qemu_arguments", nbd},
                       {"qemu_vhost_user_arguments", vhost_user},
                       {"qemu_9_2_vhost_user_arguments", newer_vhost_user},
                       {"libvirt_xml", xml}},
                      fmt::format(R"({}
vhost-user socket: {}
NBD URI: {}
These sockets stay valid across restarts of the host. A later attach or migration has new ones.

QEMU arguments for vhost-user (set size to the guest's memory size):
  -object memory-backend-memfd,id=memory,size=1G,share=on -machine memory-backend=memory \
{}With QEMU 9.2 or later, write reconnect-ms=1000 in place of reconnect=1.

QEMU arguments for NBD:
{}
libvirt XML for vhost-user (for further disks of a VM, change vda to vdb, vdc and so on):
<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>
{})",
                                  summary, vhost_user_socket, nbd_uri, format_arguments(vhost_user),
                                  format_arguments(nbd), xml));
}

}  // namespace twinblk
