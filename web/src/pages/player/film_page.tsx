import { ArrowLeft, Tv } from "lucide-preact";
import type { ComponentChildren, JSX, TargetedMouseEvent } from "preact";
import { useContext, useEffect, useLayoutEffect, useState } from "preact/hooks";

import type { Film, ReadyFilm } from "../../library/index.js";
import { updateFragment } from "../shared/hooks.js";
import { useResource } from "../shared/resource.js";
import { ErrorMessage } from "../shared/shell.js";
import { ChosenFilmContext } from "./cards.js";
import { LinkDialog } from "./link_dialog.js";
import { describeError, describeFilm } from "./messages.js";
import { useNextEpisode } from "./next_episode.js";
import { SHORTCUTS } from "./shortcuts.js";
import { Stage } from "./stage.js";
import { getItemPath, type FilmItem } from "./titles.js";
import { usePlayback } from "./use_playback.js";

interface FilmPageProps {
  filmId: string;
  /** The URL of the list as the member left it. */
  listUrl: string;
}

/** The video element outlasts the change to the next episode, so that full screen does too. */
export function FilmPage({ filmId, listUrl }: FilmPageProps): JSX.Element {
  const chosen = useContext(ChosenFilmContext);
  const [attemptCount, setAttemptCount] = useState(0);
  const setChosenFilm = (film?: FilmItem): void => {
    chosen.film = film;
    setAttemptCount((count) => count + 1);
  };
  const startEpisode = (episode: FilmItem): void => {
    chosen.film = episode;
    updateFragment({ film: episode.film_id });
  };
  return chosen.film?.state === "ready" ? (
    <ReadyFilmView film={chosen.film} listUrl={listUrl} onRetry={() => setChosenFilm()} onNextEpisode={startEpisode} />
  ) : (
    <PendingFilmView key={`${filmId}/${attemptCount}`} filmId={filmId} listUrl={listUrl} onReady={setChosenFilm} />
  );
}

/** Polling ends once the film is ready, so a token that expires does not interrupt playback. */
function PendingFilmView({
  filmId,
  listUrl,
  onReady,
}: FilmPageProps & { onReady: (film: FilmItem) => void }): JSX.Element {
  const { value: film, error } = useResource<FilmItem>(getItemPath(filmId), 1000, ({ state }) => state === "ready");
  useLayoutEffect(() => (film?.state === "ready" ? onReady(film) : undefined), [film]);
  return (
    <FilmHeading film={film?.state === "ready" ? undefined : film} listUrl={listUrl}>
      <ErrorMessage message={describeError(error)} />
    </FilmHeading>
  );
}

function FilmHeading(props: { film?: Film; listUrl: string; children: ComponentChildren }): JSX.Element {
  const { film, listUrl, children } = props;
  useEffect(() => {
    const pageTitle = document.title;
    document.title = film ? `${film.title} · ${pageTitle}` : pageTitle;
    return () => void (document.title = pageTitle);
  }, [film?.title]);
  return (
    <div class="toolbar">
      {film && (
        <div>
          <h1 dir="auto">{film.title}</h1>
          <p class="muted">{describeFilm(film)}</p>
        </div>
      )}
      <div class="button-row">
        {children}
        <a class="button quiet" href={listUrl}>
          <ArrowLeft size={16} /> {listUrl.includes("series=") ? "All episodes" : "All films"}
        </a>
      </div>
    </div>
  );
}

interface ReadyFilmProps {
  film: FilmItem & ReadyFilm;
  listUrl: string;
  onRetry: () => void;
  onNextEpisode: (episode: FilmItem) => void;
}

function ReadyFilmView(props: ReadyFilmProps): JSX.Element {
  const [video, setVideo] = useState<HTMLVideoElement | null>(null);
  const result = usePlayback(props.film, video);
  const { playback } = result;
  useNextEpisode(props.film, result, props.onNextEpisode);
  const [linkPositionS, setLinkPositionS] = useState<number>();
  const film = playback?.status.film ?? props.film;
  const showLink = ({ detail, currentTarget }: TargetedMouseEvent<HTMLElement>): void => {
    // A dialog returns the focus when it closes. After a click, Space must then be the shortcut again.
    if (detail > 0) {
      currentTarget.blur();
    }
    video?.pause();
    setLinkPositionS(video?.ended ? 0 : Math.floor(playback?.status.positionS ?? 0));
  };
  return (
    <>
      <Stage film={film} {...result} onVideo={setVideo} onRetry={props.onRetry} />
      <FilmHeading film={film} listUrl={props.listUrl}>
        <button onClick={showLink}>
          <Tv size={16} /> Play on another device
        </button>
      </FilmHeading>
      {props.film.synopsis && (
        <p class="synopsis" dir="auto">
          {props.film.synopsis}
        </p>
      )}
      {linkPositionS !== undefined && (
        <LinkDialog
          film={film}
          positionS={linkPositionS}
          tracks={playback?.status}
          onClose={() => setLinkPositionS(undefined)}
        />
      )}
      <ul class="shortcuts muted" aria-label="Keyboard shortcuts">
        {SHORTCUTS.map(({ keyLabel, description }) => (
          <li key={keyLabel}>
            <kbd>{keyLabel}</kbd> {description}
          </li>
        ))}
      </ul>
    </>
  );
}
