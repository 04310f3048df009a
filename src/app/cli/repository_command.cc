#include "app/cli/repository_command.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "app/cli/transfer_commands.h"
#include "io/whole_file.h"

namespace twinblk {
namespace {

// Returns the contents without a byte-order mark and final line endings.
Result<std::string> read_password(const std::string& path) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  const Result<std::string> contents = read_whole_file(path);
  RETURN_IF_ERROR(contents);
  std::string_view password = *contents;
  password.remove_prefix(password.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  password = password.substr(0, password.find_last_not_of("\r\n") + 1);
  if (password.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--password-file {} is empty", path);
  }
  return std::string(password);
}

// Returns whether the store's directory was registered before.
Result<bool> register_repository(TransferSession& session, const backup::ObjectStore& store,
                                 bool is_dry_run) {
  admin::v1::RegisterRepositoryRequest request;
  request.set_path(store.get_directory_path());
  if (request.path().empty()) {
    return false;
  }
  request.set_is_dry_run(is_dry_run);
  const auto response = session.call_manager<admin::v1::RegisterRepositoryResponse>(request);
  RETURN_IF_ERROR(response);
  return response->was_registered();
}

// Fails if the store has no repository, and its share may be absent.
Status check_share_presence(const Invocation& invocation, backup::ObjectStore& store) {
  if (store.get_directory_path().empty()) {
    return {};
  }
  RETURN_IF_ERROR(store.check_presence());
  const auto session = open_transfer_session(invocation);
  RETURN_IF_ERROR(session);
  // The query precedes the read, since a concurrent command creates the repository and then
  // registers it.
  const Result<bool> was_registered = register_repository(**session, store, /*is_dry_run=*/true);
  RETURN_IF_ERROR(was_registered);
  if (*was_registered &&
      store.read_object("config").get_status().get_code() == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} had a repository at an earlier backup, and its object config is missing "
                      "now; mount its share, or pass --create to begin a new repository there",
                      store.get_directory_path());
  }
  return {};
}

Status run_with_repository(RepositoryOptions& options, const RepositoryAction& action,
                           const Invocation& invocation) {
  // The default logger writes to standard output, which carries the result.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("backup"));
  const Result<std::string> password = read_password(options.password_path);
  RETURN_IF_ERROR(password);
  const auto store =
      backup::open_object_store(options.url, options.deadline.emplace(invocation.timeout));
  RETURN_IF_ERROR(store);
  const bool may_create = options.is_creation && !options.needs_existing_repository;
  if (may_create && !options.accepts_empty_directory) {
    RETURN_IF_ERROR(check_share_presence(invocation, **store));
  }
  auto repository =
      backup::Repository::open_repository(**store, *password, may_create, options.is_creation);
  RETURN_IF_ERROR(repository);
  repository->shared_listings = std::make_shared<backup::SharedListings>();
  if (options.is_creation) {
    const auto session = open_transfer_session(invocation);
    RETURN_IF_ERROR(session);
    RETURN_IF_ERROR(register_repository(**session, **store, /*is_dry_run=*/false));
  }
  return action(invocation, *repository);
}

}  // namespace

Command add_repository_command(Command group, CommandSpecification specification,
                               RepositoryOptions& options, RepositoryAction action,
                               std::function<Status()> validate_arguments) {
  specification.example += " --repository s3://backups/site1 --password-file backup.key";
  specification.default_timeout = kTransferTimeout;
  const Command command = group.add_command(
      specification,
      [&options, action = std::move(action),
       validate_arguments = std::move(validate_arguments)](const Invocation& invocation) -> Status {
        RETURN_IF_ERROR(validate_arguments());
        return run_with_repository(options, action, invocation);
      });
  command.add_text({"--repository", "URL", "file:///PATH or s3://BUCKET[/PREFIX]"}, options.url)
      .set_required();
  command
      .add_text({"--password-file", "FILE", "The file with the repository's password"},
                options.password_path)
      .set_required();
  return command;
}

void add_creation_options(Command command, RepositoryOptions& options) {
  options.is_creation = true;
  command.add_flag("--no-create", "Fail if no repository exists, as on an unmounted share",
                   options.needs_existing_repository);
  command.add_flag("--create", "Begin a repository also where a share may be absent",
                   options.accepts_empty_directory);
}

}  // namespace twinblk
