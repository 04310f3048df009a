#include "base/schedule.h"

#include <fmt/chrono.h>

#include <algorithm>

namespace twinblk {
namespace {

std::time_t get_interval_start(std::uint64_t interval_seconds, std::time_t time) {
  return time - time % static_cast<std::time_t>(interval_seconds);
}

// True if a clock that was ahead has used `due_name` in an earlier interval, and has not created an
// object since. If this process's clock is behind instead, new names keep appearing.
bool is_name_premature(const std::string& due_name, const std::vector<std::string>& names,
                       const std::vector<std::string>& known_future_names) {
  const std::ranges::subrange later_names(std::ranges::lower_bound(names, due_name), names.end());
  return std::ranges::binary_search(later_names, due_name) &&
         std::ranges::includes(known_future_names, later_names);
}

}  // namespace

std::string make_scheduled_name(std::string_view schedule_name, std::time_t time) {
  return fmt::format("{}-{:%Y%m%dT%H%M%S}Z", schedule_name, fmt::gmtime(time));
}

std::optional<std::time_t> parse_scheduled_name(std::string_view schedule_name,
                                                std::string_view name) {
  std::tm fields{};
  if (!name.starts_with(schedule_name) ||
      strptime(std::string(name.substr(schedule_name.size())).c_str(), "-%Y%m%dT%H%M%SZ",
               &fields) == nullptr) {
    return std::nullopt;
  }
  const std::time_t time = timegm(&fields);
  return make_scheduled_name(schedule_name, time) == name ? std::optional(time) : std::nullopt;
}

void ScheduleTimer::record_run(std::uint64_t interval_seconds, std::time_t now) {
  run_time_ = now;
  next_time_ =
      get_interval_start(interval_seconds, now) + static_cast<std::time_t>(interval_seconds);
}

void ScheduleTimer::advance_next_run(std::time_t time) { next_time_ = std::min(next_time_, time); }

IntervalPlan ScheduleTimer::plan_interval(std::string_view schedule_name,
                                          std::uint64_t interval_seconds,
                                          std::vector<std::string> names, std::time_t now) const {
  IntervalPlan plan{.due_time = get_interval_start(interval_seconds, now)};
  if (is_name_premature(make_scheduled_name(schedule_name, plan.due_time), names, future_names_)) {
    ++plan.due_time;
  }
  plan.due_name = make_scheduled_name(schedule_name, plan.due_time);
  plan.future_names.assign(std::ranges::upper_bound(names, make_scheduled_name(schedule_name, now)),
                           names.end());
  names.resize(names.size() - plan.future_names.size());
  plan.past_names = std::move(names);
  return plan;
}

bool ScheduleTimer::decide_creation(const IntervalPlan& plan, std::time_t now) {
  if (now < plan.due_time) {
    advance_next_run(plan.due_time);
    return false;
  }
  if (!plan.past_names.empty() && plan.past_names.back() >= plan.due_name) {
    future_names_ = plan.future_names;
    return false;
  }
  return true;
}

}  // namespace twinblk
