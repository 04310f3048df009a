#include "manager/images/parent_chain.h"

#include <algorithm>
#include <iterator>
#include <set>

#include "manager/keys/root_keys.h"

namespace twinblk {

std::vector<std::uint64_t> list_ancestor_ids(const MetadataCache& cache,
                                             const proto::VolumeRecord& volume) {
  std::vector<std::uint64_t> ids;
  std::vector<std::uint64_t> unlisted_ids;
  // Only damaged records form a cycle.
  for (const proto::VolumeRecord* child = &volume;
       child != nullptr && child->has_parent() &&
       std::ranges::count(ids, child->parent().volume_id()) == 0;
       child = cache.find_volume(ids.back())) {
    ids.push_back(child->parent().volume_id());
    std::ranges::copy(child->unlisted_ancestor_ids(), std::back_inserter(unlisted_ids));
  }
  for (const std::uint64_t id : unlisted_ids) {
    if (std::ranges::count(ids, id) == 0) {
      ids.push_back(id);
    }
  }
  return ids;
}

Future<Status> add_unlisted_ancestors(ManagerContext& context, proto::Root parent_root,
                                      proto::VolumeRecord& clone) {
  const std::vector<std::uint64_t> listed_ids = list_ancestor_ids(context.cache, clone);
  if (context.cache.find_volume(listed_ids.back()) != nullptr) {
    co_return Status();
  }
  std::set<std::uint64_t> visited_ids;
  while (parent_root.has_parent() && visited_ids.insert(parent_root.parent().volume_id()).second) {
    const proto::ParentSnapshot ancestor = parent_root.parent();
    if (std::ranges::count(listed_ids, ancestor.volume_id()) == 0) {
      clone.add_unlisted_ancestor_ids(ancestor.volume_id());
    }
    Result<proto::Root> root =
        co_await read_volume_root(context, ancestor.volume_id(), ancestor.root_group_id());
    if (root.get_status().get_code() == ErrorCode::kRefused) {
      break;
    }
    CO_RETURN_IF_ERROR(root);
    parent_root = *std::move(root);
  }
  co_return Status();
}

Future<Result<std::set<std::uint64_t>>> find_unlisted_ancestors(ManagerContext& context) {
  std::vector<proto::ParentSnapshot> parents;
  for (const auto& [volume_id, volume] : context.cache.get_volumes()) {
    if (volume.has_parent() && context.cache.find_volume(volume.parent().volume_id()) == nullptr) {
      parents.push_back(volume.parent());
    }
  }
  std::set<std::uint64_t> ids;
  while (!parents.empty()) {
    const proto::ParentSnapshot parent = parents.back();
    parents.pop_back();
    if (!ids.insert(parent.volume_id()).second) {
      continue;
    }
    const Result<proto::Root> root =
        co_await read_volume_root(context, parent.volume_id(), parent.root_group_id());
    CO_RETURN_IF_ERROR(root);
    if (root->has_parent()) {
      parents.push_back(root->parent());
    }
  }
  co_return std::move(ids);
}

}  // namespace twinblk
