#pragma once

// The command tree. It adds the options, help and exit codes that all commands share, and confines
// CLI11, which is slow to compile, to one file.

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "app/daemon/config/value_parsers.h"
#include "base/status.h"
#include "base/types.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
class Option;
}  // namespace CLI

namespace twinblk {

// The shared options.
struct Invocation {
  std::string config_path;  // From --config; may be empty.
  bool is_json = false;
  Duration timeout{};
};

// An error with the code kInvalidArgument gives exit code 2, and any other gives 1.
using Action = std::function<Status(const Invocation&)>;

struct CommandSpecification {
  std::string name;
  std::string description;
  std::string example;  // Follows "twinblk".
  // Zero denotes a daemon, which has neither --timeout nor --json.
  Duration default_timeout = std::chrono::seconds(60);
};

// A name without leading dashes is positional.
struct OptionSpecification {
  std::string name;
  std::string value_name;
  std::string description;
};

class Option {
 public:
  explicit Option(CLI::Option* option) : option_(option) {}

  void set_required() const;

 private:
  CLI::Option* option_;
};

class CommandLine;

// A reference to a command of a CommandLine. The variables of its options must live as long as its
// action, so the action usually owns them.
class Command {
 public:
  std::string get_name() const;
  Command add_group(const CommandSpecification& specification) const;
  Command add_command(const CommandSpecification& specification, Action action) const;

  void add_flag(const std::string& name, const std::string& description, bool& value) const;
  void add_flag_callback(const std::string& name, const std::string& description,
                         std::function<void()> callback) const;
  // The text must not be empty.
  Option add_text(const OptionSpecification& specification, std::string& value) const;
  Option add_text_list(const OptionSpecification& specification,
                       std::vector<std::string>& values) const;
  // Calls `parse` for each occurrence of the option, which takes one value.
  Option add_repeated_option(const OptionSpecification& specification,
                             std::function<Status(const std::string&)> parse) const;

  // Calls `store` with the result of `parser` if the option is present.
  template <typename ValueParser, typename Store>
  Option add_callback(const OptionSpecification& specification, ValueParser parser,
                      Store store) const {
    return add_option(specification, [=](const std::string& text) -> Status {
      const auto value = parser(text);
      RETURN_IF_ERROR(value);
      store(*value);
      return {};
    });
  }

  template <typename ValueParser, typename T>
  Option add_value(const OptionSpecification& specification, ValueParser parser, T& value) const {
    return add_callback(specification, parser, [&value](const auto& result) { value = result; });
  }

 private:
  friend class CommandLine;

  Command(CommandLine& command_line, CLI::App& app) : command_line_(&command_line), app_(&app) {}

  Option add_option(const OptionSpecification& specification,
                    std::function<Status(const std::string&)> parse) const;
  void add_shared_options(const CommandSpecification& specification) const;

  CommandLine* command_line_;
  CLI::App* app_;
};

class CommandLine {
 public:
  CommandLine();
  ~CommandLine();

  Command get_root() { return {*this, *app_}; }
  // Returns the exit code.
  int run(int argument_count, char** arguments);

 private:
  friend class Command;

  Status run_selected_action();

  std::unique_ptr<CLI::App> app_;
  Invocation invocation_;
  Action selected_action_;
};

}  // namespace twinblk
