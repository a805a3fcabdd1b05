#pragma once

#include <map>
#include <string>

#include "cluster/register.hpp"
#include "core/bytes.hpp"

// What the fleet stores about members, as a map of last-writer-wins registers. Nothing here does I/O.
namespace playhead {

/// By key, a register with a JSON text. A key is "<record>/<name>", and has no tab or line feed.
using Fields = std::map<std::string, Register<std::string>>;

/// All fields of a record are in one shard. The count is part of the stored format.
inline constexpr int member_shard_count = 4096;

int get_member_shard(std::string_view key);

/// Returns one line for each field, in the order of the keys. Equal fields give equal texts.
std::string encode_fields(const Fields& fields);
/// Throws ErrorCode::bad_request for a line that encode_fields() cannot have written.
/// It joins the lines of one key, and removes the first `prefix_size` bytes of each key.
Fields decode_fields(std::string_view text, std::size_t prefix_size = 0);
/// Returns the join of what decode_fields() makes of each of `texts`.
Fields join_texts(const std::vector<Bytes>& texts, std::size_t prefix_size = 0);
/// Returns the lines of `text`, a result of encode_fields(), whose keys begin with `prefix`.
std::string_view select_lines(std::string_view text, std::string_view prefix);

}  // namespace playhead
