#include <fcntl.h>

#include "cli/api_command.hpp"
#include "cli/commands.hpp"
#include "cli/host.hpp"
#include "cli/replace_process.hpp"
#include "cli/secret_file.hpp"
#include "cli/settings_file.hpp"
#include "edge/access/tokens.hpp"
#include "store/source_files.hpp"

namespace playhead {
namespace {

/// The configuration that a command's flags describe. Flags take precedence over the file.
class ConfigArguments {
 public:
  explicit ConfigArguments(CLI::App& command) : command_(command) {
    command.add_option("--config", file_, "A TOML file; `playhead config` prints the defaults")
        ->check(CLI::ExistingFile);
  }
  /// The command's options point into this object.
  ConfigArguments(const ConfigArguments&) = delete;

  void add_key_option(const std::string& flag, const std::string& key, const std::string& type_name) {
    const Settings settings = config_.get_settings();
    const auto set_key = [this, key](const std::string& text) { overrides_[key] = text; };
    command_
        .add_option_function<std::string>(flag, set_key, std::ranges::find(settings, key, &Setting::key)->description)
        ->type_name(type_name);
  }

  void add_override(const std::string& assignment) {
    const std::size_t separator = assignment.find('=');
    if (separator == std::string::npos) {
      throw CLI::ValidationError("--set", fmt::format("\"{}\" is not of the form KEY=VALUE", assignment));
    }
    overrides_[assignment.substr(0, separator)] = assignment.substr(separator + 1);
  }

  Config& load_config() {
    const Settings settings = config_.get_settings();
    if (!file_.empty()) {
      apply_settings_file(settings, file_);
    }
    for (const auto& [key, text] : overrides_) {
      apply_setting_text(settings, key, text);
    }
    config_.http.spill_directory = config_.data_directory;
    return config_;
  }

 private:
  CLI::App& command_;
  std::string file_;
  std::map<std::string, std::string> overrides_;
  Config config_;
};

std::shared_ptr<ConfigArguments> add_host_options(CLI::App& command) {
  auto arguments = std::make_shared<ConfigArguments>(command);
  arguments->add_key_option("--listen", "listen", "HOST:PORT");
  arguments->add_key_option("--advertise", "advertise", "HOST:PORT");
  arguments->add_key_option("--data-dir", "data_dir", "DIR");
  arguments->add_key_option("--secret-file", "secret_file", "FILE");
  arguments->add_key_option("--encoder", "encoder.backend", "x264|simulated");
  arguments->add_key_option("--encoder-budget", "encoder.budget", "COUNT");
  arguments->add_key_option("--etcd", "cluster.etcd", "URL,...");
  command.add_flag_callback(
      "--loopback-only", [arguments] { arguments->add_override("swarm.loopback_only=true"); },
      "Confine swarm traffic to loopback, with DHT, local discovery and port mapping off");
  command.add_option("--set")
      ->description("Set any key of the configuration file")
      ->type_name("KEY=VALUE")
      ->take_all()
      ->each([arguments](const std::string& assignment) { arguments->add_override(assignment); });
  return arguments;
}

void add_serve_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("serve", "Run a host");
  command.callback([arguments = add_host_options(command)] { run_host(arguments->load_config()); });
}

void add_config_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("config", "Check a configuration and print it, with every key and its default");
  command.callback([arguments = add_host_options(command)] {
    Config& config = arguments->load_config();
    config.check_reachability();
    fmt::print("{}", format_settings_file(Config().get_settings(), config.get_settings()));
  });
}

void add_token_command(CLI::App& app) {
  struct Arguments {
    std::string role;
    std::optional<std::string> film;
    std::optional<std::string> member;
    double lifetime_s = to_seconds(default_token_lifetime);
    bool prints_key = false;
  };
  CLI::App& command = *app.add_subcommand("token", "Print a bearer token");
  const auto config = std::make_shared<ConfigArguments>(command);
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("--role", arguments->role, "What the token may do")
      ->required()
      ->check(CLI::IsMember({"admin", "viewer"}));
  config->add_key_option("--secret-file", "secret_file", "FILE");
  command.add_option("--film", arguments->film, "Limit a viewer token to this film")->type_name("FILM_ID");
  command
      .add_option("--member", arguments->member,
                  "The sub claim, by which logs name the member, encoders are shared and access is revoked")
      ->type_name("NAME");
  command.add_option("--lifetime-s", arguments->lifetime_s, "Seconds until the token expires")
      ->check(CLI::Range(1.0, max_token_lifetime_s))
      ->capture_default_str();
  command.add_flag("--print-key", arguments->prints_key, "Print the role's HS256 signing key instead of a token");
  command.callback([arguments, config] {
    const std::filesystem::path path = config->load_config().get_secret_path();
    if (!std::filesystem::exists(path)) {
      throw Error(
          ErrorCode::bad_request,
          fmt::format("{} does not exist; start the host, or pass its --config or --secret-file", path.string()));
    }
    const Secrets secrets = read_secret_file(path);
    const TokenClaims claims{arguments->role == "admin" ? Role::admin : Role::viewer,
                             std::optional<FilmId>(arguments->film), arguments->member};
    fmt::print("{}\n", arguments->prints_key ? get_token_key(secrets, claims.role)
                                             : issue_token(secrets, claims, from_seconds(arguments->lifetime_s)));
  });
}

/// Film bytes are parsed only by the worker program, which also defines this command's arguments.
void add_reference_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("reference", "Write the reference bytes of one segment to stdout");
  command->prefix_command()->set_help_flag();
  command->callback([command] {
    std::vector<std::string> arguments = command->remaining();
    arguments.insert(arguments.begin(), {EncoderOptions().worker_program, command->get_name()});
    replace_process(std::move(arguments));
  });
}

void add_verify_command(CLI::App& app) {
  CLI::App& command = add_json_flag(
      *app.add_subcommand("verify", "Check every stored file; exit with 1 if one is damaged or unreadable"));
  const auto arguments = std::make_shared<ConfigArguments>(command);
  arguments->add_key_option("--data-dir", "data_dir", "DIR");
  command.callback([&command, arguments] {
    const std::filesystem::path& directory = arguments->load_config().data_directory;
    // A missing or unreadable directory is an error, not an empty store.
    open_file(directory, O_RDONLY | O_DIRECTORY);
    const SegmentFiles files(directory);
    StoreVerification result = files.verify_segments();
    SourceFiles(directory).verify_copies(result);
    std::string report;
    for (const SegmentKey& key : result.damaged) {
      report += fmt::format("damaged: {}\n", files.get_path(key).string());
    }
    for (const std::string& path : result.damaged_metadata) {
      report += fmt::format("damaged: {}\n", path);
    }
    for (const std::string& message : result.unreadable) {
      report += fmt::format("unreadable: {}\n", message);
    }
    for (const std::string& message : result.unknown_version) {
      report += fmt::format("not checked: {}\n", message);
    }
    report += fmt::format("{} segments, {} bytes, {} damaged", result.segment_count, result.size_bytes,
                          result.damaged.size() + result.damaged_metadata.size());
    fmt::print("{}\n", command.count("--json") > 0 ? dump_json(result) : report);
    if (!result.damaged.empty() || !result.damaged_metadata.empty() || !result.unreadable.empty() ||
        !result.unknown_version.empty()) {
      throw CLI::RuntimeError(exit_failure);
    }
  });
}

}  // namespace

void add_host_commands(CLI::App& app) {
  add_serve_command(app);
  add_config_command(app);
  add_token_command(app);
  add_reference_command(app);
  add_verify_command(app);
}

}  // namespace playhead
