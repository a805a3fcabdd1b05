import type { JSX } from "preact";

import type { Film } from "../../library/api.js";
import { getFilmPath, type FleetClient } from "../../library/fleet_client.js";
import { updateFragment, useFragment } from "../shared/hooks.js";
import { usePagedList } from "../shared/paging.js";
import { ActionButton, FailureMessage, RemoveFilmButton } from "./action_button.js";
import { describeFilm } from "./activity.js";
import { AddFilmForm } from "./add_film_form.js";
import { FilmPanel } from "./film_panel.js";

const STATE_SEVERITIES = { ready: "ok", indexing: "info", failed: "warning" };

function FilmRow({ film, onChange }: { film: Film; onChange: () => void }): JSX.Element {
  const renameFilm = async (fleet: FleetClient): Promise<void> => {
    const title = prompt("New title", film.title);
    if (title !== null) {
      await fleet.callApi(getFilmPath(film.film_id), { method: "PATCH", body: { title } });
      onChange();
    }
  };
  return (
    <li class={`row ${STATE_SEVERITIES[film.state]}`}>
      <span class="badge">{film.state}</span>
      <div>
        <a href={`${location.hash}&film=${film.film_id}`} dir="auto">
          {film.title}
        </a>
        <p class="muted cause">{describeFilm(film)}</p>
      </div>
      <div class="button-row">
        <ActionButton label="Rename" callApi={renameFilm} />
        <RemoveFilmButton filmId={film.film_id} title={film.title} onRemoved={onChange} />
      </div>
    </li>
  );
}

function FilmTable({ state }: { state: string }): JSX.Element {
  const filter: Record<string, string> = state ? { state } : {};
  const list = usePagedList<{ films: Film[]; total_count: number }>("/v1/films", "Search films", 2000, filter);
  return (
    <>
      <AddFilmForm onAdded={list.reload} />
      <div class="toolbar">
        <select
          aria-label="State"
          value={state}
          onChange={(event) => updateFragment({ state: event.currentTarget.value, offset: "" })}
        >
          <option value="">All states</option>
          {Object.keys(STATE_SEVERITIES).map((name) => (
            <option key={name}>{name}</option>
          ))}
        </select>
        {list.searchField}
      </div>
      <FailureMessage error={list.error} />
      <ul class="panel rows" aria-label="Library">
        {list.value?.films.map((film) => (
          <FilmRow key={film.film_id} film={film} onChange={list.reload} />
        ))}
        {list.value?.total_count === 0 && <li class="muted">No film matches.</li>}
      </ul>
      {list.pager}
    </>
  );
}

export function LibraryView(): JSX.Element {
  const fragment = useFragment();
  const filmId = fragment.get("film");
  return filmId ? <FilmPanel key={filmId} filmId={filmId} /> : <FilmTable state={fragment.get("state") ?? ""} />;
}
