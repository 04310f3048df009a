#pragma once

#include <memory>
#include <string>
#include <utility>

#include "app/cli/command.h"
#include "app/cli/output.h"
#include "manager/api/admin_client.h"

namespace twinblk {

struct ClientConfig;

// Empty if no cluster is selected.
std::string get_client_config_path(const Invocation& invocation);

// Finds the cluster through --config or TWINBLK_CONFIG, which name client.toml or its directory.
Result<ClientConfig> load_selected_config(const Invocation& invocation);
Result<AdminClient> connect_to_cluster(const Invocation& invocation);

// Makes one call while showing `activity` as progress.
template <typename Response, typename Request>
Result<Response> call_cluster(const Invocation& invocation, const Request& request,
                              const std::string& activity) {
  Result<AdminClient> client = connect_to_cluster(invocation);
  RETURN_IF_ERROR(client);
  const ProgressLine progress(activity);
  return client->call<Response>(request, invocation.timeout);
}

// Passes each page of a listing to `add_page`.
template <typename Response, typename Request>
Status read_pages(const Invocation& invocation, Request request, const std::string& activity,
                  const std::function<void(const Response&)>& add_page) {
  Result<AdminClient> client = connect_to_cluster(invocation);
  RETURN_IF_ERROR(client);
  const ProgressLine progress(activity);
  do {
    const Result<Response> page = client->call<Response>(request, invocation.timeout);
    RETURN_IF_ERROR(page);
    add_page(*page);
    request.set_page_token(page->next_page_token());
  } while (!request.page_token().empty());
  return {};
}

// Deletes the volume or image that `request` names, and prints whether it existed.
template <typename Response, typename Request>
Status run_deletion(const Invocation& invocation, const Request& request, std::string_view kind) {
  const auto response = call_cluster<Response>(invocation, request, "deleting " + request.name());
  RETURN_IF_ERROR(response);
  return print_result(
      invocation, {{"name", request.name()}, {"was_present", response->was_present()}},
      response->was_present() ? fmt::format("Deleted {}.\n", request.name())
                              : fmt::format("No {} is named {}.\n", kind, request.name()));
}

// One line for the health, and one for each problem.
std::string format_health(const admin::v1::ClusterStatus& status);

// Protobuf strings must be UTF-8. The managers check everything else about a name.
Result<std::string> parse_api_name(std::string_view text);

// Adds a command whose positional argument is the name in its request. The request lives as long as
// the command.
template <typename Request>
std::pair<Command, Request*> add_request_command(Command group,
                                                 const CommandSpecification& specification,
                                                 Status (*run)(const Invocation&, const Request&)) {
  const auto request = std::make_shared<Request>();
  const Command command = group.add_command(
      specification, [=](const Invocation& invocation) { return run(invocation, *request); });
  command
      .add_value({"NAME", "", "The name of the " + group.get_name()}, parse_api_name,
                 *request->mutable_name())
      .set_required();
  return {command, request.get()};
}

}  // namespace twinblk
