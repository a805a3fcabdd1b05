#include "edge/links/source_histories.hpp"

namespace playhead {

bool SourceHistory::is_audio_seek(const RenditionId& rendition, SegmentIndex index) const {
  const auto previous = last_audio_indexes.find(rendition);
  return previous != last_audio_indexes.end() && index != previous->second && index != previous->second + 1;
}

Task<std::optional<SourceHistory>> SourceHistories::apply_update(HomeCall call, Update update) {
  const std::optional<SourceHistory> previous = histories_.find(call.id.key);
  SourceHistory history = previous.value_or(SourceHistory());
  switch (update.event) {
    case Event::none:
      break;
    case Event::opening:
      history = {};
      break;
    case Event::response:
      history = {update.range, false, history.range.empty() ? std::optional(SegmentIndex(0)) : std::nullopt,
                 history.last_audio_indexes};
      break;
    case Event::completion:
      history.is_complete |= history.range.end == update.range.end;
      break;
    case Event::audio_request:
      if (history.is_audio_seek(update.rendition, update.range.begin)) {
        history.sought_audio_index = update.range.begin;
      }
      history.audio_index = history.last_audio_indexes[update.rendition] = update.range.begin;
      break;
  }
  if (previous || update.event == Event::opening || update.event == Event::response) {
    histories_.insert(call.id.key, std::move(history), 1);
  }
  co_return previous;
}

}  // namespace playhead
