import { ArrowLeft } from "lucide-preact";
import type { JSX } from "preact";

import { updateFragment, useFragment } from "../shared/hooks.js";
import { usePagedList } from "../shared/paging.js";
import { FailureMessage } from "./action_button.js";
import { AddFilmForm } from "./add_film_form.js";
import { FilmActions, FilmFacts } from "./film_controls.js";
import { FilmPanel } from "./film_panel.js";
import { describeFilm, type FilmRecord } from "./film_record.js";
import { Legend } from "./film_timeline.js";
import { RemovedFilmTable } from "./removed_films.js";
import { UploadForm } from "./upload_form.js";

const STATE_SEVERITIES = { ready: "ok", indexing: "info", failed: "warning" };
const REMOVED_STATE = "removed";

function FilmRow({ film, onChange }: { film: FilmRecord; onChange: () => void }): JSX.Element {
  return (
    <li class={`row ${STATE_SEVERITIES[film.state]}`}>
      <span class="badge">{film.state}</span>
      <div>
        <a href={`${location.hash}&film=${film.film_id}`} dir="auto">
          {film.title}
        </a>
        <p class="muted cause">{describeFilm(film)}</p>
      </div>
      <FilmFacts film={film} />
      <FilmActions film={film} onChange={onChange} />
    </li>
  );
}

function StateField({ state }: { state: string }): JSX.Element {
  return (
    <select
      aria-label="State"
      value={state}
      onChange={(event) => updateFragment({ state: event.currentTarget.value, offset: "" })}
    >
      <option value="">All states</option>
      {[...Object.keys(STATE_SEVERITIES), REMOVED_STATE].map((name) => (
        <option key={name}>{name}</option>
      ))}
    </select>
  );
}

function FilmTable({ state }: { state: string }): JSX.Element {
  const filter: Record<string, string> = state ? { state } : {};
  const list = usePagedList<{ films: FilmRecord[]; total_count: number }>("/v1/films", "Search films", 2000, filter);
  return (
    <>
      <AddFilmForm onAdded={list.reload} />
      <UploadForm onAdded={list.reload} />
      <div class="toolbar">
        <StateField state={state} />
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
  const showTable = (): void => updateFragment({ film: "" });
  const state = fragment.get("state") ?? "";
  if (state === REMOVED_STATE && !filmId) {
    return <RemovedFilmTable stateField={<StateField state={state} />} />;
  }
  return filmId ? (
    <>
      <div class="toolbar">
        <button class="quiet" onClick={showTable}>
          <ArrowLeft size={16} /> All films
        </button>
        <Legend />
      </div>
      <FilmPanel key={filmId} filmId={filmId} onRemoved={showTable} />
    </>
  ) : (
    <FilmTable state={state} />
  );
}
