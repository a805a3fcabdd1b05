#include "members/vote_batcher.hpp"

namespace playhead {
namespace {

constexpr Duration vote_batch_delay = 5ms;

}  // namespace

Task<std::optional<Vote>> VoteBatcher::request_vote(const HostId& host, VoteRequest request) {
  Batch& batch = unsent_batches_[host];
  if (batch.requests.empty()) {
    loop_.spawn(send_batch(host));
  }
  batch.requests.push_back(std::move(request));
  return batch.votes.emplace_back(loop_).get();
}

Task<> VoteBatcher::send_batch(HostId host) {
  co_await loop_.sleep_for(vote_batch_delay);
  Batch batch = std::move(unsent_batches_.extract(host).mapped());
  const std::optional<std::vector<Vote>> votes =
      co_await hosts_.try_call(host, vote_method, std::move(batch.requests), get_member_call_options(false));
  for (std::size_t index = 0; index < batch.votes.size(); ++index) {
    batch.votes[index].set_value(votes && index < votes->size() ? std::optional((*votes)[index]) : std::nullopt);
  }
}

}  // namespace playhead
