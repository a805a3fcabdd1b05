import type { ComponentChildren, JSX } from "preact";

import type { Film } from "../../library/api.js";
import { formatCount, formatShare, formatTime } from "../shared/format.js";
import { useResource } from "../shared/hooks.js";
import { ErrorMessage } from "../shared/shell.js";
import { describeWait, type FilmActivity, type SegmentRange, type ViewerPlayhead } from "./activity.js";

const LISTED_WAIT_COUNT = 8;
const LEGEND = {
  fetched: "Fetched",
  saved: "Saved",
  run: "Run",
  playing: "Playing",
  paused: "Paused",
  waiting: "Waiting",
};

export function Legend(): JSX.Element {
  return (
    <ul class="legend muted" aria-label="Legend">
      {Object.entries(LEGEND).map(([kind, label]) => (
        <li key={kind}>
          <span class={kind} /> {label}
        </li>
      ))}
    </ul>
  );
}

function summarizeActivity({ playhead_count, runs, swarm, owner }: FilmActivity): string {
  const parts = [formatCount(playhead_count, "viewer"), formatCount(runs.length, "run")];
  if (swarm) {
    parts.push(formatCount(swarm.peer_count, "peer"), `${(swarm.download_bytes_per_second / 125e3).toFixed(1)} Mbit/s`);
  }
  if (swarm?.throughput_ratio) {
    parts.push(`capacity ${swarm.throughput_ratio.toFixed(1)}× bitrate`);
  }
  return [...parts, `owner ${owner}`].join(" · ");
}

function describePlayhead({ viewer, position_s, rendition }: ViewerPlayhead): string {
  return `${viewer.slice(0, 8)} at ${formatTime(position_s)} in ${rendition}`;
}

export function FilmPanel({ filmId }: { filmId: string }): JSX.Element {
  const film = useResource<Film>(`/v1/films/${filmId}`, 1000, ({ state }) => state === "ready").value;
  const { value: activity, error } = useResource<FilmActivity>(`/v1/films/${filmId}/activity`, 1000);
  return (
    <article class="panel film-panel">
      <div class="toolbar">
        <h3 dir="auto">{film?.title ?? filmId}</h3>
        {activity && <p class="muted">{summarizeActivity(activity)}</p>}
      </div>
      <ErrorMessage message={error?.message} />
      {activity?.swarm?.is_unavailable && <ErrorMessage message="The swarm supplies no data." />}
      {activity && film?.state === "ready" && (
        <Timeline activity={activity} renditions={film.renditions.map(({ id }) => id)} />
      )}
      {activity && <WaitList activity={activity} />}
    </article>
  );
}

function Lane({ label, children }: { label: string; children: ComponentChildren }): JSX.Element {
  return (
    <>
      <span class="muted">{label}</span>
      <div class="lane" role="img" aria-label={`${label} timeline`}>
        {children}
      </div>
    </>
  );
}

function Timeline({ activity, renditions }: { activity: FilmActivity; renditions: string[] }): JSX.Element {
  const { segment_count, playheads, runs, saved, swarm } = activity;
  const durationS = segment_count * activity.segment_duration_s;
  const drawRange = (kind: string, { begin, end }: SegmentRange, description = kind): JSX.Element => (
    <span
      class={kind}
      title={`Segments ${begin} to ${end - 1}: ${description}`}
      style={{ left: formatShare(begin, segment_count), width: formatShare(end - begin, segment_count) }}
    />
  );
  const drawPlayhead = (playhead: ViewerPlayhead): JSX.Element => (
    <span
      class={`playhead ${playhead.state}`}
      title={`${describePlayhead(playhead)}: ${playhead.state}`}
      style={{ left: formatShare(playhead.position_s, durationS) }}
    />
  );
  return (
    <div class="timeline">
      <Lane label="Source">{swarm?.fetched.map((range) => drawRange("fetched", range))}</Lane>
      {renditions.map((id) => (
        <Lane key={id} label={id}>
          {saved[id]?.map((range) => drawRange("saved", range))}
          {runs
            .filter((run) => run.rendition === id && run.next_index < run.end_index)
            .map(({ next_index, end_index, host, cause }) =>
              drawRange(
                "run",
                { begin: next_index, end: end_index },
                `run on ${host ?? "no host yet"}, cause ${cause}`,
              ),
            )}
          {playheads.filter(({ rendition }) => rendition === id).map(drawPlayhead)}
        </Lane>
      ))}
      <div class="axis muted">
        {[0, 0.25, 0.5, 0.75, 1].map((share) => (
          <span key={share}>{formatTime(share * durationS)}</span>
        ))}
      </div>
    </div>
  );
}

function WaitList({ activity }: { activity: FilmActivity }): JSX.Element {
  const waits = activity.playheads
    .filter(({ state }) => state === "waiting")
    .sort((left, right) => right.age_s - left.age_s);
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
