import type { JSX } from "preact";
import { useState } from "preact/hooks";

import type { ReadyFilm } from "../../library/api.js";
import { getFilmPath } from "../../library/fleet_client.js";
import { formatBitRate, formatCount, formatTime } from "../shared/format.js";
import { useResource } from "../shared/resource.js";
import { FailureMessage } from "./action_button.js";
import {
  describeRun,
  describeWait,
  SWARM_PROBLEMS,
  type FilmActivity,
  type SavedSegments,
  type ViewerPlayhead,
} from "./activity.js";
import { FilmActions, FilmFacts } from "./film_controls.js";
import { describeFilm, type FilmRecord } from "./film_record.js";
import { Timeline } from "./film_timeline.js";

const LISTED_WAIT_COUNT = 8;
/** The list asks every replica of the film, while the activity has the newly saved segments. */
const SAVED_POLL_INTERVAL_MS = 15_000;

function summarizeActivity({ playhead_count, runs, swarm, owner }: FilmActivity): string {
  const parts = [formatCount(playhead_count, "viewer"), formatCount(runs.length, "run")];
  // A film that the fleet has whole joins no swarm.
  if (swarm && (swarm.peer_count > 0 || swarm.state !== "healthy")) {
    parts.push(formatCount(swarm.peer_count, "peer"), formatBitRate(8 * swarm.download_bytes_per_second));
  }
  if (swarm?.throughput_ratio) {
    parts.push(`capacity ${swarm.throughput_ratio.toFixed(1)}× bitrate`);
  }
  return [...parts, `owner ${owner}`].join(" · ");
}

function describePlayhead({ viewer, position_s, rendition }: ViewerPlayhead): string {
  return `${viewer.slice(0, 8)} at ${formatTime(position_s)} in ${rendition}`;
}

function WaitList({ playheads }: FilmActivity): JSX.Element {
  const waits = playheads.filter(({ state }) => state === "waiting").sort((left, right) => right.age_s - left.age_s);
  return (
    <ul class="waits" aria-label="Waiting viewers">
      {waits.slice(0, LISTED_WAIT_COUNT).map((playhead) => (
        <li key={playhead.viewer}>
          <span class="error">Waiting {playhead.age_s.toFixed(1)} s</span>
          <span class="muted">{describePlayhead(playhead)}</span>
          <strong>{playhead.wait && describeWait(playhead.wait)}</strong>
        </li>
      ))}
      {waits.length > LISTED_WAIT_COUNT && <li class="muted">and {waits.length - LISTED_WAIT_COUNT} more</li>}
    </ul>
  );
}

function ActivityDetails({ runs, playheads }: FilmActivity): JSX.Element | null {
  return runs.length + playheads.length === 0 ? null : (
    <details>
      <summary class="muted">Runs and viewers</summary>
      <ul>
        {runs.map((run) => (
          <li key={run.run_id}>{describeRun(run, playheads)}</li>
        ))}
        {playheads.map((playhead) => (
          <li key={playhead.viewer}>
            Viewer {describePlayhead(playhead)}: {playhead.state}
          </li>
        ))}
      </ul>
    </details>
  );
}

function FilmActivityView({ film }: { film: ReadyFilm }): JSX.Element {
  const path = getFilmPath(film.film_id);
  const { value: activity, error } = useResource<FilmActivity>(`${path}/activity`, 1000);
  const saved = useResource<{ saved: SavedSegments }>(`${path}/saved`, SAVED_POLL_INTERVAL_MS).value?.saved;
  const swarmProblem = SWARM_PROBLEMS[activity?.swarm?.state ?? ""];
  return (
    <>
      {activity && <p class="muted">{summarizeActivity(activity)}</p>}
      <FailureMessage error={error} />
      {swarmProblem && (
        <p class="error">
          {swarmProblem} {activity?.swarm?.detail}
        </p>
      )}
      {activity && <Timeline film={film} activity={activity} saved={saved} />}
      {activity && <WaitList {...activity} />}
      {activity && <ActivityDetails {...activity} />}
    </>
  );
}

function RenditionChoice(props: {
  film: ReadyFilm;
  chosen: string[];
  onChange: (chosen: string[]) => void;
}): JSX.Element {
  const { film, chosen, onChange } = props;
  return (
    <select
      aria-label="Rendition to prepare"
      value={chosen[0] ?? ""}
      onChange={({ currentTarget: { value } }) => onChange(value ? [value] : [])}
    >
      <option value="">Every rendition</option>
      {film.renditions.map(({ id }) => (
        <option key={id}>{id}</option>
      ))}
    </select>
  );
}

/** With `onRemoved`, the panel has the film's controls. */
export function FilmPanel({ filmId, onRemoved }: { filmId: string; onRemoved?: () => void }): JSX.Element {
  const { value, error, reload } = useResource<FilmRecord>(getFilmPath(filmId), 2000);
  const film = error?.code === "not_found" ? undefined : value;
  const [renditions, setRenditions] = useState<string[]>([]);
  const title = value?.title ?? filmId;
  return (
    <article class="panel film-panel">
      <div class="toolbar">
        <h3 dir="auto">{onRemoved ? title : <a href={`#view=library&film=${filmId}`}>{title}</a>}</h3>
        {film && onRemoved && (
          <div class="button-row actions">
            {film.state === "ready" && !film.preparation && (
              <RenditionChoice film={film} chosen={renditions} onChange={setRenditions} />
            )}
            <FilmActions film={film} renditions={renditions} onChange={reload} onRemoved={onRemoved} />
          </div>
        )}
      </div>
      <FailureMessage error={error} />
      {film && <FilmFacts film={film} />}
      {film?.state === "ready" ? <FilmActivityView film={film} /> : film && <p class="cause">{describeFilm(film)}</p>}
    </article>
  );
}
