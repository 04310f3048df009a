// The readers of a backup repository. Inputs are encrypted with the repository's key, so that they
// reach the parsers behind the authentication.

#include "backup/memory_fixture.h"
#include "backup/object_verifier.h"
#include "fuzz_targets.h"

namespace twinblk {
namespace {

using namespace backup;

const RepositoryKey& get_key() {
  static const RepositoryKey key("secret");
  return key;
}

// A manifest, an index and a pack.
const std::map<std::string, std::string>& get_seed_objects() {
  static const auto objects = [] {
    MemoryStore store;
    const std::vector<BlockValues> history{
        {{2 * kRegionBytes, 1}, {3 * kRegionBytes - kBlockSize, 2}}};
    MemorySnapshot snapshot(history, 0);
    // A resumed creation keeps its instance, so the ids and their order are not random.
    const Repository repository(store, get_key());
    const proto::BackupManifest& description = snapshot.get_description();
    const BackupEntry entry = repository.make_entry(description);
    CHECK(repository.write_message(entry.make_key(kIncompleteDirectory), description).is_ok());
    CHECK(create_backup(repository, snapshot, /*is_full=*/false, ignore_progress).is_ok());
    store.objects.erase(entry.make_key(kRetriedDirectory));
    store.objects.erase(entry.make_key(kConfirmedDirectory));
    store.objects.erase(kRosterDirectory + entry.group);
    CHECK(delete_verification_records(repository, entry.group).is_ok());
    return store.objects;
  }();
  return objects;
}

// Each edit has an object's index, an offset in its plaintext and a byte that is added there.
bool run_repository(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  MemoryStore store;
  store.objects = get_seed_objects();
  for (; input.size() >= 3; input.remove_prefix(3)) {
    const auto get_field = [&](std::size_t index) {
      return static_cast<std::uint8_t>(input[index]);
    };
    auto& [key, object] =
        *std::next(store.objects.begin(), get_field(0) % std::ssize(store.objects));
    std::string contents = *get_key().decode_object(key, object);
    char& byte = contents[get_field(1) % contents.size()];
    byte = static_cast<char>(byte + input[2]);
    object = get_key().encode_object(key, contents);
  }
  return read_block_values({store, get_key()}, "vm@0").is_ok();
}

// The input is the plaintext of a verification record. None may hide that an object has changed.
bool run_verification_record(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  MemoryStore store;
  const Repository repository(store, get_key());
  const BackupEntry entry{.group = "group"};
  const std::string key = fmt::format("{}group/{:0>{}}", kVerifiedDirectory, 0, kIdLength);
  store.objects = {{key, get_key().encode_object(key, input)},
                   {entry.make_data_key("pack"), "damaged"}};
  const bool is_valid = repository.read_message<proto::BackupVerification>(key).is_ok();
  ObjectVerifier verifier(repository, entry.group);
  CHECK(verifier.load_records().is_ok());
  CHECK(verifier.find_damaged_objects({"pack"}, TrustedEvidence::kReadOrWrite)->size() == 1);
  CHECK(verifier.save_records().is_ok() && !store.objects.contains(key));
  return is_valid;
}

// An input counts as accepted once it reaches the key derivation.
bool run_config(std::string_view input) {
  return RepositoryKey::parse_config(input, "password").get_status().get_code() !=
         ErrorCode::kCorruption;
}

}  // namespace

FuzzTarget create_backup_repository_target() {
  return {.name = "backup_repository",
          .run_input = run_repository,
          .seed_inputs = {{0, 20, 0, 1, 42, 0, 2, 42, 0}, {0, 30, 0, 1, 56, 0, 2, 56, 0}},
          .mutation_count = 1000};
}

FuzzTarget create_backup_verification_target() {
  proto::BackupVerification record;
  for (const auto evidence :
       {proto::BackupVerification::WRITTEN, proto::BackupVerification::READ}) {
    proto::BackupVerification::Object& object = *record.add_objects();
    object.set_object_id("pack");
    object.set_fingerprint(std::string(200, 'f'));
    object.set_unix_time_seconds(1'800'000'000);
    object.set_evidence(evidence);
  }
  return {.name = "backup_verification",
          .run_input = run_verification_record,
          .seed_inputs = {record.SerializeAsString()},
          .mutation_count = 1000};
}

FuzzTarget create_backup_config_target() {
  // The padding keeps some mutated inputs valid JSON.
  return {.name = "backup_config",
          .run_input = run_config,
          .seed_inputs = {RepositoryKey::create_config("password", /*cost_exponent=*/3)
                              ->insert(1, fmt::format(R"("padding": "{:x<1000}",)", ""))},
          .mutation_count = 3000};
}

}  // namespace twinblk
