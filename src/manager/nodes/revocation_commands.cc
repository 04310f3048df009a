#include "manager/nodes/revocation_commands.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "io/tls/peer_revocations.h"
#include "io/tls/revocation_list.h"
#include "manager/command_binding.h"
#include "metadata/revocations.h"

namespace twinblk {
namespace {

// The record then has at most 700 kB, and etcd accepts 1.5 MB.
constexpr int kMaxRevocationCount = 10'000;
constexpr int kMaxReinstatedCount = 1000;

Future<Result<proto::RevocationRecord>> read_revocations(Operation& operation) {
  return operation.context.records.read_record<proto::RevocationRecord>(kRevocationsKey);
}

Future<Status> commit_revocations(Operation& operation, const proto::RevocationRecord& record,
                                  Transaction transaction) {
  if (record.entries_size() > kMaxRevocationCount) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} names are revoked, which is the limit; run `twinblk certificate "
                         "reinstate` for those whose certificates have expired",
                         kMaxRevocationCount);
  }
  operation.add_fence_comparison(transaction);
  add_conditional_write(transaction, kRevocationsKey, record);
  const Result<Revision> revision =
      co_await operation.context.records.commit(std::move(transaction));
  co_return revision.get_status();
}

admin::v1::Revocations describe_revocations(const proto::RevocationRecord& record) {
  admin::v1::Revocations revocations;
  for (const std::string& name : list_revoked_names(record)) {
    revocations.add_names(name);
  }
  return revocations;
}

// Only a manager can end a revocation, so the one that commits it must stay valid.
Status require_remaining_manager(Operation& operation, const std::set<std::string>& revoked_names,
                                 const std::string& name) {
  const ManagerContext& context = operation.context;
  const auto remains = [&](const std::string& manager) {
    return manager != name && list_serial_number_entries(revoked_names, manager).empty();
  };
  if (remains(context.node_name)) {
    return {};
  }
  for (const auto& [other_name, node] : context.cache.get_nodes()) {
    if (node.role() == proto::NODE_ROLE_MANAGER && !node.is_removed() && remains(other_name)) {
      operation.needs_other_manager = true;
      return make_error(ErrorCode::kUnavailable, "manager {} cannot revoke {}; use manager {}",
                        context.node_name, name, other_name);
    }
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} is the only manager; start another one before you revoke it", name);
}

// A member's replacement has the same name, so only the certificate that it presents shows whether
// `record` revokes it. No command could reinstate a member without etcd's quorum.
Future<Status> require_member_majority(ManagerContext& context, proto::RevocationRecord record,
                                       std::string name) {
  const MemberCertificates certificates = co_await context.store.list_member_certificates();
  const std::set<std::string> serial_numbers = list_revoked_serial_numbers(record);
  std::vector<std::string> causes;
  for (const auto& [member, certificate] : certificates) {
    if (!certificate) {
      causes.push_back(member + " is unreachable");
    } else if (serial_numbers.contains(certificate->serial_number)) {
      causes.push_back(member + " would use a revoked certificate");
    }
  }
  // A member never refuses its own certificate.
  if (certificates.size() == 1 || 2 * causes.size() < certificates.size()) {
    co_return Status();
  }
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "revoking {} would leave etcd without a majority of its {} members: {}. "
                       "First start one of them with a new certificate",
                       name, certificates.size(), fmt::join(causes, ", "));
}

// Returns the entries that the request adds or erases.
Result<std::vector<std::string>> list_updated_entries(
    Operation& operation, const proto::RevocationRecord& record,
    const admin::v1::UpdateRevocationRequest& request) {
  const std::string& name = request.name();
  const std::set<std::string> revoked_names = list_revoked_names(record);
  if (!request.is_revoked()) {
    std::vector<std::string> entries = list_serial_number_entries(revoked_names, name);
    entries.push_back(name);
    return entries;
  }
  const proto::NodeRecord* node = operation.context.cache.find_node(name);
  const bool is_member = operation.context.store.has_member(name);
  if (request.serial_number().empty()) {
    if (is_member || (node != nullptr && node->role() == proto::NODE_ROLE_MANAGER)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} is {}, which etcd knows only by a serial number; pass --certificate "
                        "with its certificate, or replace the certificate authority",
                        name, is_member ? "an etcd member" : "a manager");
    }
    return std::vector{name};
  }
  if (!is_valid_serial_number(request.serial_number())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "serial_number must have 1 to 64 upper-case hexadecimal digits");
  }
  RETURN_IF_ERROR(require_remaining_manager(operation, revoked_names, name));
  std::vector<std::string> entries{make_serial_number_entry(name, request.serial_number())};
  // An etcd member's replacement has the same name.
  if (!is_member) {
    entries.push_back(name);
  }
  return entries;
}

