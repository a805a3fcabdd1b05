import type { ErrorBody } from "../../library/api.js";
import type { Playhead } from "../../library/viewing.js";

/** Segment indexes, without `end`. */
export interface SegmentRange {
  begin: number;
  end: number;
}

interface Wait {
  index: number;
  /** A stage of the segment, or the code of a refusal. */
  reason: string;
}

export interface ViewerPlayhead extends Playhead {
  viewer: string;
  /** The time since the statement. */
  age_s: number;
  /** Set while the viewer is waiting. */
  wait?: Wait;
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

export function describeWait({ index, reason }: Wait): string {
  const descriptions: Partial<Record<string, string>> = {
    swarm_unavailable: `Swarm: no peer supplies the source of segment ${index}`,
    downloading: `Swarm: downloading the source of segment ${index}`,
    queued: `Encoder: no host has accepted segment ${index}`,
    encoding: `Encoder: making segment ${index}`,
    ready: `Delivery: segment ${index} is saved, and has not reached the viewer yet`,
  };
  return descriptions[reason] ?? `Refused: ${reason}`;
}
