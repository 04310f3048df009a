#!/usr/bin/python3
"""Summarizes a JUnit report of ctest, pytest or GoogleTest.

The first line has the counts of passed tests, failed tests and expected failures. Each further line
starts with its type:
  expected  a missed target of tests/support/checkers/targets/target_check.h, or pytest's xfail
  improved  a figure of scripts/rate_tests.py that is better than its baseline
  failed    the name and duration of a failed test
  error     one of the first error lines of that test
"""

import re
import sys
from xml.etree import ElementTree

MAX_ERROR_LINE_COUNT = 8
MAX_LINE_LENGTH = 400
EXPECTED_FAILURE_PATTERN = re.compile(r"^EXPECTED FAILURE: (.*)", re.MULTILINE)
IMPROVEMENT_PATTERN = re.compile(r"^IMPROVEMENT: (.*)", re.MULTILINE)
PYTEST_FRAME_PATTERN = re.compile(r"^(?:tests/[\w/]+/)(\S+\.py:\d+): in ", re.MULTILINE)
NATIVE_ERROR_PATTERN = re.compile(
    r"^(?:REGRESSION|ERROR): |^.*(?:: Failure$|CHECK|Sanitizer|runtime error:|terminate called)",
    re.MULTILINE)


def list_error_lines(case: ElementTree.Element, failure: ElementTree.Element) -> list[str]:
    message = failure.get("message", "")
    frames = PYTEST_FRAME_PATTERN.findall(failure.text or "")
    output = case.findtext("system-out", "")
    if frames:
        lines = [" > ".join(frames), *message.splitlines()]
    elif error := NATIVE_ERROR_PATTERN.search(output):
        lines = output[error.start():].splitlines()
    else:
        lines = [*message.splitlines(), *output.splitlines()[1 - MAX_ERROR_LINE_COUNT:]]
    return [shorten_line(line) for line in lines if line.strip()][:MAX_ERROR_LINE_COUNT]


def shorten_line(line: str) -> str:
    """Keeps both ends, because the output of a command that hung has the cause at its end."""
    if len(line) <= MAX_LINE_LENGTH:
        return line
    return f"{line[:MAX_LINE_LENGTH // 2]} ... {line[-MAX_LINE_LENGTH // 2:]}"


def main() -> None:
    passed_count = failed_count = expected_failure_count = 0
    lines = []
    for case in ElementTree.parse(sys.argv[1]).iter("testcase"):
        name = case.get("name", "").partition("  # GetParam")[0]
        failures = case.findall("failure") + case.findall("error")
        reasons = EXPECTED_FAILURE_PATTERN.findall(case.findtext("system-out", ""))
        reasons += [xfail.get("message", "") for xfail in case.findall("*[@type='pytest.xfail']")]
        lines += [f"improved {name}: {figure}"
                  for figure in IMPROVEMENT_PATTERN.findall(case.findtext("system-out", ""))]
        if failures:
            failed_count += 1
            if case.get("classname", "") not in ("", case.get("name")):
                name = f"{case.get('classname')}::{name}"
            lines.append(f"failed {name} after {float(case.get('time', 0)):.0f} s")
            lines += [f"error {line}" for line in list_error_lines(case, failures[0])]
        elif reasons:
            expected_failure_count += 1
            lines.append(f"expected {name}: {'; '.join(reasons)}")
        elif case.find("skipped") is None:
            passed_count += 1
    print(f"{passed_count} {failed_count} {expected_failure_count}", *lines, sep="\n")


if __name__ == "__main__":
    main()