// The nodes store the record, so this outlasts a loss of the update key. Dropping the oldest name
// can only revoke it again.
void set_reinstated(proto::RevocationRecord& record, const std::string& name, bool is_reinstated) {
  auto& names = *record.mutable_reinstated_names();
  names.erase(std::remove(names.begin(), names.end(), name), names.end());
  if (is_reinstated) {
    record.add_reinstated_names(name);
  }
  if (names.size() > kMaxReinstatedCount) {
    names.erase(names.begin());
  }
}

Future<Result<bool>> synchronize_record(Operation& operation) {
  ManagerContext& context = operation.context;
  while (true) {
    Status status = co_await context.cache.synchronize();
    if (status.is_ok()) {
      co_return true;
    }
    // The cache does not follow an etcd that needs a restore, which must still be possible.
    const Status state = co_await context.store.confirm_state();
    if (!state.is_ok()) {
      std::ignore =
          context.cache.apply_revocations(context.store.get_replica().find_entry(kRevocationsKey));
      co_return false;
    }
    status = co_await operation.wait_before_retry(status);
    CO_RETURN_IF_ERROR(status);
  }
}

}  // namespace

Future<Result<bool>> load_current_revocations(AdminServices& services, Duration timeout) {
  Operation operation(services);
  Future<> timer = services.context.loop.sleep_for(timeout);
  Future<Result<bool>> result = synchronize_record(operation);
  co_await wait_for_any(result, timer);
  co_return result.is_ready() ? result.take_value() : operation.make_timeout_error(timeout);
}

Future<Status> update_node_revocation(Operation& operation, const proto::NodeRecord& node) {
  if (node.role() == proto::NODE_ROLE_MANAGER) {
    co_return Status();
  }
  // The command has synchronized the cache, and a later change makes the transaction conflict.
  auto record =
      parse_record<proto::RevocationRecord>(operation.context.cache.get_entry(kRevocationsKey));
  CO_RETURN_IF_ERROR(record);
  const auto update = node.is_removed() ? add_revocation : erase_revocation;
  if (!update(*record, node.name(), /*is_only_removed=*/true)) {
    co_return Status();
  }
  Transaction transaction;
  transaction.comparisons.push_back({make_node_key(node.name()), node.revision()});
  co_return co_await commit_revocations(operation, *record, std::move(transaction));
}

Future<Result<admin::v1::Revocations>> try_update_revocation(
    Operation& operation, const admin::v1::UpdateRevocationRequest& request) {
  CO_RETURN_IF_ERROR(validate_name("certificate", request.name()));
  Result<proto::RevocationRecord> record = co_await read_revocations(operation);
  CO_RETURN_IF_ERROR(record);
  const auto entries = list_updated_entries(operation, *record, request);
  CO_RETURN_IF_ERROR(entries);
  const auto update = request.is_revoked() ? add_revocation : erase_revocation;
  Transaction transaction;
  // After a restore that has lost the record, the nodes keep their copies until there is a new one.
  bool has_changed = record->revision() == 0;
  for (const std::string& entry : *entries) {
    // Without a change too, since the history before a refusal may differ.
    mark_update(operation.context, make_revocation_update_key(entry), transaction);
    has_changed |= update(*record, entry, /*is_only_removed=*/false);
    if (operation.context.store.get_history().generation.is_unverified()) {
      set_reinstated(*record, entry, !request.is_revoked());
    }
  }
  if (has_changed && operation.binding &&
      operation.binding->revocation_revision() != record->revision()) {
    co_return operation.make_superseded_error("changed the revocations; repeat the command");
  }
  if (has_changed && request.is_revoked() && operation.context.store.has_member(request.name())) {
    const Status status =
        co_await require_member_majority(operation.context, *record, request.name());
    CO_RETURN_IF_ERROR(status);
  }
  if (has_changed || !transaction.mutations.empty()) {
    const Status status = co_await commit_revocations(operation, *record, std::move(transaction));
    CO_RETURN_IF_ERROR(status);
  }
  co_return describe_revocations(*record);
}

Future<Result<admin::v1::Revocations>> try_list_revocations(
    Operation& operation, const admin::v1::ListRevocationsRequest& /*request*/) {
  const Result<proto::RevocationRecord> record = co_await read_revocations(operation);
  CO_RETURN_IF_ERROR(record);
  co_return describe_revocations(*record);
}

}  // namespace twinblk
