#include "members/member_shards.hpp"

#include <ranges>

#include "core/hash.hpp"
#include "core/log.hpp"

namespace playhead {
namespace {

constexpr const char* directory_name = "members";
constexpr const char* journal_name = "members/journal";
constexpr Duration min_journal_save_interval = 100ms;
/// More than a member's write has. Only a repair of the previous release has further keys, and ignores the reply.
constexpr std::size_t max_checked_key_count = 8;
constexpr Duration write_back_delay = 1min;
constexpr Duration write_back_check_interval = 10s;

std::string get_file_name(int shard) { return fmt::format("{}/{:04}", directory_name, shard); }

std::string join_into_text(std::string_view text, const Fields& fields) {
  Fields joined = decode_fields(text);
  join_maps(joined, fields);
  return encode_fields(joined);
}

}  // namespace

MemberShards::MemberShards(EventLoop& loop, StateFiles files, DamageHandler on_damage)
    : loop_(loop), files_(std::move(files)), on_damage_(std::move(on_damage)) {
  loop.supervise("members.write_back", [this] { return write_back_periodically(); });
}

Task<MemberShards::Content> MemberShards::read_fields(int shard, std::string prefix) {
  co_await load_once();
  // The journal is read first, because a field leaves it only after it has reached the file.
  Fields recent;
  if (const auto entry = journal_.find(shard); entry != journal_.end()) {
    const Fields& fields = entry->second.fields;
    for (auto field = fields.lower_bound(prefix); field != fields.end() && field->first.starts_with(prefix); ++field) {
      recent.insert(*field);
    }
  }
  if (!stored_shards_.contains(shard)) {
    co_return Content{Bytes(encode_fields(recent))};
  }
  const auto select_content = [&](const std::optional<Bytes>& file) {
    const std::string_view lines = file ? select_lines(file->view(), prefix) : "";
    return Content{Bytes(recent.empty() ? std::string(lines) : join_into_text(lines, recent)), file.has_value()};
  };
  const Content content =
      co_await run_blocking(loop_, [&] { return select_content(files_.read_file_or_throw(get_file_name(shard))); });
  if (content.is_established) {
    co_return content;
  }
  const Subscription lock = co_await file_lock_.acquire();
  co_return select_content(co_await read_or_discard_file(shard));
}

Task<Timestamp> MemberShards::join_text(int shard, Bytes text, bool is_whole_shard) {
  if (is_whole_shard) {
    co_await join_into_file(shard, text);
    co_return 0;
  }
  co_await load_once();
  const Fields fields = decode_fields(text.view());
  if (!fields.empty()) {
    add_to_journal(shard, fields);
  }
  co_await save_journal();
  Timestamp latest = 0;
  for (const auto& [key, field] : fields | std::views::take(max_checked_key_count)) {
    const Content content = co_await read_fields(shard, key);
    const Register<std::string> stored = decode_fields(content.text.view())[key];
    const bool has_lost_tie = stored.written_at == field.written_at && stored.value != field.value;
    latest = std::max(latest, stored.written_at + (has_lost_tie ? 1 : 0));
  }
  co_return latest;
}

Task<> MemberShards::join_into_file(int shard, Bytes text) {
  co_await load_once();
  const Subscription lock = co_await file_lock_.acquire();
  const std::optional<Bytes> file = co_await read_or_discard_file(shard);
  co_await run_blocking(loop_, [&] {
    std::string joined = join_into_text(file ? file->view() : "", decode_fields(text.view()));
    if (!file || joined != file->view()) {
      files_.write_file(get_file_name(shard), Bytes(std::move(joined)));
    }
  });
  stored_shards_.insert(shard);
  digests_.erase(shard);
}

Task<std::set<int>> MemberShards::list_shards(std::pair<int, int> range) {
  co_await load_once();
  std::set<int> shards(stored_shards_.lower_bound(range.first), stored_shards_.lower_bound(range.second));
  const std::ranges::subrange recent(journal_.lower_bound(range.first), journal_.lower_bound(range.second));
  std::ranges::copy(std::views::keys(recent), std::inserter(shards, shards.end()));
  co_return shards;
}

Task<std::uint64_t> MemberShards::compute_digest(int shard) {
  const auto digest = digests_.try_emplace(shard, std::make_shared<std::optional<std::uint64_t>>()).first->second;
  if (!*digest) {
    const Content content = co_await read_fields(shard, "");
    *digest = compute_checksum(content.text.view());
  }
  co_return **digest;
}

Task<> MemberShards::remove_shard(int shard, std::uint64_t digest, std::function<bool()> is_unneeded) {
  // Computing a digest may need the lock. Any change of the shard erases the cached one.
  co_await compute_digest(shard);
  const Subscription lock = co_await file_lock_.acquire();
  if (digests_.contains(shard) && *digests_.at(shard) == digest && !journal_.contains(shard) && is_unneeded()) {
    stored_shards_.erase(shard);
    digests_.erase(shard);
    co_await run_blocking(loop_, [&] { files_.remove_file(get_file_name(shard)); });
  }
}

Task<> MemberShards::load_once() {
  if (is_loaded_) {
    co_return;
  }
  const Subscription lock = co_await journal_lock_.acquire();
  if (is_loaded_) {
    co_return;
  }
  std::set<int> shards;
  bool is_journal_damaged = false;
  const Fields fields = co_await run_blocking(loop_, [&] {
    if (!files_.has_file(directory_name)) {
      return Fields();
    }
    for (const auto& file : std::filesystem::directory_iterator(files_.get_path(directory_name))) {
      const std::string name = file.path().filename();
      if (name.size() == 4 && name.find_first_not_of("0123456789") == std::string::npos) {
        shards.insert(std::stoi(name));
      }
    }
    const std::optional<Bytes> journal = files_.read_file_or_throw(journal_name);
    is_journal_damaged = !journal && files_.has_file(journal_name);
    return decode_fields(journal.value_or(Bytes()).view());
  });
  if (is_journal_damaged) {
    co_await discard_file(std::nullopt);
  }
  stored_shards_ = std::move(shards);
  for (const auto& field : fields) {
    add_to_journal(get_member_shard(field.first), {field});
  }
  is_loaded_ = true;
}

void MemberShards::add_to_journal(int shard, const Fields& fields) {
  join_maps(journal_.try_emplace(shard, Fields(), loop_.now()).first->second.fields, fields);
  digests_.erase(shard);
  ++journal_version_;
}

Task<> MemberShards::save_journal() {
  const std::int64_t required_version = journal_version_;
  const Subscription lock = co_await journal_lock_.acquire();
  if (saved_journal_version_ >= required_version) {
    co_return;
  }
  if (loop_.now() < next_journal_save_time_) {
    co_await loop_.sleep_for(next_journal_save_time_ - loop_.now());
  }
  next_journal_save_time_ = loop_.now() + min_journal_save_interval;
  const std::int64_t version = journal_version_;
  std::string text;
  for (const JournalEntry& entry : std::views::values(journal_)) {
    text += encode_fields(entry.fields);
  }
  co_await run_blocking(loop_, [&] { files_.write_file(journal_name, Bytes(std::move(text))); });
  saved_journal_version_ = version;
}

Task<> MemberShards::write_back_periodically() {
  for (int scrubbed_shard = 0;; scrubbed_shard = (scrubbed_shard + 1) % member_shard_count) {
    co_await loop_.sleep_for(write_back_check_interval);
    // The next comparison reads the file again, so damage is found within half a day.
    digests_.erase(scrubbed_shard);
    for (const int shard : co_await list_shards()) {
      if (!journal_.contains(shard) || loop_.now() < journal_.at(shard).oldest_write_time + write_back_delay) {
        continue;
      }
      const Fields written = journal_.at(shard).fields;
      try {
        co_await join_into_file(shard, Bytes(encode_fields(written)));
      } catch (const std::runtime_error& exception) {
        log_warning("member_shard_not_saved", {{"shard", shard}, {"reason", exception.what()}});
        journal_.at(shard).oldest_write_time = loop_.now();
        continue;
      }
      JournalEntry& entry = journal_.at(shard);
      entry.oldest_write_time = loop_.now();
      std::erase_if(entry.fields, [&written](const auto& field) {
        const auto found = written.find(field.first);
        return found != written.end() && found->second.written_at == field.second.written_at &&
               found->second.value == field.second.value;
      });
      if (entry.fields.empty()) {
        journal_.erase(shard);
      }
    }
  }
}

Task<> MemberShards::discard_file(std::optional<int> shard) {
  const std::string name = shard ? get_file_name(*shard) : journal_name;
  log_error("member_state_damaged", {{"file", name}});
  co_await on_damage_(shard);
  co_await run_blocking(loop_, [&] {
    if (files_.has_file(name)) {
      get_system_disk().rename(files_.get_path(name), files_.get_path(name + ".damaged"));
    }
  });
}

Task<std::optional<Bytes>> MemberShards::read_or_discard_file(int shard) {
  const std::string name = get_file_name(shard);
  const std::optional<Bytes> file = co_await run_blocking(loop_, [&] { return files_.read_file_or_throw(name); });
  if (!file && stored_shards_.contains(shard)) {
    co_await discard_file(shard);
    stored_shards_.erase(shard);
    digests_.erase(shard);
  }
  co_return file;
}

}  // namespace playhead
