#include <random>

#include "app/cli/admin_session.h"
#include "app/cli/commands.h"

namespace twinblk {
namespace {

using namespace admin::v1;

constexpr Duration kCreationTimeout = std::chrono::hours(24);

Json convert_to_json(const Image& image) {
  const auto make_size = [&](std::uint64_t size_bytes) {
    return image.state() == "ready" ? Json(size_bytes) : Json();
  };
  return {{"name", image.name()},
          {"id", image.id()},
          {"id_string", std::to_string(image.id())},
          {"state", image.state()},
          {"size_bytes", make_size(image.size_bytes())},
          {"data_bytes", make_size(image.data_bytes())},
          {"source_volume", image.source_volume()},
          {"clone_count", image.clone_count()}};
}

Status create_image(const Invocation& invocation, const CreateImageRequest& arguments) {
  CreateImageRequest request = arguments;
  std::random_device random_source;
  request.set_request_id(std::uniform_int_distribution<std::uint64_t>(1)(random_source));
  const Result<Image> image = call_cluster<Image>(
      invocation, request,
      fmt::format("creating image {} from {}", request.name(), request.volume_name()));
  RETURN_IF_ERROR(image);
  Json value = convert_to_json(*image);
  value["was_present"] = image->was_present();
  return print_result(
      invocation, value,
      image->was_present()
          ? fmt::format("Image {} was created from {} earlier, and is unchanged.\n", image->name(),
                        image->source_volume())
          : fmt::format("Created image {} of {} with {} of data.\n", image->name(),
                        format_field(value, "size_bytes"), format_field(value, "data_bytes")));
}

Status print_image_list(const Invocation& invocation) {
  Json values = Json::array();
  ListImagesRequest request;
  do {
    const auto page = call_cluster<ListImagesResponse>(invocation, request, "listing images");
    RETURN_IF_ERROR(page);
    for (const Image& image : page->images()) {
      values.push_back(convert_to_json(image));
    }
    request.set_page_token(page->next_page_token());
  } while (!request.page_token().empty());
  return print_result(invocation, values,
                      format_table(values, {"name", "state", "size_bytes", "data_bytes",
                                            "source_volume", "clone_count"}));
}

Status delete_image(const Invocation& invocation, const DeleteImageRequest& request) {
  return run_deletion<DeleteImageResponse>(invocation, request, "image");
}

}  // namespace

void add_image_commands(Command root) {
  const Command group = root.add_group({"image", "Manage the immutable bases of cloned volumes",
                                        "image create debian --from-volume template"});
  const auto [create, create_request] = add_request_command(
      group,
      {"create", "Capture a volume, which may be in use, as it is at one instant",
       "image create debian --from-volume template", kCreationTimeout},
      create_image);
  create
      .add_value({"--from-volume", "VOLUME", "The volume to capture"}, parse_api_name,
                 *create_request->mutable_volume_name())
      .set_required();
  group.add_command({"list", "List all images", "image list --json"}, print_image_list);
  add_request_command(
      group, {"delete", "Delete an image; its clones keep their data", "image delete debian"},
      delete_image);
}

}  // namespace twinblk
