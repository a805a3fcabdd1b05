import type { JSX } from "preact";

import { getFilmPath, type FleetClient } from "../../library/fleet_client.js";
import { formatBytes } from "../shared/format.js";
import { usePagedList } from "../shared/paging.js";
import { ActionButton, FailureMessage } from "./action_button.js";

const POLL_INTERVAL_MS = 5000;

interface RemovedFilm {
  film_id: string;
  title: string;
  removed_at_s: number;
  expires_at_s: number | null;
  size_bytes: number;
  copy_count: number;
}

function describeRemovedFilm({ expires_at_s, size_bytes, copy_count }: RemovedFilm): string {
  if (copy_count === 0) {
    return "No reachable host has its whole source, so it would need its swarm or its files";
  }
  const end = expires_at_s === null ? "it is purged" : new Date(1000 * expires_at_s).toLocaleString();
  return `${formatBytes(size_bytes)} · ${copy_count} ${copy_count === 1 ? "copy" : "copies"} · in the trash until ${end}`;
}

function RemovedFilmRow({ film, onChange }: { film: RemovedFilm; onChange: () => void }): JSX.Element {
  const path = getFilmPath(film.film_id);
  const undeleteFilm = (fleet: FleetClient): Promise<unknown> =>
    fleet.callApi(`${path}/undelete`, { method: "POST" }).finally(onChange);
  const details = `${formatBytes(film.size_bytes)}, removed ${new Date(1000 * film.removed_at_s).toLocaleString()}`;
  const purgeFilm = async (fleet: FleetClient): Promise<unknown> =>
    confirm(`Delete the source of “${film.title}” (${details}) for good? This cannot be undone.`) &&
    fleet.callApi(`${path}?purge_removed_at_s=${film.removed_at_s}`, { method: "DELETE" }).finally(onChange);
  return (
    <li class={`row ${film.copy_count > 0 ? "info" : "warning"}`}>
      <span class="badge">removed</span>
      <div>
        <p dir="auto">{film.title}</p>
        <p class="muted cause">{describeRemovedFilm(film)}</p>
      </div>
      <div class="button-row actions">
        <ActionButton label="Undelete" callApi={undeleteFilm} />
        <ActionButton label="Purge" callApi={purgeFilm} />
      </div>
    </li>
  );
}

/** `stateField` selects the other lists of the library. */
export function RemovedFilmTable({ stateField }: { stateField: JSX.Element }): JSX.Element {
  const list = usePagedList<{ films: RemovedFilm[]; total_count: number }>(
    "/v1/removed-films",
    "Search removed films",
    POLL_INTERVAL_MS,
  );
  return (
    <>
      <div class="toolbar">
        {stateField}
        {list.searchField}
      </div>
      <FailureMessage error={list.error} />
      <ul class="panel rows" aria-label="Removed films">
        {list.value?.films.map((film) => (
          <RemovedFilmRow key={film.film_id} film={film} onChange={list.reload} />
        ))}
        {list.value?.total_count === 0 && (
          <li class="muted">{list.query ? "No removed film matches." : "No removed film is in the trash."}</li>
        )}
      </ul>
      <p class="muted">A released film stays in the library, where “Keep” takes its source back from the trash.</p>
      {list.pager}
    </>
  );
}
