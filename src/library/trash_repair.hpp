#pragma once

#include "library/copy_handover.hpp"

namespace playhead {

/// Gives each copy in this host's trash a second holder once it is the only one. The trash has no owner, and a holder
/// that is alone needs no coordination.
class TrashRepair {
 public:
  TrashRepair(const LibraryContext& context, SourceStore& store, CopyHandover& handover)
      : context_(context), store_(store), handover_(handover) {}

  Task<> repair_periodically();

 private:
  /// Returns whether another of the film's first hosts has `size_bytes` of `copy`, or may have while its site is
  /// silent.
  Task<bool> has_other_holder(CopyKey copy, std::int64_t size_bytes);

  const LibraryContext& context_;
  SourceStore& store_;
  CopyHandover& handover_;
};

}  // namespace playhead
