import type { ErrorBody } from "../../library/api.js";
import type { Playhead } from "../../library/viewing.js";

/** Segment indexes, without `end`. */
export interface SegmentRange {
  begin: number;
  end: number;
}

/** By rendition. */
export type SavedSegments = Partial<Record<string, SegmentRange[]>>;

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
  /** null until the run is due and placed. */
  host: string | null;
  cause: string;
  refusal: ErrorBody | null;
}

export interface SwarmStatus {
  state: string;
  detail: string;
  peer_count: number;
  download_bytes_per_second: number;
  throughput_ratio: number | null;
  /** The segments whose source bytes are verified. */
  fetched: SegmentRange[];
}

/** The film owner's state. */
export interface FilmActivity {
  owner: string;
  playhead_count: number;
  playheads: ViewerPlayhead[];
  runs: Run[];
  saved: SavedSegments;
  swarm: SwarmStatus | null;
}

export const SWARM_PROBLEMS: Partial<Record<string, string>> = {
  no_peers: "The swarm has no peers.",
  dead: "No peer sends the needed bytes.",
  choked: "Peers have the needed bytes, but give this host no upload slot.",
};

export function describeRun(run: Run, playheads: ViewerPlayhead[]): string {
  const { rendition, next_index, end_index, host, cause, refusal } = run;
  const isAwaited = playheads.some(
    (playhead) =>
      playhead.rendition === rendition &&
      playhead.wait &&
      playhead.wait.index < end_index &&
      playhead.wait.index >= run.first_index,
  );
  const unplaced = isAwaited ? "a viewer waits for it, and no host has it yet" : "not due yet";
  const placement = refusal ? `refused, ${refusal.message}` : host ? `on ${host}` : unplaced;
  return `Run of ${rendition}, segments ${next_index} to ${end_index - 1}: ${placement}; cause: ${cause.replaceAll("_", " ")}`;
}

export function describeWait({ index, reason }: Wait): string {
  const descriptions: Partial<Record<string, string>> = {
    swarm_unavailable: `Swarm: no peer supplies the source of segment ${index}`,
    downloading: `Swarm: downloading the source of segment ${index}`,
    swarm_choked: `Swarm: no peer has an upload slot for the source of segment ${index}`,
    over_capacity: `Encoder: no host has capacity for segment ${index}`,
    disk_full: `Disk: no host has space for segment ${index}`,
    source_damaged: `Source: segment ${index} cannot be decoded`,
    queued: `Encoder: no host has accepted segment ${index}`,
    encoding: `Encoder: making segment ${index}`,
    ready: `Delivery: segment ${index} is saved, and has not reached the viewer yet`,
  };
  return descriptions[reason] ?? `Segment ${index} was refused: ${reason.replaceAll("_", " ")}`;
}
