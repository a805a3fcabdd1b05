import type { ComponentChildren, JSX } from "preact";

import type { ReadyFilm } from "../../library/api.js";
import { formatShare, formatTime } from "../shared/format.js";
import type { FilmActivity, SavedSegments, SegmentRange } from "./activity.js";

const LEGEND = {
  fetched: "Fetched",
  saved: "Saved",
  unknown: "Not known",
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

function Lane(props: { label: string; isKnown: boolean; children: ComponentChildren }): JSX.Element {
  return (
    <>
      <span class="muted">{props.label}</span>
      <div class={props.isKnown ? "lane" : "lane unknown"} role="img" aria-label={`${props.label} timeline`}>
        {props.children}
      </div>
    </>
  );
}

/** `saved` is undefined until the replicas have answered. The owner knows only what its viewers have needed. */
export function Timeline(props: { film: ReadyFilm; activity: FilmActivity; saved?: SavedSegments }): JSX.Element {
  const { film, activity, saved } = props;
  const { playheads, runs, swarm } = activity;
  const drawRange = (kind: string, { begin, end }: SegmentRange): JSX.Element => (
    <span
      class={kind}
      style={{ left: formatShare(begin, film.segment_count), width: formatShare(end - begin, film.segment_count) }}
    />
  );
  return (
    <div class="timeline">
      <Lane label="Download" isKnown={swarm !== null}>
        {swarm?.fetched.map((range) => drawRange("fetched", range))}
      </Lane>
      {film.renditions.map(({ id }) => (
        <Lane key={id} label={id} isKnown={saved !== undefined}>
          {[...(saved?.[id] ?? []), ...(activity.saved[id] ?? [])].map((range) => drawRange("saved", range))}
          {runs
            .filter((run) => run.rendition === id && run.next_index < run.end_index)
            .map(({ next_index, end_index }) => drawRange("run", { begin: next_index, end: end_index }))}
          {playheads
            .filter(({ rendition }) => rendition === id)
            .map(({ viewer, state, position_s }) => (
              <span
                key={viewer}
                class={`playhead ${state}`}
                style={{ left: formatShare(position_s, film.duration_s) }}
              />
            ))}
        </Lane>
      ))}
      <div class="axis muted">
        {[0, 0.25, 0.5, 0.75, 1].map((share) => (
          <span key={share}>{formatTime(share * film.duration_s)}</span>
        ))}
      </div>
    </div>
  );
}
