import { Check, CircleAlert, Hourglass, ListVideo, Play, type LucideIcon } from "lucide-preact";
import { createContext, type ComponentChildren, type JSX } from "preact";
import { useContext } from "preact/hooks";

import { getFilmPath } from "../../library/fleet_client.js";
import { formatCount, formatShare, formatTime } from "../shared/format.js";
import { SessionContext } from "../shared/resource.js";
import { describeFilm } from "./messages.js";
import { loadResumePosition } from "./resume.js";
import type { FilmItem, SeriesItem } from "./titles.js";
import { useImageUrl } from "./use_image_url.js";
import "./cards.css";

const STATE_ICONS = { ready: Play, indexing: Hourglass, failed: CircleAlert };

/** The film that the member chose last. Its page opens the viewing from this copy, which saves a round trip. */
export const ChosenFilmContext = createContext<{ film?: FilmItem; filmId?: string }>({});

function Poster(props: { filmId: string; path?: string; icon: LucideIcon; children?: ComponentChildren }): JSX.Element {
  const url = useImageUrl(props.path);
  return (
    <div class="poster" style={{ "--hue": parseInt(props.filmId.slice(0, 4), 16) % 360 }}>
      {url && <img class="backdrop" src={url} alt="" />}
      {url && <img src={url} alt="" />}
      <props.icon size={52} />
      {props.children}
    </div>
  );
}

function FilmCard({ film, isSuggested }: { film: FilmItem; isSuggested: boolean }): JSX.Element {
  const { token } = useContext(SessionContext);
  const chosen = useContext(ChosenFilmContext);
  const resumeS = film.state === "ready" ? loadResumePosition(token, film) : 0;
  return (
    <a
      class="film-card"
      href={`#film=${film.film_id}`}
      data-initial-focus={isSuggested || undefined}
      onClick={() => (chosen.film = film)}
    >
      <Poster
        filmId={film.film_id}
        path={film.state === "ready" ? film.poster_url : undefined}
        icon={STATE_ICONS[film.state]}
      >
        {film.state === "ready" && <div class="progress" style={{ width: formatShare(resumeS, film.duration_s) }} />}
        {film.is_watched && (
          <span class="watched" role="img" aria-label="Watched">
            <Check size={16} />
          </span>
        )}
      </Poster>
      <h3 dir="auto">{film.title}</h3>
      <p class="muted">
        {describeFilm(film)}
        {resumeS > 0 && ` · Resume at ${formatTime(resumeS)}`}
      </p>
    </a>
  );
}

function SeriesCard({ series }: { series: SeriesItem }): JSX.Element {
  return (
    <a class="film-card" href={`#series=${encodeURIComponent(series.series_id)}`}>
      <Poster filmId={series.poster_film_id} path={`${getFilmPath(series.poster_film_id)}/poster`} icon={ListVideo} />
      <h3 dir="auto">{series.title}</h3>
      <p class="muted">
        {formatCount(series.episode_count, "episode")}
        {series.watched_count > 0 && ` · ${series.watched_count} watched`}
      </p>
    </a>
  );
}

/** The first arrow key focuses `suggestedFilmId`, by default the film that the member has just left. */
export function CardGrid(props: { items?: (FilmItem | SeriesItem)[]; suggestedFilmId?: string }): JSX.Element {
  const { filmId } = useContext(ChosenFilmContext);
  const { items = [], suggestedFilmId = filmId } = props;
  return (
    <ul class="film-grid">
      {items.map((item) =>
        item.kind === "series" ? (
          <li key={item.series_id}>
            <SeriesCard series={item} />
          </li>
        ) : (
          <li key={item.film_id}>
            <FilmCard film={item} isSuggested={item.film_id === suggestedFilmId} />
          </li>
        ),
      )}
    </ul>
  );
}
