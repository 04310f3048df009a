#pragma once

// The cluster version: the release whose formats and protocols the nodes may use.
// docs/design/upgrades.md has the rules.

#include <atomic>
#include <cstdint>
#include <functional>
#include <string>

namespace twinblk {

// The numeric values are part of the disk and wire formats.
enum class Release : std::uint8_t {
  kVersion1 = 1,  // 0.1.0, and everything before it.
  kVersion2 = 2,  // 0.2.0
};

inline constexpr Release kCurrentRelease = Release::kVersion2;
// The only other release whose programs can be in the same cluster.
inline constexpr Release kPreviousRelease = Release::kVersion1;

// Release 0.1.0 stores and sends no number, so zero denotes it. The result may be a later release.
Release decode_release(std::uint64_t number);
// Such as "0.2.0".
std::string get_release_name(Release release);

// What one process knows of the cluster version. It is thread-safe, except where noted.
class ClusterVersion {
 public:
  // Starts to record the release in the labels of the node's devices, and calls set_release()
  // afterwards.
  using LabelWriter = std::function<void(Release)>;

  explicit ClusterVersion(Release release) : release_(release) {}

  // True if this process may send and store what `release` has introduced. No earlier program can
  // then exchange a frame with it or open its devices. Ask at each use: the result can become true.
  bool allows(Release release) const { return get_release() >= release; }
  Release get_release() const { return release_.load(std::memory_order_acquire); }
  void set_release(Release release) { release_.store(release, std::memory_order_release); }

  // The release of this program. Only a simulation changes it, before the process starts.
  Release get_program_release() const { return program_release_; }
  void set_program_release(Release release) { program_release_ = release; }

  // Call it before the shards start. A process without labelled devices needs none.
  void set_label_writer(LabelWriter writer) { label_writer_ = std::move(writer); }
  bool has_labels() const { return label_writer_ != nullptr; }
  // For a node: a manager of its cluster has answered with `release`. Call it from one thread.
  void accept_release(Release release);

  // A frame has a later release than get_release(), so the node should ask a manager.
  void request_refresh() { needs_refresh_ = true; }
  bool take_refresh_request() { return needs_refresh_.exchange(false); }

 private:
  std::atomic<Release> release_;
  std::atomic<bool> needs_refresh_ = false;
  Release program_release_ = kCurrentRelease;
  Release accepted_release_ = Release::kVersion1;
  LabelWriter label_writer_;
};

// The object that all threads of this process share. It starts at kPreviousRelease.
ClusterVersion& get_process_cluster_version();

}  // namespace twinblk
