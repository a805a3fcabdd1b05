import { render, type JSX } from "preact";
import { useState } from "preact/hooks";

import type { Film } from "../../library/api.js";
import { formatCount } from "../shared/format.js";
import { usePagedList } from "../shared/paging.js";
import { ErrorMessage, Shell } from "../shared/shell.js";
import { FilmPanel, Legend } from "./film_timeline.js";
import { HostCard, type HostStatus } from "./host_card.js";
import "./operator.css";

/** Each film panel polls its owner, so more are shown only on request. */
const FILM_BATCH_SIZE = 6;

function listBusiestFilms(hosts: HostStatus[]): string[] {
  const films = hosts.flatMap((host) => host.films ?? []);
  films.sort((left, right) => right.playhead_count - left.playhead_count);
  // A film has two owners during a handover.
  return [...new Set(films.map(({ film }) => film))];
}

function Dashboard(): JSX.Element {
  const hostList = usePagedList<{ hosts: HostStatus[]; total_count: number }>("/v1/hosts", "Search hosts", 2000);
  const filmList = usePagedList<{ films: Film[]; total_count: number }>("/v1/films", "Search all films", 60_000);
  const [filmLimit, setFilmLimit] = useState(FILM_BATCH_SIZE);
  const { hosts = [], total_count: hostCount = 0 } = hostList.value ?? {};
  const filmIds = filmList.query ? (filmList.value?.films ?? []).map((film) => film.film_id) : listBusiestFilms(hosts);
  const activeHeading = hosts.length < hostCount ? "Active films of the hosts below" : "Active films";
  return (
    <>
      <div class="toolbar">
        <h2>{filmList.query ? "Matching films" : activeHeading}</h2>
        <Legend />
        {filmList.searchField}
      </div>
      <ErrorMessage message={hostList.error?.message} />
      {filmIds.slice(0, filmLimit).map((filmId) => (
        <FilmPanel key={filmId} filmId={filmId} />
      ))}
      {hostList.value && filmIds.length === 0 && <p class="panel muted">No films.</p>}
      {filmIds.length > filmLimit && (
        <button onClick={() => setFilmLimit(filmLimit + FILM_BATCH_SIZE)}>Show more films</button>
      )}
      <div class="toolbar">
        <h2>{formatCount(hostCount, "host")}</h2>
        {hostList.searchField}
      </div>
      <ul class="host-grid">
        {hosts.map((status) => (
          <HostCard key={status.host} status={status} />
        ))}
      </ul>
      {hostList.pager}
    </>
  );
}

render(
  <Shell role="admin">
    <Dashboard />
  </Shell>,
  document.body,
);
