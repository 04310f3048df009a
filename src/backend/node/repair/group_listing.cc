#include "backend/node/repair/group_listing.h"

#include <bit>
#include <deque>
#include <optional>

#include "backend/client/unit_requests.h"

namespace twinblk::stripe {
namespace {

constexpr std::uint64_t kMergeSliceEntryCount = 512;

struct ListingCursor {
  std::size_t member_index = 0;
  proto::ListGroupUnitsRequest request;
  proto::UnitListing page;
  int entry_index = 0;
  Future<Result<proto::UnitListing>> next_page;  // Requested while `page` is merged.
  bool has_next_page = true;

  const proto::UnitEntry* get_entry() const {
    return entry_index < page.units_size() ? &page.units(entry_index) : nullptr;
  }
  void request_page(ServerContext& context) {
    next_page = list_next_units(context.loop, context.rpc_client, context.groups, request);
  }
};

// Consumes the lowest stripe id of `cursors`. Returns false if they are all at their end.
bool merge_next_stripe(const UnitGroup& group, std::size_t own_index,
                       std::deque<ListingCursor>& cursors, GroupListing& listing) {
  std::optional<StripeId> id;
  for (const ListingCursor& cursor : cursors) {
    if (const proto::UnitEntry* entry = cursor.get_entry()) {
      const StripeId entry_id = decode_stripe_id(entry->stripe_id());
      id = std::min(id.value_or(entry_id), entry_id);
    }
  }
  if (!id) {
    return false;
  }
  MissingUnit unit;
  for (ListingCursor& cursor : cursors) {
    const proto::UnitEntry* entry = cursor.get_entry();
    if (entry == nullptr || decode_stripe_id(entry->stripe_id()) != *id) {
      continue;
    }
    ++cursor.entry_index;
    ++listing.entry_count;
    unit.holders |= MemberMask{1} << cursor.member_index;
    if (entry->is_damaged()) {
      unit.is_damaged |= cursor.member_index == own_index;
    } else {
      listing.digests[cursor.member_index] += hash_stripe_id(*id);
      unit.has_other_index |= cursor.member_index == own_index &&
                              entry->unit_index() != group.members[own_index].unit_index;
    }
    if (entry->unit_index() == group.members[cursor.member_index].unit_index &&
        entry->stripe_page_count() > 0 && entry->stripe_page_count() <= kMaxStripePageCount) {
      (entry->is_damaged() ? unit.damaged_sources : unit.sources) |= MemberMask{1}
                                                                     << cursor.member_index;
      unit.stripe_page_count = entry->stripe_page_count();
    }
  }
  if ((unit.sources >> own_index & 1) == 0) {
    listing.missing_units.emplace_hint(listing.missing_units.end(), *id, unit);
  }
  return true;
}

}  // namespace

UnitMask get_member_units(const UnitGroup& group, MemberMask members) {
  UnitMask units = 0;
  for (std::size_t index = 0; index < group.members.size(); ++index) {
    units |= (members >> index & 1) != 0 ? 1U << group.members[index].unit_index : 0;
  }
  return units;
}

bool covers_completed_writes(const UnitGroup& group, MemberMask members) {
  return static_cast<std::uint32_t>(std::popcount(get_member_units(group, ~members))) <=
         group.code.data_count;
}

Future<Result<GroupListing>> list_group(ServerContext& context, UnitGroup group,
                                        std::size_t own_index, MemberMask members) {
  GroupListing listing{.listed_members = members};
  listing.digests.resize(group.members.size());
  std::deque<ListingCursor> cursors;
  for (std::size_t index = 0; index < group.members.size(); ++index) {
    if ((members >> index & 1) != 0) {
      ListingCursor& cursor = cursors.emplace_back();
      cursor.member_index = index;
      cursor.request.set_drive_id(to_integer(group.members[index].drive_id));
      cursor.request.set_group_id(to_integer(group.id));
      cursor.request.set_group_version(group.version);
      cursor.request_page(context);
    }
  }
  std::uint64_t slice_end_count = kMergeSliceEntryCount;
  do {
    for (ListingCursor& cursor : cursors) {
      if (cursor.get_entry() != nullptr || !cursor.has_next_page) {
        continue;
      }
      Result<proto::UnitListing> page = co_await cursor.next_page;
      if (!page.is_ok()) {
        if (cursor.member_index == own_index) {
          co_return page.get_status();
        }
        listing.listed_members &= ~(MemberMask{1} << cursor.member_index);
        cursor.has_next_page = false;
        continue;
      }
      cursor.page = *std::move(page);
      cursor.entry_index = 0;
      cursor.has_next_page = cursor.page.has_more();
      if (cursor.has_next_page) {
        cursor.request_page(context);
      }
    }
    if (listing.entry_count >= slice_end_count) {
      slice_end_count += kMergeSliceEntryCount;
      co_await context.loop.yield_to_requests();
    }
  } while (merge_next_stripe(group, own_index, cursors, listing));
  co_return std::move(listing);
}

}  // namespace twinblk::stripe
