#include "backend/volume/format/stripe_reader.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <tuple>

#include "base/probe.h"

namespace twinblk::stripe {
namespace {

using RunResults = std::vector<Result<Buffer>>;

std::size_t get_end_page(const PageRun& run) { return run.first_page + run.checksums.size(); }

// The requests at `indexes` are sorted, disjoint runs of one stripe.
Future<> read_stripe_runs(StripeStore& store, const std::vector<RunRequest>& requests,
                          std::span<const std::size_t> indexes, Traffic traffic,
                          RunResults& results) {
  // The store reads adjacent runs together. Joining them here would make it copy across units.
  std::vector<PageRun> runs;
  runs.reserve(indexes.size());
  for (const std::size_t index : indexes) {
    runs.push_back(requests[index].run);
  }
  Result<std::vector<Buffer>> buffers =
      co_await store.read_pages(requests[indexes[0]].stripe, std::move(runs), traffic);
  if (buffers.is_ok()) {
    for (std::size_t position = 0; position < indexes.size(); ++position) {
      results[indexes[position]] = std::move((*buffers)[position]);
    }
  } else if (indexes.size() > 1 && buffers.get_status().get_code() == ErrorCode::kCorruption) {
    COUNT_PROBE("stripe_volume.divided_failed_read");
    const std::size_t half = indexes.size() / 2;
    Future<> first = read_stripe_runs(store, requests, indexes.first(half), traffic, results);
    co_await read_stripe_runs(store, requests, indexes.subspan(half), traffic, results);
    co_await first;
  } else {
    for (const std::size_t index : indexes) {
      results[index] = buffers.get_status();
    }
  }
}

// The usual case of a guest's read, which needs neither an order nor a second coroutine.
Future<RunResults> read_single_run(StripeStore& store, RunRequest request, Traffic traffic) {
  std::vector<PageRun> runs;
  runs.push_back(std::move(request.run));
  Result<std::vector<Buffer>> buffers =
      co_await store.read_pages(request.stripe, std::move(runs), traffic);
  RunResults results;
  if (buffers.is_ok()) {
    results.emplace_back(std::move(buffers->front()));
  } else {
    results.emplace_back(buffers.get_status());
  }
  co_return std::move(results);
}

Future<Result<Buffer>> read_run(StripeStore& store, StripePointer stripe, PageRun run,
                                Traffic traffic) {
  std::vector<RunRequest> requests;
  requests.push_back({stripe, std::move(run)});
  RunResults results = co_await read_runs(store, std::move(requests), traffic);
  co_return std::move(results[0]);
}

// Returns the tail, with the whole record.
Future<Result<StripeTail>> read_record(StripeStore& store, StripePointer stripe, Traffic traffic) {
  Result<StripeTail> tail = co_await read_tail(store, stripe, traffic);
  CO_RETURN_IF_ERROR(tail);
  Bytes record;
  for (const StoredStripe& part : tail->record_parts) {
    const Result<StripeTail> part_tail = co_await read_tail(store, part.pointer, traffic);
    CO_RETURN_IF_ERROR(part_tail);
    record.insert(record.end(), part_tail->record.begin(), part_tail->record.end());
  }
  tail->record.insert(tail->record.begin(), record.begin(), record.end());
  co_return std::move(tail);
}

Future<RunResults> read_grouped_runs(StripeStore& store, std::vector<RunRequest> requests,
                                     Traffic traffic, Future<> timeout) {
  static const Status timeout_error(ErrorCode::kTimeout, "a read of stripe pages timed out");
  RunResults results(requests.size(), Buffer());
  absl::InlinedVector<std::size_t, 4> order;
  order.reserve(requests.size());
  for (std::size_t index = 0; index < requests.size(); ++index) {
    const auto& [stripe, run] = requests[index];
    if (get_end_page(run) <= stripe.page_count) {
      order.push_back(index);
    } else {
      results[index] =
          make_error(ErrorCode::kCorruption, "page={} is outside stripe={} with page_count={}",
                     run.first_page, stripe.id, stripe.page_count);
    }
  }
  const auto get_position = [&requests](std::size_t index) {
    return std::tie(requests[index].stripe.id, requests[index].run.first_page);
  };
  if (!std::ranges::is_sorted(order, {}, get_position)) {
    std::ranges::sort(order, {}, get_position);
  }
  absl::InlinedVector<Future<>, 2> reads;
  for (std::size_t first = 0, end = 1; first < order.size(); first = end++) {
    while (end < order.size() && requests[order[end]].stripe == requests[order[first]].stripe &&
           requests[order[end]].run.first_page >= get_end_page(requests[order[end - 1]].run)) {
      ++end;
    }
    reads.push_back(read_stripe_runs(store, requests, std::span(order).subspan(first, end - first),
                                     traffic, results));
  }
  for (Future<>& read : reads) {
    co_await wait_for_any(read, timeout);
  }
  reads.clear();
  for (Result<Buffer>& result : results) {
    if (result.is_ok() && result->is_empty()) {
      result = timeout_error;
    }
  }
  co_return std::move(results);
}

}  // namespace

Future<RunResults> read_runs(StripeStore& store, std::vector<RunRequest> requests, Traffic traffic,
                             Future<> timeout) {
  if (requests.size() == 1 && !timeout.is_pending() && !timeout.is_ready() &&
      get_end_page(requests[0].run) <= requests[0].stripe.page_count) {
    return read_single_run(store, std::move(requests[0]), traffic);
  }
  return read_grouped_runs(store, std::move(requests), traffic, std::move(timeout));
}

Future<Result<StripeTail>> read_tail(StripeStore& store, StripePointer stripe, Traffic traffic) {
  PageRun run{stripe.page_count - 1, {stripe.last_page_checksum}};
  Result<Buffer> pages = co_await read_run(store, stripe, run, traffic);
  CO_RETURN_IF_ERROR(pages);
  const Result<TailFooter> footer = decode_tail_footer(pages->get_bytes());
  CO_RETURN_IF_ERROR(footer);
  run = {run.first_page - static_cast<std::uint32_t>(footer->checksums.size()), footer->checksums};
  if (!run.checksums.empty()) {
    const Result<Buffer> start = co_await read_run(store, stripe, run, traffic);
    CO_RETURN_IF_ERROR(start);
    pages = concatenate_buffers({*start, *pages});
  }
  Result<StripeTail> tail =
      decode_tail_payload(pages->get_bytes().first(footer->payload_size), stripe.id.volume_id);
  if (tail.is_ok() && tail->summary.size() != run.first_page) {
    co_return make_error(ErrorCode::kCorruption,
                         "stripe={} has data_page_count={}, and its summary has entry_count={}",
                         stripe.id, run.first_page, tail->summary.size());
  }
  co_return std::move(tail);
}

Future<Result<std::vector<MapEntry>>> read_summary(StripeStore& store, StripeDescriptor stripe,
                                                   Traffic traffic) {
  Result<StripeTail> tail = co_await read_tail(store, stripe.stored.pointer, traffic);
  CO_RETURN_IF_ERROR(tail);
  if (tail->summary.empty() || tail->summary.size() != stripe.data_page_count ||
      get_ordinal(tail->summary[0].location) != stripe.ordinal || tail->key_id != stripe.key_id) {
    co_return make_error(
        ErrorCode::kCorruption,
        "the summary of stripe={} does not have ordinal={}, page_count={} and key_id={:x}",
        stripe.stored.pointer.id, stripe.ordinal, stripe.data_page_count, stripe.key_id);
  }
  co_return std::move(tail->summary);
}

Future<Result<LoadedCommitRecord>> read_commit_record(StripeStore& store, StoredStripe stripe,
                                                      Traffic traffic) {
  Result<StripeTail> tail = co_await read_record(store, stripe.pointer, traffic);
  CO_RETURN_IF_ERROR(tail);
  Result<CommitRecord> record = decode_commit_record(tail->record, stripe.pointer.id.volume_id);
  CO_RETURN_IF_ERROR(record);
  LoadedCommitRecord loaded{std::move(*record), std::move(tail->record_parts)};
  if (tail->summary.empty()) {
    loaded.record_stripes.push_back(stripe);
  } else {
    const Ordinal ordinal = get_ordinal(tail->summary[0].location);
    loaded.record.added_stripes.push_back(
        {{ordinal, stripe, static_cast<std::uint32_t>(tail->summary.size()), ordinal, tail->key_id},
         loaded.record.own_applied_pages});
  }
  co_return std::move(loaded);
}

Future<Result<LoadedCheckpoint>> read_checkpoint(StripeStore& store, StripePointer stripe,
                                                 Traffic traffic) {
  Result<StripeTail> tail = co_await read_record(store, stripe, traffic);
  CO_RETURN_IF_ERROR(tail);
  Result<Checkpoint> checkpoint = decode_checkpoint(tail->record, stripe.id.volume_id);
  CO_RETURN_IF_ERROR(checkpoint);
  co_return LoadedCheckpoint{std::move(*checkpoint), std::move(tail->record_parts)};
}

}  // namespace twinblk::stripe
