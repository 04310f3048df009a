#include "backup/object_verifier.h"

#include "backup/index_reader.h"

namespace twinblk::backup {
namespace {

using Verification = proto::BackupVerification;

// Keeps a record below kMaxObjectBytes.
constexpr int kMaxRecordObjectCount = 100'000;

std::string make_record_key(const std::string& group, std::string_view id) {
  return fmt::format("{}{}/{}", kVerifiedDirectory, group, id);
}

}  // namespace

Status ObjectVerifier::load_records() {
  const auto ids = repository_.store.list_objects(make_record_key(entry_.group, ""));
  RETURN_IF_ERROR(ids);
  bool is_complete = true;
  for (const std::string& id : *ids) {
    // The temporary files of a directory store have longer names.
    if (id.size() != kIdLength) {
      continue;
    }
    record_keys_.push_back(make_record_key(entry_.group, id));
    const auto record = repository_.read_message<Verification>(record_keys_.back());
    if (is_damage(record.get_status())) {
      is_complete = false;
      continue;
    }
    RETURN_IF_ERROR(record);
    for (const Object& object : record->objects()) {
      merge_object(object);
    }
  }
  if (!is_complete) {
    // The unreadable record may have reported damage that the others precede.
    objects_.clear();
    has_changed_ = true;
  }
  Result<Fingerprints> listing = repository_.store.list_fingerprints(entry_.make_data_key(""));
  RETURN_IF_ERROR(listing);
  listing_ = *std::move(listing);
  std::erase_if(objects_, [this](const auto& object) { return !listing_.contains(object.first); });
  return {};
}

// Only concurrent or interrupted commands leave two records of an object. Their clocks may differ,
// so damage prevails until a command that has loaded it reads the object again.
void ObjectVerifier::merge_object(const Object& object) {
  const auto get_rank = [](const Object& other) {
    return std::pair(other.evidence(), other.unix_time_seconds());
  };
  const auto [existing, is_new] = objects_.try_emplace(object.object_id(), object);
  if (!is_new && get_rank(object) > get_rank(existing->second)) {
    existing->second = object;
  }
}

bool ObjectVerifier::is_trusted(const std::string& id, TrustedEvidence trusted_evidence) {
  const std::lock_guard lock(mutex_);
  const auto object = objects_.find(id);
  const auto listed = listing_.find(id);
  if (trusted_evidence == TrustedEvidence::kNone || object == objects_.end() ||
      listed == listing_.end() || listed->second.empty() ||
      listed->second != object->second.fingerprint()) {
    return false;
  }
  const std::time_t now = repository_.get_unix_time();
  const std::time_t time = object->second.unix_time_seconds();
  return !is_future_time(time, now) && time > now - kMaxVerificationAge.count() &&
         (object->second.evidence() == Verification::READ ||
          (object->second.evidence() == Verification::WRITTEN &&
           trusted_evidence == TrustedEvidence::kReadOrWrite));
}

Result<std::map<std::string, Status>> ObjectVerifier::find_damaged_objects(
    const std::vector<std::string>& ids, TrustedEvidence trusted_evidence) {
  std::map<std::string, Status> errors;
  const auto read_object = [&](const std::string& id) {
    const Result<std::string> contents =
        repository_.read_contents(entry_.make_data_key(id), &ObjectStore::read_data_object);
    read_bytes_ += contents.is_ok() ? contents->size() : 0;
    Status status = contents.get_status();
    if (!status.is_ok() && !is_damage(status)) {
      return status;
    }
    record_read(id, status.is_ok());
    if (!status.is_ok()) {
      const std::lock_guard lock(mutex_);
      errors[id] = status;
    }
    return Status();
  };
  TaskPool pool;
  for (const std::string& id : ids) {
    if (!is_trusted(id, trusted_evidence)) {
      RETURN_IF_ERROR(pool.submit_task(std::bind_front(read_object, id)));
    }
  }
  RETURN_IF_ERROR(pool.wait_for_tasks());
  return errors;
}

Status ObjectVerifier::verify_backup(const proto::BackupManifest& manifest,
                                     TrustedEvidence trusted_evidence) {
  IndexReader indexes(repository_, entry_, manifest);
  std::vector<std::string> pack_ids;
  Status status;
  for (int count = 0; count < manifest.regions_size() && status.is_ok(); ++count) {
    const Result<proto::BackupIndex> index = indexes.read_next_index();
    status = index.get_status();
    for (int pack_index = 0; status.is_ok() && pack_index < index->packs_size(); ++pack_index) {
      pack_ids.push_back(index->packs(pack_index).object_id());
    }
  }
  if (status.is_ok()) {
    const auto errors = find_damaged_objects(pack_ids, trusted_evidence);
    RETURN_IF_ERROR(errors);
    status = errors->empty() ? Status() : errors->begin()->second;
  }
  return is_damage(status) ? make_error(ErrorCode::kCorruption, "{}", status) : status;
}

void ObjectVerifier::set_evidence(const std::string& id, const std::string& fingerprint,
                                  Verification::Evidence evidence) {
  const std::lock_guard lock(mutex_);
  Object& object = objects_[id];
  object.set_object_id(id);
  object.set_fingerprint(fingerprint);
  object.set_unix_time_seconds(repository_.get_unix_time());
  object.set_evidence(evidence);
  has_changed_ = true;
}

void ObjectVerifier::record_write(const std::string& id, const std::string& fingerprint) {
  set_evidence(id, fingerprint, Verification::WRITTEN);
}

// The listing precedes the read, so a change between them is found by the next command.
void ObjectVerifier::record_read(const std::string& id, bool is_intact) {
  if (const auto listed = listing_.find(id); listed != listing_.end()) {
    set_evidence(id, listed->second, is_intact ? Verification::READ : Verification::DAMAGED);
  }
}

// A record is never overwritten, so no command undoes the findings of a concurrent one.
Status ObjectVerifier::save_records() {
  if (!has_changed_) {
    return {};
  }
  std::vector<std::string> new_keys;
  for (auto object = objects_.begin(); object != objects_.end();) {
    Verification record;
    for (; object != objects_.end() && record.objects_size() < kMaxRecordObjectCount; ++object) {
      *record.add_objects() = object->second;
    }
    new_keys.push_back(make_record_key(entry_.group, generate_random_id()));
    const Status status = repository_.write_message(new_keys.back(), record);
    // The loaded records are deleted even then, since they may vouch for a damaged object.
    if (status.get_code() == ErrorCode::kNoSpace) {
      break;
    }
    RETURN_IF_ERROR(status);
  }
  for (const std::string& key : std::exchange(record_keys_, std::move(new_keys))) {
    RETURN_IF_ERROR(repository_.store.delete_object(key));
  }
  has_changed_ = false;
  return {};
}

Status delete_verification_records(const Repository& repository, const std::string& group) {
  const auto ids = repository.store.list_objects(make_record_key(group, ""));
  RETURN_IF_ERROR(ids);
  for (const std::string& id : *ids) {
    RETURN_IF_ERROR(repository.store.delete_object(make_record_key(group, id)));
  }
  return {};
}

}  // namespace twinblk::backup
