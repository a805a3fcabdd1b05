#include "cluster/sharded_map.hpp"

#include <ranges>
#include <unordered_set>

#include <boost/endian/buffers.hpp>

#include "core/failure_policy.hpp"
#include "core/hash.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

/// It is no JSON, so a release that stored JSON in these files refuses to start on them.
constexpr std::string_view shard_header = "playhead-map 2\n";
/// These limit a map to one shard a second and to about 50 kB/s, after a burst of `save_burst_duration`.
constexpr Duration save_delay_per_shard = 1s;
constexpr Duration save_delay_per_byte = 20us;
constexpr Duration save_burst_duration = 16s;

std::uint64_t compute_digest(std::string_view key, const SharedText& value) {
  return compute_checksum(key, value.get_checksum());
}

std::string encode_digest(std::string_view key, const SharedText& value) {
  const boost::endian::little_uint64_buf_t digest(compute_digest(key, value));
  return {digest.data(), digest.data() + sizeof digest};
}

}  // namespace

std::string ShardedMap::get_shard_name(std::string_view name, std::size_t shard_index) {
  return fmt::format("catalogue/{}-{}", name, shard_index);
}

Bytes ShardedMap::encode_shard(const Shard& shard) {
  std::string content(shard_header);
  for (const auto& [key, item] : shard) {
    fmt::format_to(std::back_inserter(content), "{:d}{}\t{}\n", item.is_published, key, item.value.get());
  }
  return Bytes(std::move(content));
}

ShardedMap::Shard ShardedMap::decode_shard(std::string_view content) {
  if (!content.starts_with(shard_header)) {
    throw Error(ErrorCode::malformed_message, "a shard of the catalogue has an unknown format");
  }
  Shard shard;
  for (content.remove_prefix(shard_header.size()); !content.empty();) {
    const std::size_t separator = content.find('\t', 1);
    const std::size_t end = content.find('\n', separator);
    if (end == std::string_view::npos) {
      throw Error(ErrorCode::malformed_message, "a shard of the catalogue ends inside a line");
    }
    shard[std::string(content.substr(1, separator - 1))] = {
        SharedText(content.substr(separator + 1, end - separator - 1)), content.front() == '1'};
    content.remove_prefix(end + 1);
  }
  return shard;
}

ShardedMap::ShardedMap(EventLoop& loop, StateFiles files, std::string name, std::string_view repair_advice)
    : loop_(loop), files_(std::move(files)), name_(std::move(name)), cursor_name_("catalogue/cursor-" + name_) {
  const auto has_shard = [this](const Json& index) { return files_.has_file(get_shard_name(name_, index)); };
  if (const auto stored = files_.read_json(cursor_name_);
      stored && std::ranges::all_of(stored->value("shards", Json::array()), has_shard)) {
    cursor_ = *stored;
  }
  for (std::size_t shard_index = 0; shard_index < shard_count; ++shard_index) {
    const std::string file_name = get_shard_name(name_, shard_index);
    // The operator must not be told to delete the only copy for a read error.
    if (const auto content =
            repair_advice.empty() ? files_.read_file(file_name) : files_.read_file_or_throw(file_name)) {
      shards_[shard_index] = decode_shard(content->view());
      for (const auto& [key, item] : shards_[shard_index]) {
        digests_[shard_index] ^= compute_digest(key, item.value);
      }
    } else if (const std::string path = files_.get_path(file_name); files_.has_file(file_name)) {
      if (!repair_advice.empty()) {
        throw Error(ErrorCode::internal,
                    fmt::format("the catalogue file {} is damaged; delete it, then {}", path, repair_advice));
      }
      log_warning("catalogue_file_damaged", {{"path", path}});
      had_damaged_shard_ = true;
      cursor_ = {};
      dirty_shards_.insert(shard_index);
    }
  }
  saved_cursor_ = cursor_;
  is_cursor_file_invalid_ = cursor_ == ChangeCursor() && files_.has_file(cursor_name_);
}

std::size_t ShardedMap::get_shard_index(std::string_view key) { return compute_checksum(key) % shard_count; }

const ShardedMap::Item* ShardedMap::find_item(std::string_view key) const {
  const Shard& shard = shards_[get_shard_index(key)];
  const auto found = shard.find(key);
  return found == shard.end() ? nullptr : &found->second;
}

Bytes ShardedMap::encode_item_digests(std::size_t shard_index) const {
  std::string digests;
  for (const auto& [key, item] : shards_.at(shard_index)) {
    digests += encode_digest(key, item.value);
  }
  return Bytes(std::move(digests));
}

ShardedMap::Shard ShardedMap::select_other_items(std::size_t shard_index, std::string_view item_digests) const {
  std::unordered_set<std::string_view> known_digests;
  for (std::size_t offset = 0; offset < item_digests.size(); offset += sizeof(std::uint64_t)) {
    known_digests.insert(item_digests.substr(offset, sizeof(std::uint64_t)));
  }
  Shard items;
  std::ranges::copy_if(shards_.at(shard_index), std::inserter(items, items.end()), [&](const auto& entry) {
    return !known_digests.contains(encode_digest(entry.first, entry.second.value));
  });
  return items;
}

