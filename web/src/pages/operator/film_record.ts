/** What `GET /v1/films` tells an admin of a film, and the operator's words for it. */
import type { ErrorBody, Film } from "../../library/api.js";
import { formatBytes, formatTime } from "../shared/format.js";
import type { Severity } from "./health.js";

export interface SourceStatus {
  state: "fetching" | "kept" | "degraded" | "incomplete" | "not_kept";
  size_bytes: number;
  stored_bytes: number;
  copy_count: number;
  reason: string;
  is_at_risk: boolean;
}

export type FilmRecord = Film & {
  /** null if the film's owner does not answer. */
  source?: SourceStatus | null;
  /** Set until the preparation is complete or cancelled. */
  preparation?: { renditions: string[]; failure: ErrorBody | null };
  prepared_renditions?: string[];
  /** The film has no swarm, so it cannot be released. */
  is_upload?: boolean;
  release?: { label: string };
};

export function describeFilm(film: FilmRecord): string {
  return film.state === "ready"
    ? `${formatTime(film.duration_s)} · ${film.release?.label ?? ""}`
    : (film.failure?.message ?? film.indexing?.message ?? "");
}

export function describeSource({
  state,
  size_bytes,
  stored_bytes,
  copy_count,
  reason,
  is_at_risk,
}: SourceStatus): string {
  const size = formatBytes(size_bytes);
  const share = `${formatBytes(stored_bytes)} of ${size}`;
  const copies = `${copy_count} ${copy_count === 1 ? "copy" : "copies"}`;
  const obstacle = is_at_risk ? "Stalled" : "Waiting";
  const activity = reason ? obstacle : "Fetching";
  return {
    fetching: size_bytes > 0 ? `${activity} · ${share}` : activity,
    kept: `Kept · ${size} · ${copies}`,
    degraded: `Degraded · ${size} · ${copies}`,
    incomplete: `Incomplete · ${share}`,
    not_kept: size_bytes > 0 ? `Not kept · ${size}` : "Not kept",
  }[state];
}

export function getSourceSeverity({ state, is_at_risk }: SourceStatus): Severity {
  if (is_at_risk) {
    return state === "incomplete" ? "critical" : "warning";
  }
  return state === "kept" ? "ok" : "info";
}
