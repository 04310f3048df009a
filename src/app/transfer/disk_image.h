#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "backup/backup_reading.h"

namespace twinblk {

// The virtual disk in a file. Its calls may come from several threads.
class DiskImage {
 public:
  virtual ~DiskImage() = default;

  virtual std::uint64_t get_size_bytes() const = 0;
  // Returns an offset of at least `offset`, up to which the disk is zeroes.
  virtual Result<std::uint64_t> skip_zeroes(std::uint64_t offset) = 0;
  virtual Status read_bytes(std::uint64_t offset, std::span<char> output) = 0;
  virtual Status write_bytes(backup::DataExtent extent) = 0;
};

// `format` is "raw" or "qcow2"; if it is empty, the extension .qcow2 selects that. The contents
// never select a format, and a qcow2 image that refers to another file is refused.
Result<std::unique_ptr<DiskImage>> open_disk_image(const std::string& path,
                                                   std::string_view format);

// Formats the empty file `descriptor` as an image of zeroes, and lets `write_contents` fill it.
// `path` is the file's final name.
Status write_image_file(int descriptor, const std::string& path, std::string_view format,
                        std::uint64_t size_bytes,
                        const std::function<Status(DiskImage&)>& write_contents);

// Lets `write_contents` fill an empty file, which appears at `path` once it is durable. It replaces
// no file, and removes the temporary files of earlier attempts, which fail if they still run.
Status create_output_file(const std::string& path,
                          const std::function<Status(int descriptor)>& write_contents);

}  // namespace twinblk
