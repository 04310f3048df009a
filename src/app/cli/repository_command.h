#pragma once

// What the `backup` commands share: the options that open a repository.

#include <optional>

#include "app/cli/command.h"
#include "backup/repository.h"

namespace twinblk {

struct RepositoryOptions {
  std::string url;
  std::string password_path;
  bool is_creation = false;
  bool needs_existing_repository = false;
  bool accepts_empty_directory = false;
  std::optional<backup::Deadline> deadline;  // Of the repository's store, once it is open.
};

using RepositoryAction = std::function<Status(const Invocation&, const backup::Repository&)>;

// `action` owns `options`. `validate_arguments` runs before the repository is opened or created.
Command add_repository_command(
    Command group, CommandSpecification specification, RepositoryOptions& options,
    RepositoryAction action, std::function<Status()> validate_arguments = [] { return Status(); });
// Lets the command create the repository.
void add_creation_options(Command command, RepositoryOptions& options);

// `backup prune` and `backup schedule`.
void add_retention_commands(Command backup_group);

}  // namespace twinblk
