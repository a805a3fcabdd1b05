#include <set>

#include "cli/api_command.hpp"
#include "cli/commands.hpp"
#include "cli/terminal.hpp"
#include "edge/api_request.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

void list_viewers(const ApiCommand& command) {
  const Json reply =
      command.call_api({.target = "/v1/viewings?query=" + encode_url_component(command.get_argument("--search"))});
  const Json& viewings = reply.at("viewings");
  Table table{{"KEY", "KIND", "STATE", "POSITION", "RENDITION", "ADDRESSES", "MEMBER: TITLE"}};
  for (const Json& viewing : viewings) {
    const std::string member = viewing.at("member");
    table.push_back({viewing.at("viewing_key"), viewing.at("is_link").get<bool>() ? "link" : "player",
                     viewing.at("state"), format_duration(viewing.at("position_s")), viewing.at("rendition"),
                     viewing.at("address_count").dump(),
                     fmt::format("{}: {}", member.empty() ? "-" : member, viewing.at("title").get<std::string>())});
  }
  command.has_argument("--json") ? fmt::print("{}\n", dump_json(viewings)) : print_table(table);
  if (const std::size_t total_count = reply.at("total_count"); total_count > viewings.size()) {
    fmt::print(stderr, "and {} more; --search narrows the list\n", total_count - viewings.size());
  }
  if (reply.at("unreachable_host_count") > 0) {
    fmt::print(stderr, "{} hosts did not answer\n", reply.at("unreachable_host_count").dump());
  }
}

/// The fleet has no list of members, so only a member who is watching can reveal a mistyped name.
void warn_of_similar_members(const ApiCommand& command, const std::string& name) {
  const Json reply = command.call_api({.target = "/v1/viewings?query=" + encode_url_component(name)});
  std::set<std::string> members;
  for (const Json& viewing : reply.at("viewings")) {
    const std::string member = viewing.at("member");
    if (member != name && fold_searched_text(member) == fold_searched_text(name) && members.insert(member).second) {
      fmt::print(stderr, "warning: \"{}\" is watching and still has access\n", remove_control_characters(member));
    }
  }
}

void revoke_access(const ApiCommand& command) {
  const std::array<std::string, 3> subjects{"member", "link", "key"};
  const std::string& subject =
      *std::ranges::find_if(subjects, [&](const std::string& name) { return command.has_argument("--" + name); });
  const Json reply =
      command.call_api({"POST", "/v1/revocations", {}, dump_json({{subject, command.get_argument("--" + subject)}})});
  if (!reply.at("is_confirmed").get<bool>()) {
    throw Error(ErrorCode::catalogue_unavailable,
                "the revocation is in effect on this host and spreads to the hosts that reach it, but etcd has not "
                "stored it yet; repeat the command until it succeeds");
  }
  if (subject == "member") {
    fmt::print(stderr, "revoked the tokens whose member name is exactly \"{}\"\n",
               remove_control_characters(command.get_argument("--member")));
    try {
      warn_of_similar_members(command, command.get_argument("--member"));
    } catch (const Error& error) {
      fmt::print(stderr, "could not look for members with a similar name: {}\n", error.what());
    }
  }
}

}  // namespace

void add_access_commands(CLI::App& app) {
  add_json_flag(ApiCommand::add_to(app, "viewers", "List who is watching what; shared links come first", list_viewers))
      .add_option("--search")
      ->description("Only viewings whose member or film title contains this text")
      ->type_name("TEXT");

  CLI::App& revoke = ApiCommand::add_to(app, "revoke", "End a member's access, or one link", revoke_access);
  CLI::App& subject = *revoke.add_option_group("What to revoke")->require_option(1);
  subject.add_option("--member")
      ->description("End this member's tokens, viewings and links; a token that is issued later admits them again")
      ->type_name("NAME");
  subject.add_option("--link")
      ->description("End the link, viewing or device that this URL belongs to")
      ->type_name("URL");
  subject.add_option("--key")
      ->description("End the link or viewing with this KEY in `playhead viewers`")
      ->type_name("KEY");
}

}  // namespace playhead
