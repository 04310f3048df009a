#pragma once

#include <map>
#include <string>

#include "backend/volume/checker/catalog.h"
#include "backend/volume/checker/inspecting_store.h"
#include "backend/volume/volume_checker.h"

namespace twinblk::stripe {

// The entries of a replayed map that refer to one data stripe.
struct StripeReferences {
  PageBitmap pages;
  std::uint64_t hash_sum = 0;
};

void add_problem(CheckReport& report, std::string problem);
void add_inconsistency(CheckReport& report, std::string problem);
void add_to_totals(StripeTotals& totals, std::uint32_t unit_count, std::uint64_t raw_bytes);

// Replays the catalog's records over its tree, and verifies the tree and the live bitmaps. It adds
// to `report`, and to the findings of `store`. The arguments outlive the Future.
Future<Result<std::map<Ordinal, StripeReferences>>> verify_map(InspectingStore& store,
                                                               const Catalog& catalog,
                                                               CheckReport& report);

}  // namespace twinblk::stripe
