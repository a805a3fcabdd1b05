import { ArrowLeft, Tv } from "lucide-preact";
import type { ComponentChildren, JSX, TargetedMouseEvent } from "preact";
import { useEffect, useState } from "preact/hooks";

import { getFilmPath } from "../../library/fleet_client.js";
import type { Film, ReadyFilm } from "../../library/index.js";
import { useResource } from "../shared/resource.js";
import { ErrorMessage } from "../shared/shell.js";
import { LinkDialog } from "./link_dialog.js";
import { describeError, describeFilm } from "./messages.js";
import { SHORTCUTS } from "./shortcuts.js";
import { Stage } from "./stage.js";
import { usePlayback } from "./use_playback.js";

interface FilmPageProps {
  filmId: string;
  /** The URL of the list as the member left it. */
  listUrl: string;
}

export function FilmPage({ listedFilm, ...props }: FilmPageProps & { listedFilm?: Film }): JSX.Element {
  const [attemptCount, setAttemptCount] = useState(0);
  const onRetry = (): void => setAttemptCount(attemptCount + 1);
  // The film as the list had it when the member chose it saves a round trip.
  const [film] = useState(listedFilm);
  return film?.state === "ready" && attemptCount === 0 ? (
    <ReadyFilmView film={film} listUrl={props.listUrl} onRetry={onRetry} />
  ) : (
    <FilmView key={attemptCount} {...props} onRetry={onRetry} />
  );
}

function FilmView({ filmId, listUrl, onRetry }: FilmPageProps & { onRetry: () => void }): JSX.Element {
  // Polling ends once the film is ready, so a token that expires does not interrupt playback.
  const { value: film, error } = useResource<Film>(getFilmPath(filmId), 1000, ({ state }) => state === "ready");
  return film?.state === "ready" ? (
    <ReadyFilmView film={film} listUrl={listUrl} onRetry={onRetry} />
  ) : (
    <FilmHeading film={film} listUrl={listUrl}>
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
          <ArrowLeft size={16} /> All films
        </a>
      </div>
    </div>
  );
}

function ReadyFilmView(props: { film: ReadyFilm; listUrl: string; onRetry: () => void }): JSX.Element {
  const [video, setVideo] = useState<HTMLVideoElement | null>(null);
  const result = usePlayback(props.film, video);
  const { playback } = result;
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
