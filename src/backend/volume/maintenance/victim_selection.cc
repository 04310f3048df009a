#include "backend/volume/maintenance/victim_selection.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/probe.h"

namespace twinblk::stripe {
namespace {

// journal/decisions/stripe-collection.md has the measurements behind these.
constexpr std::size_t kMinUndersizedVictimCount = 8;
constexpr double kMinGainFraction = 1.0 / 32;
// A round frees this part of the live data's raw bytes beyond the excess.
constexpr double kHysteresisFraction = 1.0 / 128;
// To fill its last stripe, it frees up to this part of the allowance too.
constexpr double kMaxFillingFraction = 1.0 / 16;
// A round that is limited to fewer stripes is short of time or space, so it fills none.
constexpr std::uint64_t kMinFilledRoundStripeCount = 4;
// Discards that exhaust the cluster have overwritten at least twice this part of its pages.
constexpr std::uint32_t kExhaustedDeadPageDivisor = 256;
// These bound a round that uses reserves, and the search for it.
constexpr std::uint32_t kMaxReservedStripeCount = 4;
constexpr std::size_t kMaxCandidateCount = 256;

// A heap of stripes, by benefit for each unit of cost.
using Ranking = std::vector<std::pair<double, Ordinal>>;

double get_live_raw_bytes(const VolumeContext& context, const StorePolicy& policy) {
  return context.garbage.estimate_live_page_count() * get_raw_bytes_per_page(policy.usual_code);
}

// The raw bytes of garbage above `allowance`, which may be negative. Parity, padding and
// replication beyond the usual code's count as garbage.
double get_excess_bytes(const VolumeContext& context, const StorePolicy& policy, double allowance) {
  return static_cast<double>(context.stripes.get_totals().data_raw_bytes) -
         (1 + allowance) * get_live_raw_bytes(context, policy);
}

double get_gain_bytes(const LiveStripe& stripe, ErasureCode code) {
  return static_cast<double>(stripe.descriptor.get_raw_bytes()) -
         stripe.live_page_count * get_raw_bytes_per_page(code);
}

// An upper bound for the stripes of a round, with their summaries and its commit record.
std::uint64_t estimate_written_bytes(const VolumeContext& context, const StorePolicy& policy,
                                     std::uint64_t block_count) {
  const std::uint32_t min_entries_per_page =
      context.commits.get_root().closed_generation_count() > 0 ? 250 : 360;
  const auto estimate_stripe = [&](std::uint64_t data_page_count) {
    const std::uint32_t page_count =
        narrow_to_32_bits(data_page_count + 1 + data_page_count / min_entries_per_page);
    return (page_count < policy.min_coded_page_count ? ErasureCode{} : policy.usual_code)
        .get_raw_bytes(page_count);
  };
  const std::uint32_t full_count = context.options.stripe_data_page_count;
  return block_count / full_count * estimate_stripe(full_count) +
         (block_count % full_count == 0 ? 0 : estimate_stripe(block_count % full_count)) +
         estimate_stripe(0);
}

std::vector<Ordinal> choose_undersized_victims(VolumeContext& context, const StorePolicy& policy,
                                               std::uint64_t max_block_count) {
  std::vector<Ordinal> victims;
  const TimePoint now = context.loop.get_time();
  for (const Ordinal ordinal : context.stripes.get_undersized_ordinals()) {
    const LiveStripe& stripe = *context.stripes.find_stripe(ordinal);
    if (is_collectable(context, stripe, now) && get_gain_bytes(stripe, policy.usual_code) > 0) {
      victims.push_back(ordinal);
    }
  }
  // Only stripes with the same key can be merged.
  std::map<std::uint32_t, std::size_t> stripe_counts;
  for (const Ordinal ordinal : victims) {
    ++stripe_counts[context.stripes.get_key_id(ordinal)];
  }
  std::erase_if(victims, [&](Ordinal ordinal) {
    return stripe_counts[context.stripes.get_key_id(ordinal)] == 1;
  });
  if (victims.size() < kMinUndersizedVictimCount) {
    return {};
  }
  // Commits may wait for this round, so it merges only the smallest stripes and those like them,
  // and is no longer than another round.
  const auto get_page_count = [&context](Ordinal ordinal) {
    return context.stripes.find_stripe(ordinal)->descriptor.stored.pointer.page_count;
  };
  std::vector<Ordinal> by_size = victims;
  std::ranges::sort(by_size, {}, get_page_count);
  constexpr std::uint32_t kTinyPageCount = 64;
  const std::uint32_t max_page_count =
      std::max(kTinyPageCount, 4 * get_page_count(by_size[kMinUndersizedVictimCount - 1]));
  victims.clear();
  std::uint64_t block_count = 0;
  for (const Ordinal ordinal : by_size) {
    if (get_page_count(ordinal) > max_page_count ||
        (victims.size() >= kMinUndersizedVictimCount && block_count >= max_block_count)) {
      break;
    }
    victims.push_back(ordinal);
    block_count += context.stripes.find_stripe(ordinal)->live_page_count;
  }
  std::ranges::sort(victims);
  return victims;
}

// The victims of a round whose copies have the policy's code.
class VictimSet {
 public:
  VictimSet(const VolumeContext& context, const StorePolicy& policy)
      : context_(context), policy_(policy) {}

