#include "cli/api_command.hpp"
#include "cli/commands.hpp"
#include "cli/terminal.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

std::vector<std::string> format_host(const Json& host) {
  if (host.contains("error")) {
    return {host.at("host"), host.value("is_lost", false) ? "lost" : "unreachable", ""};
  }
  const Json& load = host.at("load");
  return {host.at("host"),
          host.at("is_draining").get<bool>() ? "draining" : "up",
          host.at("viewing_count").dump(),
          std::to_string(host.at("films").size()),
          load.at("run_count").dump(),
          fmt::format("{:.1f}/{}", load.at("committed_core_count").get<double>(), load.at("core_count").get<double>()),
          format_bytes(host.at("store").at("used_bytes")),
          format_bytes(host.at("store").value("library_reserved_bytes", 0L)),
          host.at("etcd"),
          host.at("profile")};
}

/// `table` has a heading and a row for each of `hosts`. A fleet without labels gets no column.
void add_location_column(const Json& hosts, Table& table) {
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const std::string site = hosts[index].value("site", "");
    const std::string rack = hosts[index].value("rack", "");
    if (!site.empty() || !rack.empty()) {
      table.at(index + 1).push_back(rack.empty() ? site : fmt::format("{}/{}", site, rack));
      table.front().resize(table.at(index + 1).size(), "SITE/RACK");
    }
  }
}

/// The fleet's list has only registered hosts.
Json list_hosts_with_lost_ones(const ApiCommand& command, const Json& health) {
  Json hosts = command.fetch_list("hosts");
  const Error cause(ErrorCode::host_unreachable, "it left the fleet without being retired");
  for (const Json& host : health.value("lost_hosts", Json::array())) {
    hosts.push_back({{"host", host}, {"is_lost", true}, {"error", cause.to_json()}});
  }
  return hosts;
}

std::string describe_survival(const Json& failures) {
  const auto survives = [&failures](const char* failure) { return std::ranges::count(failures, Json(failure)) > 0; };
  if (!survives("host")) {
    return "a kept film may not survive the loss of one host";
  }
  const std::string hosts = survives("two_hosts") ? "any two hosts" : "any host";
  const std::string domain = survives("site") ? "site" : "rack";
  return "every kept film would survive the loss of " +
         (survives("rack") ? fmt::format("any {}, or of {}", domain, hosts) : hosts);
}

void print_library(const Json& health) {
  const Json& counts = health.at("counts");
  const auto get_count = [&counts](const std::string& name) { return counts.value(name, 0L); };
  std::string line = fmt::format("library: {} of {}", format_bytes(get_count("store_library_reserved_bytes")),
                                 format_bytes(get_count("store_library_limit_bytes")));
  for (const std::string state : {"kept", "fetching", "degraded", "incomplete", "not_kept"}) {
    if (const std::int64_t count = get_count(state + "_films"); count > 0) {
      line += fmt::format(", {} {}", count, state);
    }
  }
  if (health.contains("survivable_failures") && get_count("kept_films") + get_count("degraded_films") > 0) {
    line += "; " + describe_survival(health.at("survivable_failures"));
  }
  fmt::print(stderr, "{}\n", line);
}

/// Problems go to stderr, so stdout has one line per host.
void print_problems(const Json& health) {
  std::map<std::string, std::int64_t> printed_counts;
  for (const Json& problem : health.at("problems")) {
    const std::string kind = problem.at("kind");
    const std::string subject =
        problem.at("film").get<std::string>().empty() ? problem.at("host") : problem.at("title");
    const std::string line = fmt::format("{}: {} {}: {}", problem.at("severity").get<std::string>(), kind, subject,
                                         problem.at("cause").get<std::string>());
    fmt::print(stderr, "{}\n", remove_control_characters(line));
    printed_counts[kind] += problem.value("problem_count", 1L);
  }
  for (const auto& [kind, printed_count] : printed_counts) {
    if (const std::int64_t count = health.at("counts").at(kind); count > printed_count) {
      fmt::print(stderr, "and {} more of {}\n", count - printed_count, kind);
    }
  }
}

void print_status(const ApiCommand& command) {
  if (command.has_argument("--forget")) {
    const std::string host = command.get_argument("--forget");
    if (!command.call_api({"DELETE", "/v1/hosts/" + encode_url_component(host)}).value("is_known", true)) {
      throw Error(ErrorCode::not_found, fmt::format("the fleet has no lost host '{}'", host));
    }
  }
  const Json health = command.call_api({.target = "/v1/health"});
  const Json hosts = list_hosts_with_lost_ones(command, health);
  Table table{{"HOST", "STATE", "VIEWERS", "FILMS", "RUNS", "CORES", "STORE", "LIBRARY", "ETCD", "PROFILE"}};
  std::ranges::transform(hosts, std::back_inserter(table), format_host);
  add_location_column(hosts, table);
  command.has_argument("--json") ? fmt::print("{}\n", dump_json(hosts)) : print_table(table);
  std::ignore = std::fflush(stdout);
  if (!command.has_argument("--json") && health.at("counts").value("films", 0) > 0) {
    print_library(health);
  }
  print_problems(health);
  if (std::ranges::any_of(health.at("problems"),
                          [](const Json& problem) { return problem.at("severity") == "critical"; })) {
    throw CLI::RuntimeError(exit_failure);
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  const std::string description = "Show each host's load and the fleet's problems; exit with 1 if one is critical";
  add_json_flag(ApiCommand::add_to(app, "status", description, print_status))
      .add_option("--forget")
      ->description("First stop reporting this lost host, which will not return")
      ->type_name("HOST:PORT");
}

}  // namespace playhead
