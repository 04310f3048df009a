#include <filesystem>

#include "app/cli/admin_session.h"
#include "app/cli/commands.h"
#include "app/cli/output.h"
#include "app/daemon/config/config.h"
#include "io/tls/revocation_list.h"

namespace twinblk {
namespace {

struct CertificateArguments {
  std::string directory = ".";
  std::string name;
  std::string role;
  std::vector<std::string> hosts;
  std::uint64_t validity_days = 3650;
};

CertificatePaths make_paths(const CertificateArguments& arguments, const std::string& stem) {
  const std::filesystem::path directory = std::filesystem::absolute(arguments.directory);
  return {(directory / (stem + ".crt")).lexically_normal(),
          (directory / (stem + ".key")).lexically_normal()};
}

Status print_paths(const Invocation& invocation, const CertificatePaths& paths) {
  const Json value{{"certificate", paths.certificate_path.string()},
                   {"private_key", paths.private_key_path.string()}};
  return print_result(invocation, value, format_fields(value));
}

Status create_authority(const Invocation& invocation, const CertificateArguments& arguments) {
  std::filesystem::create_directories(arguments.directory);
  const CertificatePaths paths = make_paths(arguments, "ca");
  const Status status =
      create_certificate_authority(paths, static_cast<int>(arguments.validity_days));
  // A repeated command keeps the existing authority.
  if (status.get_code() != ErrorCode::kAlreadyExists) {
    RETURN_IF_ERROR(status);
  }
  return print_paths(invocation, paths);
}

Status issue_node_certificate(const Invocation& invocation, const CertificateArguments& arguments) {
  const CertificatePaths authority = make_paths(arguments, "ca");
  if (arguments.name == "ca") {
    return make_error(ErrorCode::kInvalidArgument,
                      "NAME 'ca' would replace the authority's files; choose another name");
  }
  if (!std::filesystem::exists(authority.private_key_path)) {
    return make_error(ErrorCode::kNotFound,
                      "{} does not exist; run `twinblk certificate create-ca` or pass --directory",
                      authority.private_key_path.string());
  }
  if (arguments.role == "etcd" && arguments.hosts.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--role etcd requires --address with the member's IP address or host name");
  }
  CertificateRequest request =
      make_certificate_request(arguments.name, arguments.role, arguments.hosts);
  request.validity_days = static_cast<int>(arguments.validity_days);
  const CertificatePaths paths = make_paths(arguments, arguments.name);
  RETURN_IF_ERROR(issue_certificate(authority, request, paths));
  return print_paths(invocation, paths);
}

Status update_revocation(const Invocation& invocation,
                         const admin::v1::UpdateRevocationRequest& request) {
  RETURN_IF_ERROR(
      call_cluster<admin::v1::Revocations>(invocation, request, "updating the revocations"));
  return print_result(
      invocation, {{"name", request.name()}, {"is_revoked", request.is_revoked()}},
      request.serial_number().empty()
          ? fmt::format("{} every certificate of {}.\n",
                        request.is_revoked() ? "Revoked" : "Reinstated", request.name())
          : fmt::format("Revoked {}, with the serial number {}.\n", request.name(),
                        request.serial_number()));
}

// Returns an empty serial number unless etcd accepts the certificate.
Result<std::string> read_serial_number(const Invocation& invocation, const std::string& name,
                                       const std::string& certificate_path) {
  std::filesystem::path path = certificate_path;
  if (certificate_path.empty()) {
    const Result<ClientConfig> config = load_selected_config(invocation);
    RETURN_IF_ERROR(config);
    path = config->tls.ca_certificate_path.parent_path() / (name + ".crt");
  }
  const Result<CertificateDescription> certificate = read_certificate_description(path);
  if (certificate_path.empty() && (!certificate.is_ok() || certificate->identity.name != name)) {
    return std::string();
  }
  RETURN_IF_ERROR(certificate);
  const PeerIdentity& identity = certificate->identity;
  if (identity.name != name) {
    return make_error(ErrorCode::kInvalidArgument, "{} is a certificate of {}, not of {}",
                      certificate_path, identity.name, name);
  }
  return identity.role == "manager" || identity.role == "etcd" ? certificate->serial_number : "";
}

Status revoke_certificates(const Invocation& invocation, const std::string& name,
                           const std::string& certificate_path) {
  const Result<std::string> serial_number = read_serial_number(invocation, name, certificate_path);
  RETURN_IF_ERROR(serial_number);
  admin::v1::UpdateRevocationRequest request;
  request.set_name(name);
  request.set_is_revoked(true);
  request.set_serial_number(*serial_number);
  return update_revocation(invocation, request);
}

Status print_revocations(const Invocation& invocation) {
  const auto revocations = call_cluster<admin::v1::Revocations>(
      invocation, admin::v1::ListRevocationsRequest(), "listing the revocations");
  RETURN_IF_ERROR(revocations);
  Json values = Json::array();
  for (const std::string& name : revocations->names()) {
    values.push_back({{"name", name}});
  }
  return print_result(invocation, values, format_table(values, {"name"}));
}

void add_revocation_commands(Command group) {
  const auto name = std::make_shared<std::string>();
  const auto path = std::make_shared<std::string>();
  const Command revoke = group.add_command(
      {"revoke", "Lock out every certificate with this name", "certificate revoke host7"},
      [=](const Invocation& invocation) { return revoke_certificates(invocation, *name, *path); });
  revoke.add_value({"NAME", "", "The name of the certificate"}, parse_api_name, *name)
      .set_required();
  revoke.add_text({"--certificate", "FILE",
                   "Of a manager or etcd member (default: NAME.crt beside the authority's)"},
                  *path);
  add_request_command(
      group,
      {"reinstate", "Accept every certificate with this name again", "certificate reinstate host7"},
      update_revocation);
  group.add_command({"list-revoked", "List the revoked names", "certificate list-revoked"},
                    print_revocations);
}

}  // namespace

void add_certificate_commands(Command root) {
  const Command group = root.add_group(
      {"certificate", "Create and revoke certificates", "certificate create-ca --directory pki"});
  const auto arguments = std::make_shared<CertificateArguments>();
  const auto add_command = [&](const CommandSpecification& specification, auto run) {
    const Command command = group.add_command(
        specification, [=](const Invocation& invocation) { return run(invocation, *arguments); });
    command.add_text({"--directory", "DIR", "Holds the authority and the results (default: .)"},
                     arguments->directory);
    command.add_value({"--days", "N", "The period of validity (default: 3650)"},
                      make_integer_parser(1, 36500), arguments->validity_days);
    return command;
  };
  add_command({"create-ca", "Create ca.crt and ca.key, unless they exist",
               "certificate create-ca --directory pki"},
              create_authority);
  const Command issue =
      add_command({"issue", "Create or replace NAME.crt and NAME.key",
                   "certificate issue etcd0 --role etcd --address 192.0.2.10 --directory pki"},
                  issue_node_certificate);
  issue.add_value({"NAME", "", "The name of the node or operator"}, parse_name, arguments->name)
      .set_required();
  issue
      .add_value({"--role", "ROLE",
                  "One of host, storage, manager, etcd, admin, volume-operator and read-only"},
                 make_choice_parser({"host", "storage", "manager", "etcd", "admin",
                                     "volume-operator", "read-only"}),
                 arguments->role)
      .set_required();
  issue.add_text_list({"--address", "HOST", "An IP address or host name of an etcd member"},
                      arguments->hosts);
  add_revocation_commands(group);
}

}  // namespace twinblk