  void add_victim(const LiveStripe& stripe) {
    ordinals_.push_back(stripe.descriptor.ordinal);
    block_count_ += stripe.live_page_count;
    block_counts_[stripe.descriptor.key_id] += stripe.live_page_count;
    raw_bytes_ += stripe.descriptor.get_raw_bytes();
  }

  bool is_profitable() const {
    std::uint64_t written_bytes = 0;
    for (const auto& [key_id, count] : block_counts_) {
      written_bytes += estimate_written_bytes(context_, policy_, count);
    }
    return written_bytes < raw_bytes_;
  }

  const std::vector<Ordinal>& get_ordinals() const { return ordinals_; }
  std::uint64_t get_block_count() const { return block_count_; }

 private:
  const VolumeContext& context_;
  StorePolicy policy_;
  std::vector<Ordinal> ordinals_;
  std::uint64_t block_count_ = 0;
  std::map<std::uint32_t, std::uint64_t> block_counts_;  // By key id.
  std::uint64_t raw_bytes_ = 0;
};

class VictimSelector {
 public:
  VictimSelector(VolumeContext& context, CollectionOptions options)
      : context_(context),
        policy_(context.store.get_policy()),
        max_block_count_(options.max_block_count),
        allowance_(policy_.is_exhausted ? 0 : options.garbage_allowance),
        excess_bytes_(get_excess_bytes(context, policy_, allowance_)) {}

  Future<Victims> select_victims() {
    Ranking ranking;
    if (excess_bytes_ > 0 && !policy_.lacks_space) {
      const auto get_gain = [this](const LiveStripe& stripe) {
        return get_gain_fraction(stripe, policy_.usual_code);
      };
      ranking = co_await rank_stripes(get_gain);
    }
    Victims victims{select_from_ranking(std::move(ranking))};
    if (victims.ordinals.empty() && excess_bytes_ > 0 && policy_.lacks_space) {
      victims = co_await select_for_best_group();
      if (victims.ordinals.empty()) {
        victims = co_await select_for_own_group();
      }
    }
    co_return std::move(victims);
  }

 private:
  // The part of its raw bytes that a copy with `code` saves, or zero if that is too little. Without
  // space, the excess may be in stripes that cannot move, so each stripe has the allowance.
  double get_gain_fraction(const LiveStripe& stripe, ErasureCode code) const {
    const StripeDescriptor& descriptor = stripe.descriptor;
    const double gain =
        get_gain_bytes(stripe, code) / static_cast<double>(descriptor.get_raw_bytes());
    const double min_gain =
        std::max(kMinGainFraction, policy_.lacks_space ? allowance_ / (1 + allowance_) : 0);
    const std::uint32_t dead_count = descriptor.data_page_count - stripe.live_page_count;
    const bool is_needed = policy_.is_exhausted && gain > 0 &&
                           dead_count * kExhaustedDeadPageDivisor > descriptor.data_page_count;
    return gain > min_gain || is_needed ? gain : 0;
  }

