# The two stages of scripts/build-optimized. They apply to the components that serve I/O, so the
# others have the release build's objects. It is off by default because it compiles those twice and
# runs a cluster in between. journal/decisions/compiler-optimization.md has the gain.
set(TWINBLK_PROFILE_STAGE "" CACHE STRING "Profile-guided optimization: generate, use or empty")

if(NOT TWINBLK_PROFILE_STAGE)
  return()
elseif(TWINBLK_PROFILE_STAGE STREQUAL "generate")
  set(profile_options -fprofile-generate)
elseif(TWINBLK_PROFILE_STAGE STREQUAL "use")
  # Threads race for the counters. Code that the training did not run is optimized as usual. Polling
  # dominates the counts, so by default the compiler would optimize most other code for size.
  # The warnings depend on the counts, and the release build has checked the same sources.
  set(profile_options -fprofile-use -fprofile-correction -fprofile-partial-training
    --param=hot-bb-count-fraction=1000000 --param=hot-bb-count-ws-permille=1000
    -flto=auto -w)
else()
  message(FATAL_ERROR "TWINBLK_PROFILE_STAGE=${TWINBLK_PROFILE_STAGE} is not generate or use")
endif()

foreach(component IN ITEMS base cache crypto frontend host io log mirror qos rpc stripe
    stripe_backend stripe_client stripe_node stripe_volume)
  target_compile_options(twinblk_${component} PRIVATE ${profile_options})
  # ccache rewrites the sources' paths in only one stage, after which the profile does not match.
  set_target_properties(twinblk_${component} PROPERTIES CXX_COMPILER_LAUNCHER "")
endforeach()
target_link_options(twinblk PRIVATE ${profile_options})
