#include "planner/prefetch_plan.hpp"

#include "planner/byte_demands.hpp"
#include "planner/seek_points.hpp"

namespace playhead {

std::vector<ByteDemand> plan_prefetch(const SourceMap& source, const PrefetchQuery& query) {
  if (source.unit_size == 0 || source.verified.contains({0, source.file_size})) {
    return {};
  }
  std::vector<ByteRange> ranges;
  if (query.includes_whole_film) {
    ranges = plan_seek_point_prefetch(source);
    ranges.push_back({0, source.file_size});
  }
  std::vector<double> chapters_s = query.chapters_s;
  chapters_s.insert(chapters_s.begin(), 0);
  std::vector<ByteDemand> demands;
  ByteSet covered = source.verified;
  std::int64_t remaining_size = query.size_limit;
  for (const ByteDemand& demand : list_likely_byte_demands(query.positions, chapters_s, ranges, source)) {
    for (ByteRange gap : covered.find_gaps(demand.range)) {
      gap.end = std::min(gap.end, gap.begin + remaining_size);
      if (!gap.empty()) {
        demands.push_back({gap, demand.urgency, demand.deadline});
        covered.insert(gap);
        remaining_size -= gap.size();
      }
    }
  }
  return demands;
}

}  // namespace playhead
