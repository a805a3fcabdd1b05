import { CircleAlert, Hourglass, Play } from "lucide-preact";
import type { JSX } from "preact";

import type { Film } from "../../library/index.js";
import { formatShare, formatTime } from "../shared/format.js";
import { usePagedList } from "../shared/paging.js";
import { ErrorMessage } from "../shared/shell.js";
import { loadResumePosition } from "./resume.js";
import "./film_list.css";

const STATE_ICONS = { ready: Play, indexing: Hourglass, failed: CircleAlert };

export function describeFilm(film: Film): string {
  if (film.state === "ready") {
    return `${formatTime(film.duration_s)} · ${film.renditions[0].id}`;
  }
  return film.failure ? `This film cannot be played: ${film.failure.message}` : "Reading the film's index…";
}

export function FilmList(): JSX.Element {
  const list = usePagedList<{ films: Film[]; total_count: number }>("/v1/films", "Search films", 5000);
  return (
    <>
      <div class="toolbar">
        <h1>Films</h1>
        {list.searchField}
      </div>
      <ErrorMessage message={list.error?.message} />
      {list.value?.total_count === 0 && (
        <p class="panel muted" role="status">
          {list.query ? `No film matches “${list.query}”.` : "No film has been added yet."}
        </p>
      )}
      <ul class="film-grid">
        {list.value?.films.map((film) => (
          <FilmCard key={film.film_id} film={film} />
        ))}
      </ul>
      {list.pager}
    </>
  );
}

function FilmCard({ film }: { film: Film }): JSX.Element {
  const resumeS = film.state === "ready" ? loadResumePosition(film) : 0;
  const Icon = STATE_ICONS[film.state];
  return (
    <li>
      <a class="film-card" href={`#film=${film.film_id}`}>
        <div class="poster" style={{ "--hue": parseInt(film.film_id.slice(0, 4), 16) % 360 }}>
          <Icon size={52} />
          {film.state === "ready" && <div class="progress" style={{ width: formatShare(resumeS, film.duration_s) }} />}
        </div>
        <h3 dir="auto">{film.title}</h3>
        <p class="muted">
          {describeFilm(film)}
          {resumeS > 0 && ` · Resume at ${formatTime(resumeS)}`}
        </p>
      </a>
    </li>
  );
}
