#include "manager/store/position_signer.h"

#include <string>
#include <utility>

namespace twinblk {
namespace {

// As for a capability, the context keeps the message distinct from those of TLS.
std::string make_signed_message(const std::string& encoded_position) {
  return "twinblk position, version 1: a manager has seen this revision of the metadata\n" +
         encoded_position;
}

}  // namespace

proto::MetadataPosition PositionSigner::sign_position(proto::MetadataPosition position) {
  if (std::string encoded = position.SerializeAsString(); encoded != latest_proof_.position()) {
    Result<std::string> signature = network_.sign_message(make_signed_message(encoded));
    if (!signature.is_ok()) {
      return position;
    }
    latest_proof_.set_position(std::move(encoded));
    latest_proof_.set_signature(*std::move(signature));
  }
  *position.mutable_proof() = latest_proof_;
  return position;
}

std::vector<proto::MetadataPosition> PositionSigner::list_verified_positions(
    const proto::MetadataPosition& position) {
  std::vector<proto::MetadataPosition> positions;
  for (const proto::PositionProof* proof :
       {&position.proof(), &position.latest_proof(), &position.restore_proof()}) {
    if (proof->signature().empty()) {
      continue;
    }
    const Result<PeerIdentity> signer =
        network_.verify_signature(make_signed_message(proof->position()), proof->signature());
    proto::MetadataPosition verified;
    if (signer.is_ok() && signer->role == "manager" &&
        verified.ParseFromString(proof->position())) {
      positions.push_back(std::move(verified));
    }
  }
  return positions;
}

}  // namespace twinblk
