#pragma once

#include <fcntl.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <functional>
#include <iostream>
#include <map>
#include <random>

#include "io/file_descriptor.h"
#include "io/test_fixture.h"
#include "io/tls/certificates.h"
#include "manager/etcd/etcd_store.h"
#include "manager/etcd/member_client.h"
#include "manager/etcd/test_member_options.h"

namespace twinblk {

// Real etcd members, started through the wrapper, and a store that uses them.
class EtcdClusterTest : public LoopTest {
 protected:
  ~EtcdClusterTest() override {
    kill_all_members();
    for (int index = 0; HasFailure() && index < member_count_; ++index) {
      std::cerr << "---- etcd" << index << "\n" << read_member_log(index);
    }
  }

  void start_cluster(int member_count) {
    member_count_ = member_count;
    const TlsOptions authority = get_tls_options("ca");
    CHECK(create_certificate_authority({authority.certificate_path, authority.private_key_path})
              .is_ok());
    issue_node_certificate("manager0", "manager", {kTestAuthorizedName});
    for (int index = 0; index < member_count; ++index) {
      issue_node_certificate(get_options(index).name, "etcd",
                             {kTestAuthorizedName, ip_address_, "127.0.0.1"});
      start_member(index);
    }
    store = create_store("manager0");
    ASSERT_TRUE(wait_until_all_vote());
  }

  void issue_node_certificate(const std::string& name, const std::string& role,
                              std::vector<std::string> hosts) {
    const TlsOptions authority = get_tls_options("ca");
    const TlsOptions output = get_tls_options(name);
    CHECK(issue_certificate({authority.certificate_path, authority.private_key_path},
                            {name, role, std::move(hosts)},
                            {output.certificate_path, output.private_key_path})
              .is_ok());
  }

  TlsOptions get_tls_options(const std::string& name) const {
    return get_test_tls_options(directory.get_path(), name);
  }

  EtcdMemberOptions get_options(int index) const {
    return make_test_member_options(directory.get_path(), ip_address_, member_count_, index);
  }

  Endpoint get_endpoint(int index) const {
    const EtcdMemberAddress member =
        get_options(index).members.at(static_cast<std::size_t>(index % member_count_));
    return {member.name, member.client_address};
  }

  std::unique_ptr<MetadataStore> create_store(const std::string& client_name) {
    EtcdStoreOptions options{.tls = get_tls_options(client_name)};
    for (int index = 0; index < member_count_; ++index) {
      options.members.push_back(get_endpoint(index));
    }
    return *create_etcd_store(*loop, options);
  }

