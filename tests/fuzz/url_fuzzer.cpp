#include "fuzzer.hpp"
#include "net/url.hpp"

void playhead::fuzz_input(const std::string& input) {
  parse_target("/" + input);
  const std::string text = input.substr(0, input.find('\0'));
  require_property(parse_target("/?q=" + encode_url_component(text)).query.at("q") == text);
  const HostPort authority = parse_url("http" + input).authority;
  require_property(parse_host_port(authority.to_string()).port == authority.port);
}
