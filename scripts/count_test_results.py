#!/usr/bin/python3
"""Prints the passed and failed counts in a JUnit report of ctest, pytest or GoogleTest."""

import sys
from xml.etree import ElementTree

test_cases = list(ElementTree.parse(sys.argv[1]).iter("testcase"))
outcomes = [{child.tag for child in case} & {"error", "failure", "skipped"} for case in test_cases]
passed_count = sum(not outcome for outcome in outcomes)
failed_count = sum(bool(outcome - {"skipped"}) for outcome in outcomes)
print(passed_count, failed_count)