void ShardedMap::set_item(const std::string& key, Item item) {
  const std::size_t shard_index = get_shard_index(key);
  const auto [stored, is_new] = shards_[shard_index].try_emplace(key);
  if (is_new || stored->second != item) {
    digests_[shard_index] ^= compute_digest(key, item.value) ^ (is_new ? 0 : compute_digest(key, stored->second.value));
    stored->second = std::move(item);
    dirty_shards_.insert(shard_index);
    request_save();
  }
}

void ShardedMap::erase_item(const std::string& key) {
  const std::size_t shard_index = get_shard_index(key);
  if (const auto erased = shards_[shard_index].extract(key)) {
    digests_[shard_index] ^= compute_digest(erased.key(), erased.mapped().value);
    dirty_shards_.insert(shard_index);
    request_save();
  }
}

Task<> ShardedMap::commit_item(std::string key, Item item, std::function<void()> on_durable) {
  const Subscription lock = co_await write_mutex_.acquire();
  const std::size_t shard_index = get_shard_index(key);
  Shard shard = shards_[shard_index];
  shard[key] = std::move(item);
  co_await write_shard(shard_index, encode_shard(shard));
  on_durable();
  if (shard == shards_[shard_index]) {
    dirty_shards_.erase(shard_index);
  }
}

void ShardedMap::save_item_soon(std::string_view key) {
  urgent_shards_.insert(get_shard_index(key));
  if (!std::exchange(is_saving_urgent_shards_, true)) {
    loop_.spawn(save_urgent_shards());
  }
}

void ShardedMap::set_cursor(const ChangeCursor& cursor) {
  cursor_ = cursor;
  request_save();
}

Task<> ShardedMap::flush() {
  ++flush_count_;
  const ScopeExit on_exit([this] { --flush_count_; });
  flush_requested_.notify_all();
  request_save();
  co_await saving_->get();
}

Task<> ShardedMap::scrub_shards() {
  for (std::size_t shard_index = 0; shard_index < shard_count; ++shard_index) {
    const std::string file_name = get_shard_name(name_, shard_index);
    const bool has_items = !shards_[shard_index].empty();
    // During a save, a missing file may only be unwritten.
    const bool is_expected = has_items && (!saving_ || saving_->is_ready());
    if (co_await run_blocking(loop_, [&] { return files_.needs_rewrite(file_name, is_expected); })) {
      log_warning("catalogue_file_damaged", {{"path", files_.get_path(file_name)}});
      co_await save_shard(shard_index);
    } else if (has_items && !co_await run_blocking(loop_, [&] { return files_.has_file(file_name); })) {
      co_await save_shard(shard_index);
    }
  }
}

Task<> ShardedMap::write_shard(std::size_t shard_index, Bytes content) {
  if (is_cursor_file_invalid_) {
    co_await run_blocking(loop_, [&] { files_.remove_file(cursor_name_); });
    is_cursor_file_invalid_ = false;
  }
  co_await run_blocking(loop_, [&] { files_.write_file(get_shard_name(name_, shard_index), std::move(content)); });
}

Task<> ShardedMap::save_shard(std::size_t shard_index) {
  const Subscription lock = co_await write_mutex_.acquire();
  co_await write_shard(shard_index, encode_shard(shards_[shard_index]));
}

Task<> ShardedMap::save_urgent_shards() {
  try {
    while (!urgent_shards_.empty()) {
      co_await save_shard(urgent_shards_.extract(urgent_shards_.begin()).value());
    }
  } catch (const std::exception& exception) {
    report_routine_failure("catalogue_snapshot_failed", exception);
  }
  is_saving_urgent_shards_ = false;
}

void ShardedMap::request_save() {
  if (!saving_ || saving_->is_ready()) {
    saving_ = start_task(loop_, save_changes());
  }
}

Task<> ShardedMap::save_changes() {
  while (!dirty_shards_.empty() || saved_cursor_ != cursor_) {
    Json cursor = cursor_;
    for (std::size_t shard_index = 0; shard_index < shard_count; ++shard_index) {
      if (!shards_[shard_index].empty()) {
        cursor["shards"].push_back(shard_index);
      }
    }
    std::set<std::size_t> shard_indexes = std::exchange(dirty_shards_, {});
    try {
      for (const std::size_t shard_index : shard_indexes) {
        co_await save_shard(shard_index);
        next_save_time_ = std::max(next_save_time_, loop_.now() - save_burst_duration) + save_delay_per_shard;
        for (const Item& item : std::views::values(shards_[shard_index])) {
          next_save_time_ += save_delay_per_byte * std::ssize(item.value);
        }
        if (flush_count_ == 0) {
          co_await flush_requested_.wait(next_save_time_);
        }
      }
      if (cursor.get<ChangeCursor>() != ChangeCursor() || saved_cursor_ != ChangeCursor()) {
        const Subscription lock = co_await write_mutex_.acquire();
        co_await run_blocking(loop_, [&] { files_.write_json(cursor_name_, cursor); });
        is_cursor_file_invalid_ = false;
        saved_cursor_ = cursor;
      }
    } catch (const std::exception& exception) {
      // The next change or poll of the relay tries again.
      log_warning("catalogue_snapshot_failed", {{"reason", exception.what()}});
      dirty_shards_.merge(shard_indexes);
      co_return;
    }
  }
}

}  // namespace playhead
