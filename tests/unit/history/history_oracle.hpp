#pragma once

#include "history_fleets.hpp"

namespace playhead {

/// Judges a history from the operators' commands, the reported states and the files on the disks.
///
/// It knows a pin or request only by the random token of the command that created it, which no import changes. Once a
/// fleet has reported a film as kept, each disk that it has counted owes the film's live pins. The disk may lose its
/// copy only after an operator has withdrawn each of them, or after another disk has taken them over.
class HistoryOracle {
 public:
  using Host = HistoryFleets::Host;
  using Tokens = std::set<std::string>;

  struct Withdrawal {
    int fleet_index = 0;
    FilmId film;
    bool is_removal = false;
    bool is_purge = false;
    TimePoint start_time;
    /// Every token that the command may have read.
    Tokens tokens;
    /// etcd has lost data while the command was running.
    bool is_etcd_lost = false;
  };

  explicit HistoryOracle(HistoryFleets& fleets) : fleets_(fleets) {}

  /// The command may take effect at any time from now until end_withdrawal().
  Withdrawal& begin_withdrawal(int fleet_index, const FilmId& film, bool is_removal, bool is_purge);
  void end_withdrawal(Withdrawal& withdrawal) { running_withdrawals_.erase(&withdrawal); }
  /// Call it when `host` has confirmed a removal, with its entry from before that.
  void record_confirmed_removal(Host& host, const Withdrawal& withdrawal, const FilmEntry& previous);
  /// Call it before a disk or an export of the other fleet arrives in this one.
  void record_transfer(int fleet_index);
  void record_etcd_loss(int fleet_index);
  /// Call it when the catalogue's files on `machine` are deleted, replaced or moved to the other fleet.
  void record_catalogue_loss(int machine);
  void record_backup(int machine) { backup_debts_[machine] = debts_[machine]; }
  void record_disk_replacement(int machine, bool is_backup);
  /// Call it after the machine's fleet has changed.
  void record_move(int machine, int previous_fleet_index);

  /// Adds the tokens of a host's entry to its fleet's running withdrawals, and records the origin of new ones.
  void observe_entry(Host& host, const FilmId& film);
  /// Asks the owners for the films' states, and checks each claim that one is kept.
  void observe_states();
  void check_removal(int machine, const std::filesystem::path& path);
  /// Call it when the retirement of `machine` has ended, before its disk is deleted.
  void check_retirement(int machine);
  void check_bytes(const FilmId& film, const SourceChoice& source, const Bytes& bytes);
  /// Returns why a fleet that has no fault is not in its final state yet, or an empty string.
  std::string describe_divergence(int fleet_index);

  std::vector<std::string> violations;
  /// How often each check has applied.
  std::map<std::string, std::int64_t> counts;

 private:
  struct Debt {
    /// The fleets whose operators may withdraw the pin.
    std::set<int> authorities;
    /// The pin still has the id that its command gave it.
    bool is_native = false;
  };
  using Debts = std::map<std::string, Debt>;

  struct Origin {
    int fleet_index = 0;
    PinId pin;
    TimePoint time;
  };

  struct ConfirmedRemoval {
    /// Its disk has the removal.
    int machine = 0;
    int fleet_index = 0;
    FilmId film;
    FilmEntry previous;
    /// That disk, while no other had the removal, and etcd have lost the removal or may have.
    bool is_disk_lost = false;
    bool is_etcd_lost = false;
  };

  /// A manifest must keep every pin that it has had.
  void check_manifest_replacement(const std::filesystem::path& path);
  void observe_state(Host& owner, const FilmId& film);
  /// Returns whether a disk has every file of `copy` intact, and a manifest with `tokens`.
  bool has_copy(int machine, const CopyKey& copy, const Tokens& tokens) const;
  /// Returns the reason for which the pin allows a deletion, or an empty string.
  std::string find_authority(int machine, const FilmId& film, const std::string& token, const Debt& debt) const;
  bool may_be_withdrawn(const FilmId& film, const std::string& token, const Debt& debt) const;
  /// Returns whether another disk of its fleet has `removal`, which then names that machine.
  bool transfer_removal(ConfirmedRemoval& removal) const;
  /// Returns the number of other disks that have the copy with its pins, and now owe them.
  std::int64_t transfer_debts(int machine, const CopyKey& copy);
  /// Returns whether etcd has a pin of `copy` that nobody has withdrawn, and that its holder has had time to read.
  bool is_pinned_in_etcd(int machine, const CopyKey& copy) const;
  /// Like find_authority(), for all pins of a copy.
  std::string find_copy_authority(int machine, const CopyKey& copy);
  std::string describe_film_divergence(int fleet_index, const FilmId& film);
  std::string describe_copy_divergence(int machine, const CopyKey& copy, const Debts& debts);

  HistoryFleets& fleets_;
  std::list<Withdrawal> withdrawals_;
  std::set<Withdrawal*> running_withdrawals_;
  std::vector<ConfirmedRemoval> confirmed_removals_;
  std::map<std::string, Origin> origins_;
  std::map<int, std::map<CopyKey, Debts>> debts_;
  std::map<int, std::map<CopyKey, Debts>> backup_debts_;
  /// By fleet, when state of the other fleet last arrived, and when one of its disks was last replaced or moved away.
  std::array<TimePoint, 2> transfer_times_{};
  std::array<TimePoint, 2> departure_times_{};
  std::array<TimePoint, 2> etcd_loss_times_{};
  TimePoint disk_change_time_;
};

}  // namespace playhead
