#pragma once

#include "catalogue/film_entry.hpp"
#include "migration/catalogue_export.hpp"
#include "support/uniform_film.hpp"
#include "unit/cluster/test_fleet.hpp"

namespace playhead {

/// A fleet whose catalogue has one film.
struct CatalogueFixture : testing::Test, TestFleet {
  void modify_film(int number, const std::function<void(FilmRecord&)>& modify) {
    const auto modify_always = [&modify](FilmRecord& record) {
      modify(record);
      return true;
    };
    run_task(number, get_host(number).catalogue.modify_film(film, modify_always, std::nullopt));
  }

  void mark_kept(int number) {
    modify_film(number, [](FilmRecord& record) {
      record.state = FilmState::ready;
      record.info = UniformFilm().media.info;
      record.source = SourceChoice{.file_index = 0, .size = 5L * 16384, .tag = "tag"};
      record.set_keep(true);
    });
  }

  void rename_film(int number, const std::string& title) {
    modify_film(number, [&title](FilmRecord& record) { record.set_custom_title(title); });
  }

  void start_with_film(int host_count) {
    start_hosts(host_count);
    add_film(0, "film");
    mark_kept(0);
    time.advance(5s);
  }

  void start_and_settle(int number) {
    start_host(number);
    time.advance(20s);
  }

  void stop_hosts() {
    time.advance(5s);
    hosts.clear();
    time.advance(15s);
  }

  EtcdEntry read_key(const std::string& key) { return time.run_task(operator_loop, operator_client->read_key(key)); }
  void write_key(const std::string& key, const Json& value) {
    time.run_task(operator_loop, operator_client->write_key({key, dump_json(value)}));
  }

  Json export_film(int number) {
    return run_task(number, export_catalogue_page(get_host(number).catalogue, {})).at("entries").at(0);
  }
  Json restore_film(int number, const Json& exported) {
    return run_task(number, restore_catalogue_entry(get_host(number).catalogue, exported));
  }

  FilmRecord get_record(int number) { return *get_host(number).catalogue.find_film(film); }
  FilmEntry get_entry(int number) { return *get_host(number).catalogue.find_entry(film); }

  /// Expects that every host and etcd have the same entry, and that no host writes it again.
  void expect_convergence() {
    time.advance(30s);
    const EtcdEntry stored = read_key("catalogue/film");
    for (const auto& [number, host] : hosts) {
      EXPECT_EQ(dump_json(get_entry(number)), stored.value) << number;
    }
    time.advance(60s);
    EXPECT_EQ(read_key("catalogue/film").revision, stored.revision);
  }

  const FilmId film{"film"};
  EventLoop& operator_loop = time.add_loop();
  std::unique_ptr<Etcd> operator_client = etcd.connect_client(operator_loop);
};

}  // namespace playhead