  // An `index` of member_count or more starts a second machine for the member index % member_count.
  void start_member(int index) {
    std::vector<std::string> arguments{TEST_MEMBER_PATH, directory.get_path(), ip_address_,
                                       std::to_string(member_count_), std::to_string(index)};
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(),
                           [](std::string& text) { return text.data(); });
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, 1, get_log_path(index).c_str(),
                                     O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0600);
    posix_spawn_file_actions_adddup2(&actions, 1, 2);
    CHECK(posix_spawn(&process_ids_[index], pointers[0], &actions, nullptr, pointers.data(),
                      environ) == 0);
    posix_spawn_file_actions_destroy(&actions);
  }

  // Runs shell commands before the etcd of initialize_learner(), and before the member's real one.
  void precede_etcd(int index, std::string_view initial_command, std::string_view final_command) {
    const std::filesystem::path program =
        directory.get_path() / fmt::format("etcd{}-program", index);
    std::ofstream(program) << fmt::format(
        "#!/bin/sh\ncase \"$*\" in *127.0.0.1:0*) {};; *) {};; esac\nexec etcd \"$@\"\n",
        initial_command, final_command);
    std::filesystem::permissions(program, std::filesystem::perms::owner_all);
  }

  // The supervisor's child, which becomes etcd. Zero if there is none.
  pid_t find_child_process(int index) const {
    pid_t child_id = 0;
    std::ifstream(fmt::format("/proc/{0}/task/{0}/children", process_ids_.at(index))) >> child_id;
    return child_id;
  }

  // A pause applies to the child, and any other signal to the supervisor.
  void signal_member(int index, int signal_number) {
    const bool is_pause = signal_number == SIGSTOP || signal_number == SIGCONT;
    if (const pid_t process_id = is_pause ? find_child_process(index) : process_ids_.at(index)) {
      ::kill(process_id, signal_number);
    }
  }

  // Returns the status of waitpid().
  int wait_for_exit(int index) {
    int status = 0;
    ::waitpid(process_ids_.extract(index).mapped(), &status, 0);
    return status;
  }

  // Afterwards no process of the member uses its directory.
  void kill_member(int index) {
    signal_member(index, SIGKILL);
    wait_for_exit(index);
    const FileDescriptor lock(
        ::open(get_options(index).data_directory.c_str(), O_RDONLY | O_CLOEXEC));
    ::flock(lock.get(), LOCK_EX);
  }

  void kill_all_members() {
    for (const auto& entry : process_ids_) {
      signal_member(entry.first, SIGKILL);
    }
    while (!process_ids_.empty()) {
      kill_member(process_ids_.begin()->first);
    }
  }

  // Covers the member's latest start.
  std::string read_member_log(int index) const {
    std::ifstream file(get_log_path(index));
    return {std::istreambuf_iterator<char>(file), {}};
  }

  bool wait_until(const std::function<bool()>& predicate) {
    const TimePoint deadline = loop->get_time() + std::chrono::seconds(60);
    while (!predicate()) {
      if (loop->get_time() > deadline) {
        return false;
      }
      wait_for(loop->sleep_for(std::chrono::milliseconds(20)));
    }
    return true;
  }

  bool wait_until_paused(int index) {
    return wait_until([&] {
      std::string status;
      std::getline(std::ifstream(fmt::format("/proc/{}/stat", find_child_process(index))), status);
      return status.find(") T ") != std::string::npos;
    });
  }

  bool wait_until_logged(int index, const std::string& text) {
    return wait_until([&] { return read_member_log(index).find(text) != std::string::npos; });
  }

  // A learner refuses list_members().
  bool wait_until_all_vote() {
    const GrpcCredentials credentials = *load_grpc_credentials(get_tls_options("manager0"));
    return std::ranges::all_of(process_ids_, [&](const auto& entry) {
      return wait_until([&] {
        return MemberClient(credentials, get_endpoint(entry.first)).list_members().is_ok();
      });
    });
  }

  // These two retry until they succeed.
  Revision write_key(const std::string& key, std::optional<std::string> value) {
    Revision revision = 0;
    EXPECT_TRUE(wait_until([&] {
      const Result<Revision> result = wait_for(store->commit({.mutations = {{key, value}}}));
      revision = result.is_ok() ? *result : 0;
      return result.is_ok();
    }));
    return revision;
  }

  std::optional<std::string> read_key(const std::string& key) {
    std::optional<std::string> value;
    EXPECT_TRUE(wait_until([&] {
      const Result<KeyValue> entry = wait_for(store->read_key(key));
      value = entry.is_ok() ? entry->value : std::nullopt;
      return entry.is_ok();
    }));
    return value;
  }

  std::unique_ptr<MetadataStore> store;

 private:
  static std::string choose_loopback_address() {
    std::random_device random;
    return fmt::format("127.{}.{}.{}", 1 + random() % 254, random() % 256, 1 + random() % 254);
  }

  std::filesystem::path get_log_path(int index) const {
    return directory.get_path() / fmt::format("etcd{}.log", index);
  }

  std::string ip_address_ = choose_loopback_address();
  int member_count_ = 0;
  std::map<int, pid_t> process_ids_;
};

}  // namespace twinblk