  Future<Ranking> rank_stripes(absl::FunctionRef<double(const LiveStripe&)> get_gain) {
    Ranking ranking;
    const TimePoint now = context_.loop.get_time();
    const auto add_stripe = [&](const LiveStripe& stripe) {
      const Ordinal ordinal = stripe.descriptor.ordinal;
      if (const double gain = is_collectable(context_, stripe, now) ? get_gain(stripe) : 0;
          gain > 0) {
        const auto age =
            static_cast<double>(context_.commits.get_next_ordinal() - to_integer(ordinal));
        ranking.emplace_back(gain * age / (1 - gain + kMinGainFraction), ordinal);
        std::ranges::push_heap(ranking);
      }
    };
    co_await context_.stripes.visit_stripes(context_.loop, add_stripe);
    co_return std::move(ranking);
  }

  const LiveStripe& take_best_stripe(Ranking& ranking) {
    std::ranges::pop_heap(ranking);
    const Ordinal ordinal = ranking.back().second;
    ranking.pop_back();
    return *context_.stripes.find_stripe(ordinal);
  }

  std::vector<const LiveStripe*> list_best_stripes(Ranking ranking) {
    std::vector<const LiveStripe*> stripes;
    while (!ranking.empty() && stripes.size() < kMaxCandidateCount) {
      stripes.push_back(&take_best_stripe(ranking));
    }
    return stripes;
  }

  std::vector<Ordinal> select_from_ranking(Ranking ranking) {
    const std::vector<Ordinal> undersized =
        choose_undersized_victims(context_, policy_, max_block_count_);
    VictimSet victims(context_, policy_);
    double remaining_bytes =
        excess_bytes_ + kHysteresisFraction * get_live_raw_bytes(context_, policy_);
    const auto add_victim = [&](const LiveStripe& stripe) {
      victims.add_victim(stripe);
      remaining_bytes -= get_gain_bytes(stripe, policy_.usual_code);
    };
    for (const Ordinal ordinal : undersized) {
      add_victim(*context_.stripes.find_stripe(ordinal));
    }
    while (!ranking.empty() &&
           (!victims.is_profitable() ||
            (remaining_bytes > 0 && victims.get_block_count() < max_block_count_))) {
      const LiveStripe& stripe = take_best_stripe(ranking);
      if (!std::ranges::binary_search(undersized, stripe.descriptor.ordinal)) {
        add_victim(stripe);
      }
    }
    // Fills the last stripe of the copies, or a later round would copy it again as undersized.
    const std::uint64_t stripe_size = context_.options.stripe_data_page_count;
    const std::uint64_t full_count =
        divide_rounding_up(victims.get_block_count(), stripe_size) * stripe_size;
    remaining_bytes += kMaxFillingFraction * allowance_ * get_live_raw_bytes(context_, policy_);
    while (max_block_count_ >= kMinFilledRoundStripeCount * stripe_size && !ranking.empty() &&
           remaining_bytes > 0) {
      const LiveStripe& stripe = take_best_stripe(ranking);
      if (victims.get_block_count() + stripe.live_page_count > full_count) {
        break;
      }
      if (!std::ranges::binary_search(undersized, stripe.descriptor.ordinal)) {
        add_victim(stripe);
      }
    }
    return victims.is_profitable() ? victims.get_ordinals() : std::vector<Ordinal>();
  }

  std::optional<RelocationTarget> find_target(GroupId group_id) const {
    return context_.store.find_relocation_target(group_id, context_.options.stripe_data_page_count);
  }

  // A stripe of a narrower code has larger units, so it pays for copies that other members get.
  double get_target_gain(const LiveStripe& stripe, const RelocationTarget& target) const {
    const StoredStripe& stored = stripe.descriptor.stored;
    const auto relieved_count = std::ranges::count_if(
        target.full_member_groups,
        [&](const std::set<GroupId>& ids) { return ids.contains(stored.pointer.group_id); });
    const bool is_eligible =
        relieved_count == std::ssize(target.full_member_groups) ||
        (relieved_count > 0 && stored.code.data_count < target.code.data_count);
    return is_eligible ? get_gain_fraction(stripe, target.code) : 0;
  }

  Future<Victims> select_for_best_group() {
    const std::optional<RelocationTarget> target = find_target(GroupId{});
    if (!target) {
      co_return Victims();
    }
    const auto get_gain = [&](const LiveStripe& stripe) {
      return get_target_gain(stripe, *target);
    };
    Ranking ranking = co_await rank_stripes(get_gain);
    co_return select_for_target(*target, list_best_stripes(std::move(ranking)));
  }

