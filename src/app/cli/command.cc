#include "app/cli/command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdio>

#include "base/cluster_version.h"

namespace twinblk {
namespace {

constexpr int kFailureExitCode = 1;
constexpr int kUsageExitCode = 2;

Result<Duration> parse_timeout(std::string_view text) {
  Result<Duration> timeout = parse_seconds(text);
  if (timeout.is_ok() && *timeout == Duration::zero()) {
    return make_error(ErrorCode::kInvalidArgument, "expected a duration above zero, such as 30s");
  }
  return timeout;
}

// Names the cause, and the help of the deepest command that was recognized.
std::string describe_usage_error(const CLI::App& root, std::string cause) {
  const CLI::App* app = &root;
  std::string command = "twinblk";
  while (!app->get_subcommands().empty()) {
    app = app->get_subcommands().front();
    command += " " + app->get_name();
  }
  std::vector<std::string> choices;
  for (const CLI::App* subcommand : app->get_subcommands({})) {
    choices.push_back(subcommand->get_name());
  }
  // An unexpected argument is usually the reason why a required one is missing.
  if (const std::vector<std::string> extras = root.remaining(true); !extras.empty()) {
    cause = fmt::format("unexpected argument '{}'", extras.front());
  }
  if (!choices.empty()) {
    cause += fmt::format("; the commands are {}", fmt::join(choices, ", "));
  }
  return fmt::format("{}\nRun `{} --help` for usage.", cause, command);
}

auto make_option_callback(std::string name, std::function<Status(const std::string&)> parse) {
  return [name = std::move(name), parse = std::move(parse)](const std::string& text) {
    if (const Status status = parse(text); !status.is_ok()) {
      throw CLI::ValidationError(name, std::string(status.get_message()));
    }
  };
}

}  // namespace

void Option::set_required() const { option_->required(); }

std::string Command::get_name() const { return app_->get_name(); }

Command Command::add_group(const CommandSpecification& specification) const {
  const Command group(*command_line_,
                      *app_->add_subcommand(specification.name, specification.description));
  group.add_shared_options(specification);
  group.app_->require_subcommand(1);
  return group;
}

Command Command::add_command(const CommandSpecification& specification, Action action) const {
  const Command command = add_group(specification);
  command.app_->require_subcommand(0, 0);
  command.app_->callback([command_line = command_line_, action = std::move(action),
                          default_timeout = specification.default_timeout] {
    command_line->selected_action_ = action;
    if (command_line->invocation_.timeout == Duration::zero()) {
      command_line->invocation_.timeout = default_timeout;
    }
  });
  return command;
}

void Command::add_shared_options(const CommandSpecification& specification) const {
  app_->footer("Example:\n  twinblk " + specification.example);
  Invocation& invocation = command_line_->invocation_;
  const bool is_daemon = specification.default_timeout == Duration::zero();
  const std::size_t first_index = app_->get_options().size();
  add_text({"--config", "FILE",
            is_daemon ? "The node's configuration file (required)"
                      : "The cluster's client.toml (default: $TWINBLK_CONFIG)"},
           invocation.config_path);
  if (!is_daemon) {
    add_flag("--json", "Print the result as one JSON value", invocation.is_json);
    add_value({"--timeout", "DURATION",
               fmt::format("Fail after this time, in seconds or as 500ms or 5m (default: {})",
                           specification.default_timeout / std::chrono::seconds(1))},
              parse_timeout, invocation.timeout);
  }
  const std::vector<CLI::Option*> options = app_->get_options();
  for (std::size_t index = first_index; index < options.size(); ++index) {
    options[index]->group("Common options");
  }
}

void Command::add_flag(const std::string& name, const std::string& description, bool& value) const {
  add_flag_callback(name, description, [&value] { value = true; });
}

void Command::add_flag_callback(const std::string& name, const std::string& description,
                                std::function<void()> callback) const {
  app_->add_flag_callback(name, std::move(callback), description);
}

Option Command::add_text(const OptionSpecification& specification, std::string& value) const {
  return add_value(specification, parse_text, value);
}

Option Command::add_text_list(const OptionSpecification& specification,
                              std::vector<std::string>& values) const {
  return Option(app_->add_option(specification.name, values, specification.description)
                    ->type_name(specification.value_name));
}

Option Command::add_repeated_option(const OptionSpecification& specification,
                                    std::function<Status(const std::string&)> parse) const {
  return Option(app_->add_option(specification.name, specification.description)
                    ->type_name(specification.value_name)
                    ->take_all()
                    ->each(make_option_callback(specification.name, std::move(parse))));
}

Option Command::add_option(const OptionSpecification& specification,
                           std::function<Status(const std::string&)> parse) const {
  return Option(app_->add_option_function<std::string>(
                        specification.name,
                        make_option_callback(specification.name, std::move(parse)),
                        specification.description)
                    ->type_name(specification.value_name));
}

CommandLine::CommandLine()
    : app_(std::make_unique<CLI::App>(
          "Network block storage with a replicated write-back cache on the hypervisor hosts.\n"
          "Sizes: G and GiB are 2^30 bytes, GB is 10^9 bytes, and likewise for K, M and T.\n"
          "Exit codes: 0 success, 1 failed or refused operation, 2 usage or configuration error.",
          "twinblk")) {
  app_->set_version_flag("--version", "twinblk " + get_release_name(kCurrentRelease));
  app_->require_subcommand(1);
  get_root().add_shared_options({.example = "cluster up demo\n"
                                            "  export TWINBLK_CONFIG=demo/client.toml\n"
                                            "  twinblk volume create vm1 --size 10GiB --iops 3000\n"
                                            "  twinblk volume attach vm1 --host host0"});
}

CommandLine::~CommandLine() = default;

Status CommandLine::run_selected_action() {
  try {
    RETURN_IF_ERROR(selected_action_(invocation_));
  } catch (const std::exception& error) {
    return make_error(ErrorCode::kIoError, "{}", error.what());
  }
  if (std::fflush(stdout) != 0) {
    return make_error(ErrorCode::kIoError, "cannot write the result to standard output");
  }
  return {};
}

int CommandLine::run(int argument_count, char** arguments) {
  try {
    app_->parse(argument_count, arguments);
  } catch (const CLI::Success& request) {
    return app_->exit(request);
  } catch (const CLI::ParseError& error) {
    fmt::print(stderr, "twinblk: {}\n", describe_usage_error(*app_, error.what()));
    return kUsageExitCode;
  }
  const Status status = run_selected_action();
  if (status.is_ok()) {
    return 0;
  }
  fmt::print(stderr, "twinblk: {}\n", status);
  return status.get_code() == ErrorCode::kInvalidArgument ? kUsageExitCode : kFailureExitCode;
}

}  // namespace twinblk
