#include "app/transfer/staging_volume.h"

#include <random>
#include <set>
#include <tuple>

#include "metadata/transfer.h"

namespace twinblk {
namespace {

namespace api = admin::v1;

constexpr Duration kLeftoverTimeout = std::chrono::seconds(30);

std::string compute_name_part(std::string_view text) {
  return backup::RepositoryKey("staging volume")
      .compute_id(text)
      .substr(0, kStagingNameDigitCount / 2);
}

Status detach_volume(TransferSession& session, const std::string& name,
                     Duration timeout = Duration::max()) {
  api::DetachVolumeRequest request;
  request.set_name(name);
  return session.call_manager<api::Volume>(request, timeout).get_status();
}

Status delete_volume(TransferSession& session, const std::string& name,
                     Duration timeout = Duration::max()) {
  if (const Status status = detach_volume(session, name, timeout);
      status.get_code() != ErrorCode::kNotFound) {
    RETURN_IF_ERROR(status);
  }
  api::DeleteVolumeRequest request;
  request.set_name(name);
  return session.call_manager<api::DeleteVolumeResponse>(request, timeout).get_status();
}

// Returns the name of this attempt, and deletes the others. A refused volume is neither used nor
// deleted: a restored record may be older than the end of its transfer.
Result<std::string> replace_other_attempts(TransferSession& session, const std::string& prefix,
                                           const std::string& attempt_key) {
  constexpr std::uint32_t kMaxAttemptCount = 16;
  api::ListVolumesRequest request;
  request.set_page_token(prefix);
  request.set_page_size(kMaxAttemptCount);
  const auto page = session.call_manager<api::ListVolumesResponse>(request);
  RETURN_IF_ERROR(page);
  std::set<std::string> refused_names;
  for (const api::Volume& volume : page->volumes()) {
    if (volume.state() == "refused") {
      refused_names.insert(volume.name());
    }
  }
  std::string own_name = prefix + compute_name_part(attempt_key);
  while (refused_names.contains(own_name)) {
    own_name = fmt::format("{}{}", prefix, compute_name_part(own_name));
  }
  for (const api::Volume& volume : page->volumes()) {
    if (volume.name().starts_with(prefix) && is_staging_name(volume.name()) &&
        volume.name() != own_name && !refused_names.contains(volume.name())) {
      // Its hosts may be down, and this attempt does not need them.
      if (const Status status = delete_volume(session, volume.name(), kLeftoverTimeout);
          !status.is_ok()) {
        fmt::print(stderr, "twinblk: warning: the earlier attempt {} remains: {}\n", volume.name(),
                   status);
      }
    }
  }
  return own_name;
}

Status require_unused_name(TransferSession& session, const std::string& name) {
  api::ShowVolumeRequest request;
  request.set_name(name);
  const Status status = session.call_manager<api::Volume>(request).get_status();
  if (status.is_ok()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "volume {} already exists; choose another name, or delete it first", name);
  }
  return status.get_code() == ErrorCode::kNotFound ? Status() : status;
}

// A check reads only the storage nodes, and the cursor also covers the log.
Result<api::VolumeCheck> check_stored_part(TransferSession& session, const std::string& name) {
  api::DestageVolumeRequest destage_request;
  destage_request.set_name(name);
  RETURN_IF_ERROR(session.call_manager<api::Volume>(destage_request));
  api::CheckVolumeRequest check_request;
  check_request.set_name(name);
  return session.call_manager<api::VolumeCheck>(check_request);
}

// A resumed attempt skips its stored part, so that is kept only if a check has read all of it.
// Neither the check nor a second copy of that part lets a later attempt start further on. The
// timeout therefore limits only the time without progress.
Status delete_unverified_attempt(TransferSession& session, const std::string& name) {
  if (require_unused_name(session, name).is_ok()) {
    return {};
  }
  const Result<api::VolumeCheck> check = check_stored_part(session, name);
  const ErrorCode code = check.get_status().get_code();
  if (!check.is_ok() && code != ErrorCode::kCorruption && code != ErrorCode::kTimeout) {
    return code == ErrorCode::kNotFound ? Status() : check.get_status();
  }
  session.enable_progress_timeout();
  if (check.is_ok() && check->is_consistent()) {
    return {};
  }
  RETURN_IF_ERROR(delete_volume(session, name));
  session.record_progress();
  return {};
}

Status fill_and_publish(TransferSession& session, const StagingOptions& options,
                        const api::Volume& staging,
                        const std::function<Status(TransferClient&)>& write_contents) {
  api::OpenTransferRequest request;
  request.set_name(staging.name());
  request.set_id(staging.id());
  request.set_host(options.host);
  TransferClient client(session, request);
  RETURN_IF_ERROR(write_contents(client));
  RETURN_IF_ERROR(detach_volume(session, staging.name()));
  api::CloseTransferRequest closure;
  closure.set_id(staging.id());
  closure.set_volume_name(options.volume.name());
  return session.call_manager<api::CloseTransferResponse>(closure).get_status();
}

}  // namespace

Status create_filled_volume(TransferSession& session, const StagingOptions& options,
                            const std::function<Status(TransferClient&)>& write_contents) {
  RETURN_IF_ERROR(refuse_staging_name(options.volume.name()));
  RETURN_IF_ERROR(require_unused_name(session, options.volume.name()));
  std::random_device random;
  const std::string prefix =
      std::string(kStagingNamePrefix) + compute_name_part(options.volume.name());
  api::CreateVolumeRequest creation = options.volume;
  const std::string attempt_key =
      fmt::format("{} {}", options.resume_key.value_or(fmt::format("{} {}", random(), random())),
                  creation.paid_iops());
  const Result<std::string> name = replace_other_attempts(session, prefix, attempt_key);
  RETURN_IF_ERROR(name);
  if (options.resume_key) {
    RETURN_IF_ERROR(delete_unverified_attempt(session, *name));
  }
  creation.set_name(*name);
  const auto staging = session.call_manager<api::Volume>(creation);
  RETURN_IF_ERROR(staging);
  Status status = fill_and_publish(session, options, *staging, write_contents);
  if (status.is_ok() || (!options.resume_key && delete_volume(session, staging->name()).is_ok())) {
    return status;
  }
  std::ignore = detach_volume(session, staging->name());
  return make_error(status.get_code(),
                    "{}\nRepeat the command to continue, or run `twinblk volume delete {}`", status,
                    staging->name());
}

}  // namespace twinblk
