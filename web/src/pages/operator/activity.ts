import type { ErrorBody } from "../../library/api.js";
import type { Playhead } from "../../library/viewing.js";

/** Segment indexes, without `end`. */
export interface SegmentRange {
  begin: number;
  end: number;
}

export interface ViewerPlayhead extends Playhead {
  viewer: string;
  /** The time since the statement. */
  age_s: number;
}

export interface Run {
  run_id: string;
  rendition: string;
  first_index: number;
  next_index: number;
  end_index: number;
  /** null until the run is due. */
  host: string | null;
  cause: string;
  refusal: ErrorBody | null;
}

export interface SwarmStatus {
  peer_count: number;
  download_bytes_per_second: number;
  throughput_ratio: number | null;
  is_unavailable: boolean;
  /** The segments whose source bytes are verified. */
  fetched: SegmentRange[];
}

/** The film owner's state. */
export interface FilmActivity {
  owner: string;
  segment_count: number;
  segment_duration_s: number;
  playhead_count: number;
  playheads: ViewerPlayhead[];
  runs: Run[];
  saved: Partial<Record<string, SegmentRange[]>>;
  swarm: SwarmStatus | null;
}

function findRange(ranges: SegmentRange[] | undefined, index: number): SegmentRange | undefined {
  return ranges?.find(({ begin, end }) => begin <= index && index < end);
}

/** Names the first stage, from the swarm to the viewer, that the awaited segment has not passed. */
export function explainWait(activity: FilmActivity, { position_s, rendition }: ViewerPlayhead): string {
  // A player stalls slightly before the end of its buffer, so it may be waiting for the next segment.
  const index = [position_s, position_s + 0.5]
    .map((timeS) => Math.min(Math.floor(timeS / activity.segment_duration_s), activity.segment_count - 1))
    .find((candidate) => !findRange(activity.saved[rendition], candidate));
  if (index === undefined) {
    return "Delivery: the segment is saved, and has not reached the viewer yet";
  }
  const run = activity.runs.find(
    (candidate) => candidate.rendition === rendition && candidate.first_index <= index && index < candidate.end_index,
  );
  const { swarm } = activity;
  if (run?.refusal) {
    return `Refused: ${run.refusal.message}`;
  }
  if (!findRange(swarm?.fetched, index)) {
    return swarm?.is_unavailable
      ? `Swarm: no peer supplies the source of segment ${index}`
      : `Swarm: downloading the source of segment ${index}`;
  }
  return run?.host ? `Encoder: segment ${index} is on ${run.host}` : `Encoder: no host has accepted segment ${index}`;
}
