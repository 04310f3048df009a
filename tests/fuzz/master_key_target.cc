#include "crypto/master_key_file.h"
#include "fuzz_targets.h"

namespace twinblk {
namespace {

bool run_master_key_file(std::string_view input) {
  const Result<MasterKeySet> set = parse_master_keys(input);
  if (set.is_ok()) {
    CHECK(compute_master_key_id(set->keys.at(set->active_id)) == set->active_id);
  }
  return set.is_ok();
}

}  // namespace

FuzzTarget create_master_key_target() {
  const std::string comment = "# " + std::string(400, 'x') + "\r\n";
  return {"master_key",
          run_master_key_file,
          {comment + "lost 0123456789abcdef\n" + format_master_key({})}};
}

}  // namespace twinblk