  // A copy in its victim's group frees space on every drive that it uses.
  Future<Victims> select_for_own_group() {
    const auto get_gain = [this](const LiveStripe& stripe) {
      return get_gain_fraction(stripe, stripe.descriptor.stored.code);
    };
    Ranking ranking = co_await rank_stripes(get_gain);
    const std::vector<const LiveStripe*> stripes = list_best_stripes(std::move(ranking));
    std::set<GroupId> tried_ids;
    for (const LiveStripe* stripe : stripes) {
      const GroupId group_id = stripe->descriptor.stored.pointer.group_id;
      const std::optional<RelocationTarget> target =
          tried_ids.insert(group_id).second ? find_target(group_id) : std::nullopt;
      if (Victims victims = target ? select_for_target(*target, stripes) : Victims();
          !victims.ordinals.empty()) {
        co_return std::move(victims);
      }
    }
    co_return Victims();
  }

  // Takes `stripes` in their order, but first those that the full member with the least gain has.
  Victims select_for_target(const RelocationTarget& target,
                            std::vector<const LiveStripe*> stripes) const {
    std::erase_if(stripes,
                  [&](const LiveStripe* stripe) { return get_target_gain(*stripe, target) == 0; });
    StorePolicy policy = policy_;
    policy.usual_code = target.code;
    VictimSet victims(context_, policy);
    std::vector<double> page_gains(target.full_member_groups.size());
    const auto has_unit = [&](const LiveStripe& stripe, std::size_t member) {
      return target.full_member_groups[member].contains(stripe.descriptor.stored.pointer.group_id);
    };
    Victims result{.target_group_id = target.group_id};
    const std::uint64_t max_block_count =
        std::uint64_t{kMaxReservedStripeCount} * context_.options.stripe_data_page_count;
    while (victims.get_block_count() < max_block_count &&
           (result.ordinals.empty() || victims.get_block_count() < max_block_count_)) {
      const auto least_gain = std::ranges::min_element(page_gains);
      const auto next = std::ranges::find_if(stripes, [&](const LiveStripe* stripe) {
        return page_gains.empty() || *least_gain > 0 ||
               has_unit(*stripe, static_cast<std::size_t>(least_gain - page_gains.begin()));
      });
      if (next == stripes.end()) {
        break;
      }
      const LiveStripe& stripe = **next;
      stripes.erase(next);
      victims.add_victim(stripe);
      const StoredStripe& stored = stripe.descriptor.stored;
      for (std::size_t member = 0; member < page_gains.size(); ++member) {
        page_gains[member] +=
            (has_unit(stripe, member) ? stored.code.get_unit_page_count(stored.pointer.page_count)
                                      : 0) -
            static_cast<double>(stripe.live_page_count) / target.code.data_count;
      }
      if (victims.is_profitable() &&
          std::ranges::all_of(page_gains, [](double gain) { return gain > 0; })) {
        COUNT_PROBE("stripe_volume.victims_chosen_for_reserves");
        result.ordinals = victims.get_ordinals();
      }
    }
    return result;
  }

  VolumeContext& context_;
  const StorePolicy policy_;
  const std::uint64_t max_block_count_;
  const double allowance_;
  const double excess_bytes_;
};

}  // namespace

double get_raw_bytes_per_page(ErasureCode code) {
  return static_cast<double>(code.get_unit_count() * kBlockSize) / code.data_count;
}

bool is_collectable(const VolumeContext& context, const LiveStripe& stripe, TimePoint now) {
  return stripe.descriptor.has_data() &&
         stripe.record_number <= context.commits.get_checkpoint_record_number() &&
         stripe.retry_time <= now;
}

Future<Victims> choose_victims(VolumeContext& context, CollectionOptions options) {
  VictimSelector selector(context, options);
  Victims victims = co_await selector.select_victims();
  std::ranges::sort(victims.ordinals, {}, [&context](Ordinal ordinal) {
    return std::pair(context.stripes.find_stripe(ordinal)->descriptor.origin, ordinal);
  });
  co_return std::move(victims);
}

}  // namespace twinblk::stripe
