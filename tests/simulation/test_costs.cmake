# Included by ctest, which starts tests in descending order of COST. Without it, the first run in a
# build directory starts the longest tests late and ends with idle cores.
foreach(test_name IN LISTS cluster_simulation_test_TESTS)
  if(test_name MATCHES "RecoveryCoverageTest|RandomRestoreTest|RandomScenarioTest")
    set_tests_properties("${test_name}" PROPERTIES COST 60)
  endif()
endforeach()
