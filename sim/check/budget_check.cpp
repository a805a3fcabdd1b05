#include <set>

#include "sim/check/observer.hpp"

namespace playhead::sim {
namespace {

/// P5: the operating system never shows more workers than the budget, and each encodes one segment at a time.
class BudgetCheck : public Observer {
 public:
  void observe(const Event& event, CheckContext& context) override {
    if (event.name == "worker_count") {
      peak_worker_count_ = std::max(peak_worker_count_, event.get<int>("count"));
      if (event.get<int>("count") > context.run.encoder_budget) {
        context.report_violation("over_budget", "a host has more encoder processes than its budget", event.fields);
      }
    } else if (event.name == "segment_begun") {
      if (!busy_workers_.emplace(event.get_host(), event.get<int>("pid")).second) {
        context.report_violation("over_budget", "a worker encodes two segments at once", event.fields);
      }
    } else if (event.name == "segment_encoded" || event.name == "segment_abandoned") {
      busy_workers_.erase({event.get_host(), event.get<int>("pid")});
    }
  }

  void finish(CheckContext& /*context*/, Json& summary) override {
    summary["encoder"]["peak_per_host"] = peak_worker_count_;
  }

 private:
  /// Pairs of a host index and a pid.
  std::set<std::pair<int, int>> busy_workers_;
  int peak_worker_count_ = 0;
};

}  // namespace

std::unique_ptr<Observer> make_budget_check() { return std::make_unique<BudgetCheck>(); }

}  // namespace playhead::sim
