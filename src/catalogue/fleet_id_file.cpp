#include "catalogue/fleet_id_file.hpp"

#include "core/log.hpp"

namespace playhead {
namespace {

constexpr auto file_name = "fleet-id";

}  // namespace

FleetIdFile::FleetIdFile(EventLoop& loop, StateFiles files, HostId host, std::set<std::string> etcd_locations)
    : loop_(loop),
      files_(std::move(files)),
      host_(std::move(host)),
      etcd_locations_(std::move(etcd_locations)),
      saved_content_(files_.read_json(file_name).value_or(Json::object())) {
  const auto is_known = [this](const std::string& location) { return etcd_locations_.contains(location); };
  if (saved_content_.value("host", HostId()) == host_ &&
      std::ranges::any_of(saved_content_.value("etcd", std::set<std::string>()), is_known)) {
    fleet_id_ = saved_content_.at("fleet_id");
  }
}

Task<> FleetIdFile::save_fleet_id(std::string fleet_id) {
  const Json content = {{"fleet_id", fleet_id}, {"host", host_}, {"etcd", etcd_locations_}};
  const Subscription lock = co_await mutex_.acquire();
  try {
    if (content != saved_content_ && !etcd_locations_.empty()) {
      co_await run_blocking(loop_, [&] { files_.write_json(file_name, content); });
      saved_content_ = content;
    }
  } catch (const std::runtime_error& error) {
    log_warning("store_operation_failed", {{"message", error.what()}});
  }
}

}  // namespace playhead
