import { ArrowLeft } from "lucide-preact";
import type { JSX } from "preact";
import { useState } from "preact/hooks";

import type { Film } from "../../library/index.js";
import { useResource } from "../shared/hooks.js";
import { ErrorMessage } from "../shared/shell.js";
import { describeFilm } from "./film_list.js";
import { SHORTCUTS } from "./shortcuts.js";
import { Stage } from "./stage.js";

export function FilmPage({ filmId }: { filmId: string }): JSX.Element {
  const [attemptCount, setAttemptCount] = useState(0);
  return <FilmView key={attemptCount} filmId={filmId} onRetry={() => setAttemptCount(attemptCount + 1)} />;
}

function FilmView({ filmId, onRetry }: { filmId: string; onRetry: () => void }): JSX.Element {
  // Polling ends once the film is ready, so a token that expires does not interrupt playback.
  const { value: film, error } = useResource<Film>(
    `/v1/films/${encodeURIComponent(filmId)}`,
    1000,
    ({ state }) => state === "ready",
  );
  return (
    <>
      {film?.state === "ready" && <Stage film={film} onRetry={onRetry} />}
      <div class="toolbar">
        {film && (
          <div>
            <h1 dir="auto">{film.title}</h1>
            <p class="muted">{describeFilm(film)}</p>
          </div>
        )}
        <ErrorMessage message={error?.message} />
        <a class="back-link muted" href="#">
          <ArrowLeft size={16} /> All films
        </a>
      </div>
      {film?.state === "ready" && (
        <ul class="shortcuts muted" aria-label="Keyboard shortcuts">
          {SHORTCUTS.map(({ keyLabel, description }) => (
            <li key={keyLabel}>
              <kbd>{keyLabel}</kbd> {description}
            </li>
          ))}
        </ul>
      )}
    </>
  );
}
