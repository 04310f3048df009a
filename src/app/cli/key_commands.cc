#include <algorithm>

#include "app/cli/admin_session.h"
#include "app/cli/commands.h"
#include "app/daemon/master_key_loader.h"

namespace twinblk {
namespace {

using namespace admin::v1;

constexpr Duration kPageTimeout = std::chrono::minutes(1);

Status generate_key(const Invocation& invocation, const std::string& path) {
  const Result<std::uint64_t> id = append_master_key(path);
  RETURN_IF_ERROR(id);
  return print_result(
      invocation, {{"id", format_master_key_id(*id)}},
      fmt::format("Added master key {} to {}. Back up the file, and give it to every manager.\n",
                  format_master_key_id(*id), path));
}

Status print_key_list(const Invocation& invocation) {
  const auto response = call_cluster<ListMasterKeysResponse>(invocation, ListMasterKeysRequest(),
                                                             "listing master keys");
  RETURN_IF_ERROR(response);
  Json keys = Json::array();
  for (const MasterKey& key : response->keys()) {
    keys.push_back(
        {{"id", key.id()}, {"state", key.state()}, {"volume_count", key.volume_count()}});
  }
  const std::string& problem = response->problem();
  return print_result(
      invocation,
      {{"manager", response->manager()}, {"keys", keys}, {"problem", make_nullable(problem)}},
      format_table(keys, {"id", "state", "volume_count"}) +
          (problem.empty() ? "" : problem + "\n"));
}

Status rotate_key(const Invocation& invocation, RotateMasterKeyRequest request) {
  Result<AdminClient> client = connect_to_cluster(invocation);
  RETURN_IF_ERROR(client);
  std::uint64_t volume_count = 0;
  std::string problems;
  {
    ProgressLine progress("rotating");
    do {
      const auto page = client->call<RotateMasterKeyResponse>(request, invocation.timeout);
      RETURN_IF_ERROR(page);
      volume_count += page->volume_count();
      for (const std::string& problem : page->problems()) {
        problems += "\n" + problem;
      }
      progress.set_text(fmt::format("rotating: {} volumes are done", volume_count));
      request.set_page_token(page->next_page_token());
    } while (request.page_token() != 0);
  }
  if (!problems.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "keep the older master keys, because these volumes may need them:{}",
                      problems);
  }
  return print_result(invocation, {{"id", request.master_key_id()}, {"volume_count", volume_count}},
                      fmt::format("All {} encrypted volumes now need only master key {}.\n",
                                  volume_count, request.master_key_id()));
}

}  // namespace

void add_key_commands(Command root) {
  const Command group = root.add_group({"key", "Create, list and rotate master keys", "key list"});
  const auto path = std::make_shared<std::string>();
  group
      .add_command({"generate", "Add a new master key to a file, or create the file",
                    "key generate /etc/twinblk/master.key"},
                   [path](const Invocation& invocation) { return generate_key(invocation, *path); })
      .add_value({"FILE", "", "The file of master keys"}, parse_text, *path)
      .set_required();
  group.add_command({"list", "List the master keys, and count their volumes", "key list"},
                    print_key_list);
  const auto request = std::make_shared<RotateMasterKeyRequest>();
  group
      .add_command(
          {"rotate", "Wrap every volume's keys with the newest master key",
           "key rotate 5f0c19a27be4d361", kPageTimeout},
          [request](const Invocation& invocation) { return rotate_key(invocation, *request); })
      .add_value({"ID", "", "The id that `twinblk key generate` printed"}, parse_api_name,
                 *request->mutable_master_key_id())
      .set_required();
}

}  // namespace twinblk
