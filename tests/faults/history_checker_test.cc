#include "faults/history_checker.h"

#include <gmock/gmock.h>

#include <sstream>

namespace twinblk {
namespace {

using testing::HasSubstr;

constexpr const char* kAttachToB =
    "history 1 v - x\n1 attach-begin a\n2 attach-end a\n100 attach-begin b\n200 attach-end b\n";
constexpr const char* kWriteOnA = "history 1 v a x\n10 open\n11 write 1 0 4096\n12 success 1\n";
constexpr const char* kReadOnB =
    "history 1 v b x\n210 open\n211 read 9 0 4096\n212 success 9 0 4096 1\n";

std::string check_texts(const std::vector<std::string>& texts, const CheckOptions& options = {}) {
  std::vector<HistoryFile> files;
  for (const std::string& text : texts) {
    std::istringstream input(text);
    Result<HistoryFile> file = parse_history(input);
    if (!file.is_ok()) {
      return std::string(file.get_status().get_message());
    }
    files.push_back(*std::move(file));
  }
  return std::string(check_volume(files, options).get_status().get_message());
}

std::string check_handoff(const std::string& later_events_on_a) {
  return check_texts({kAttachToB, kWriteOnA + later_events_on_a, kReadOnB});
}

TEST(HistoryCheckerTest, FencedHostMayOnlyFailWrites) {
  EXPECT_EQ(check_handoff("300 write 2 0 4096\n301 error 2\n"), "ok");
  EXPECT_THAT(check_handoff("300 write 2 0 4096\n301 success 2\n"), HasSubstr("fenced"));
  EXPECT_THAT(check_handoff("20 close\n299 open\n300 zero 2 0 4096\n301 success 2\n"),
              HasSubstr("fenced"));
}

TEST(HistoryCheckerTest, StaleReadOnEitherHostFails) {
  EXPECT_THAT(check_handoff("20 write 2 0 4096\n21 success 2\n"), HasSubstr("not linearizable"));
  EXPECT_THAT(check_texts({kAttachToB,
                           kWriteOnA + std::string("300 read 2 0 4096\n301 success 2 0 4096 1\n"),
                           kReadOnB + std::string("220 zero 8 0 4096\n221 success 8\n")}),
              HasSubstr("not linearizable"));
}

TEST(HistoryCheckerTest, ErrorBeforeAnAttachElsewhereFails) {
  EXPECT_THAT(check_handoff("20 read 2 0 4096\n21 error 2\n"), HasSubstr("replied with an error"));
  EXPECT_EQ(check_handoff("20 read 2 0 4096\n150 error 2\n"), "ok");
}

TEST(HistoryCheckerTest, ErrorOutsideEveryErrorIntervalFails) {
  const std::vector<std::string> texts{
      kAttachToB, kWriteOnA + std::string("20 read 2 0 4096\n30 error 2\n"), kReadOnB};
  EXPECT_EQ(check_texts(texts, {.error_intervals = {{1, 2}, {25, 35}}}), "ok");
  EXPECT_THAT(check_texts(texts, {.error_intervals = {{1, 29}, {31, 40}}}),
              HasSubstr("replied with an error"));
}

TEST(HistoryCheckerTest, WriteWithoutALaterReadFails) {
  EXPECT_THAT(check_handoff("20 write 2 4096 512\n21 success 2\n"), HasSubstr("block=1 was not"));
}

TEST(HistoryCheckerTest, WriteOfAKilledRecorderMustNotAppearLate) {
  const std::string killed = kWriteOnA + std::string("13 write 2 0 4096\n14 succ");
  const std::string next = "history 1 v a x\n20 open\n21 read 3 0 4096\n22 success 3 0 4096 ";
  EXPECT_EQ(check_texts({killed, next + "2\n"}), "ok");
  EXPECT_THAT(check_texts({killed, next + "1\n23 read 4 0 4096\n24 success 4 0 4096 2\n"}),
              HasSubstr("not linearizable"));
}

TEST(HistoryCheckerTest, UncertaintyExcusesOnlyNearbyEventsOfOtherClocks) {
  const auto check_stale_read = [](const std::string& clock, std::int64_t uncertainty_ns) {
    return check_texts({kWriteOnA, "history 1 v b " + clock +
                                       "\n19 open\n20 read 2 0 4096\n21 success 2 0 4096 0\n"
                                       "500 read 3 0 4096\n501 success 3 0 4096 1\n"},
                       {.clock_uncertainty_ns = uncertainty_ns});
  };
  EXPECT_EQ(check_stale_read("y", 8), "ok");
  EXPECT_THAT(check_stale_read("y", 6), HasSubstr("not linearizable"));
  EXPECT_THAT(check_stale_read("x", 100), HasSubstr("not linearizable"));
}

TEST(HistoryCheckerTest, MalformedOrEmptyHistoryFails) {
  EXPECT_THAT(check_texts({""}), HasSubstr("line 1"));
  EXPECT_THAT(check_handoff("20 write 2 0 7\n"), HasSubstr("line 5"));
  EXPECT_THAT(check_handoff("20 success 77\n"), HasSubstr("no session or request"));
  EXPECT_THAT(check_texts({kAttachToB}), HasSubstr("no write"));
}

}  // namespace
}  // namespace twinblk
