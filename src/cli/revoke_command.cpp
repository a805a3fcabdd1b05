#include "cli/api_command.hpp"
#include "cli/commands.hpp"

namespace playhead {
namespace {

void revoke_access(const ApiCommand& command) {
  const std::string subject = command.has_argument("--member") ? "member" : "link";
  const Json reply =
      command.call_api({"POST", "/v1/revocations", {}, dump_json({{subject, command.get_argument("--" + subject)}})});
  if (!reply.at("is_confirmed").get<bool>()) {
    throw Error(ErrorCode::catalogue_unavailable,
                "the revocation is in effect on this host and spreads to the hosts that reach it, but etcd has not "
                "stored it yet; repeat the command until it succeeds");
  }
}

}  // namespace

void add_revoke_command(CLI::App& app) {
  CLI::App& revoke = ApiCommand::add_to(app, "revoke", "End a member's access, or one link", revoke_access);
  CLI::App& subject = *revoke.add_option_group("What to revoke")->require_option(1);
  subject.add_option("--member")
      ->description("End this member's tokens, viewings and links; a token that is issued later admits them again")
      ->type_name("NAME");
  subject.add_option("--link")->description("End the link or viewing that this URL belongs to")->type_name("URL");
}

}  // namespace playhead
