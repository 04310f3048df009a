// Only a clone reads an image, so every ready image can be cloned.

#include "backend/api/layered_volume.h"
#include "clone_fixture.h"

namespace twinblk {
namespace {

using testing::HasSubstr;

class ImageLineageTest : public CloneFixture {
 protected:
  // Replaces `volume_name` by a clone of its image, and writes block `generation` of that.
  Status advance_generation(std::uint64_t generation) {
    const std::string image_name = fmt::format("golden{}", generation);
    RETURN_IF_ERROR(
        run_command(&Manager::create_image, make_image_request(image_name, volume_name)));
    delete_volume(volume_name);
    volume_name = fmt::format("build{}", generation);
    require_success(
        run_command(&Manager::create_volume, make_clone_request(volume_name, image_name))
            .get_status());
    attach_volume(volume_name, "host1");
    write_blocks(volume_name, {generation, 1}, static_cast<int>(generation) + 1);
    return {};
  }

  void expect_generations(std::uint64_t last_generation) {
    for (std::uint64_t block = 0; block <= last_generation; ++block) {
      EXPECT_EQ(read_blocks(volume_name, {block, 1}), block + 1);
    }
    EXPECT_EQ(read_blocks(volume_name, {128, 128}), 1);
  }

  std::string volume_name = "source";
};

TEST_F(ImageLineageTest, ImageOfADeletedVolumeAtTheChainLimitIsFlattenedForItsClone) {
  start_cluster();
  constexpr std::uint64_t kGenerationCount = kMaxParentCount + 2;
  for (std::uint64_t generation = 1; generation <= kGenerationCount; ++generation) {
    ASSERT_OK(advance_generation(generation));
  }
  expect_generations(kGenerationCount);

  delete_volume(volume_name);
  for (std::uint64_t generation = 1; generation <= kGenerationCount; ++generation) {
    apply_command(&Manager::delete_image, fmt::format("golden{}", generation));
  }
  expect_nothing_leaked();
}

TEST_F(ImageLineageTest, VolumeAtTheKeyLimitGivesNoImageAndNoCloneRecordButCanBeSalvaged) {
  start_cluster();
  constexpr std::uint64_t kMaxAncestorCount = 47;
  for (std::uint64_t generation = 1; generation <= kMaxAncestorCount; ++generation) {
    ASSERT_OK(advance_generation(generation));
    apply_command(&Manager::flatten_volume, volume_name);
    apply_command(&Manager::delete_image, fmt::format("golden{}", generation));
  }
  const auto image = run_command(&Manager::create_image, make_image_request("last", volume_name));
  EXPECT_THAT(image.get_status().get_message(), HasSubstr("48 encrypted volumes"));
  create_snapshot(volume_name + "@base");
  const auto clone =
      run_command(&Manager::create_volume, make_clone_request("excess", volume_name + "@base"));
  EXPECT_EQ(clone.get_status().get_code(), ErrorCode::kFailedPrecondition);
  EXPECT_FALSE(cluster->get_metadata_server().read_key("names/excess").value);

  apply_command(&Manager::destage_volume, volume_name);
  write_blocks(volume_name, {100, 1}, 2);
  lose_both_copies(volume_name);
  auto salvage = make_request<admin::v1::SalvageVolumeRequest>(std::exchange(volume_name, "copy"));
  salvage.set_target_name(volume_name);
  ASSERT_OK(get_status(run_command(&Manager::salvage_volume, salvage)));
  attach_volume(volume_name, find_running_host());
  expect_generations(kMaxAncestorCount);
}

}  // namespace
}  // namespace twinblk
