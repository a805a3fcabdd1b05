import { CircleAlert, Hourglass, Play } from "lucide-preact";
import type { JSX } from "preact";
import { useContext, useEffect, useState } from "preact/hooks";

import { getFilmPath } from "../../library/fleet_client.js";
import type { Film } from "../../library/index.js";
import { formatShare, formatTime } from "../shared/format.js";
import { usePagedList } from "../shared/paging.js";
import { SessionContext } from "../shared/resource.js";
import { ErrorMessage } from "../shared/shell.js";
import { describeError, describeFilm } from "./messages.js";
import { loadResumePosition } from "./resume.js";
import "./film_list.css";

const STATE_ICONS = { ready: Play, indexing: Hourglass, failed: CircleAlert };

export function FilmList({ onSelect }: { onSelect: (film: Film) => void }): JSX.Element {
  const list = usePagedList<{ films: Film[]; total_count: number }>("/v1/films", "Search films", 5000);
  return (
    <>
      <div class="toolbar">
        <h1>Films</h1>
        {list.searchField}
      </div>
      <ErrorMessage message={describeError(list.error)} />
      {list.value?.total_count === 0 && (
        <p class="panel muted" role="status">
          {list.query ? `No film matches “${list.query}”.` : "No film has been added yet."}
        </p>
      )}
      <ul class="film-grid">
        {list.value?.films.map((film) => (
          <FilmCard key={film.film_id} film={film} onSelect={onSelect} />
        ))}
      </ul>
      {list.pager}
    </>
  );
}

/** An image element cannot send the token, so the poster is fetched. Returns undefined until then, or if there is none. */
function usePosterUrl(film: Film): string | undefined {
  const { fleet } = useContext(SessionContext);
  const [poster, setPoster] = useState<string>();
  const path = film.state === "ready" ? `${getFilmPath(film.film_id)}/poster` : undefined;
  useEffect(() => {
    if (path) {
      const request = fleet.callApi<Blob>(path, { readBody: (response) => response.blob() });
      const objectUrl = request.then((image) => URL.createObjectURL(image)).catch(() => undefined);
      void objectUrl.then(setPoster);
      return () => void objectUrl.then((url) => url && URL.revokeObjectURL(url));
    }
  }, [fleet, path]);
  return poster;
}

function FilmCard({ film, onSelect }: { film: Film; onSelect: (film: Film) => void }): JSX.Element {
  const { token } = useContext(SessionContext);
  const resumeS = film.state === "ready" ? loadResumePosition(token, film) : 0;
  const Icon = STATE_ICONS[film.state];
  const posterUrl = usePosterUrl(film);
  return (
    <li>
      <a class="film-card" href={`#film=${film.film_id}`} onClick={() => onSelect(film)}>
        <div class="poster" style={{ "--hue": parseInt(film.film_id.slice(0, 4), 16) % 360 }}>
          {posterUrl && <img class="backdrop" src={posterUrl} alt="" />}
          {posterUrl && <img src={posterUrl} alt="" />}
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
