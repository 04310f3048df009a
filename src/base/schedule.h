#pragma once

// When a periodic job is due, also under a clock that is corrected. Each run leaves an object, such
// as a snapshot or a backup, whose name has the start of its interval. Times are Unix seconds.

#include <cstdint>
#include <ctime>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace twinblk {

// Follows the schedule's name. Each zero stands for a digit.
inline constexpr std::string_view kScheduledTimePattern = "-00000000T000000Z";
inline constexpr std::uint64_t kMaxScheduleIntervalSeconds = 366ULL * 24 * 3600;

// True if another clock's `time` is later than ordinary skew explains.
inline bool is_future_time(std::time_t time, std::time_t now) {
  constexpr std::time_t kMaxClockSkewSeconds = 60;
  return time > now + kMaxClockSkewSeconds;
}

std::string make_scheduled_name(std::string_view schedule_name, std::time_t time);
// Returns the time if `name` is one of that schedule.
std::optional<std::time_t> parse_scheduled_name(std::string_view schedule_name,
                                                std::string_view name);

struct IntervalPlan {
  std::time_t due_time = 0;
  std::string due_name;
  // Oldest first. Future names would suspend the schedule, and displace newer objects from the
  // retention, so neither counts them.
  std::vector<std::string> past_names;
  std::vector<std::string> future_names;
};

// What one process remembers of a schedule.
class ScheduleTimer {
 public:
  // A corrected clock can be before the last run.
  bool is_run_due(std::time_t now) const { return now < run_time_ || now >= next_time_; }
  // The next one is due in the next interval.
  void record_run(std::uint64_t interval_seconds, std::time_t now);
  // The next run is due at `time` at the latest.
  void advance_next_run(std::time_t time);

  // `names` are the sorted names of the schedule's objects.
  IntervalPlan plan_interval(std::string_view schedule_name, std::uint64_t interval_seconds,
                             std::vector<std::string> names, std::time_t now) const;
  // Returns whether the object with the due name is to be created now. If not, the run is complete.
  bool decide_creation(const IntervalPlan& plan, std::time_t now);

 private:
  std::time_t run_time_ = 0;
  std::time_t next_time_ = 0;
  std::vector<std::string> future_names_;  // At the end of the last complete run.
};

}  // namespace twinblk
