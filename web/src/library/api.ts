/** The types of the proxy's HTTP API, and requests that fail with a PlayheadError. */

export interface VideoRendition {
  id: string;
  width: number;
  height: number;
  bits_per_second: number;
}

export interface Track {
  id: string;
  kind: "audio" | "subtitles";
  name: string;
  language: string;
  is_default: boolean;
}

export interface Chapter {
  start_s: number;
  title: string;
}

export interface ReadyFilm {
  film_id: string;
  state: "ready";
  title: string;
  duration_s: number;
  segment_duration_s: number;
  /** From the highest quality to the lowest. */
  renditions: VideoRendition[];
  tracks: Track[];
  chapters: Chapter[];
}

export interface UnplayableFilm {
  film_id: string;
  state: "indexing" | "failed";
  title: string;
  failure?: ErrorBody;
}

export type Film = ReadyFilm | UnplayableFilm;

/** The reply to `GET {base_url}/status`, which is about the video segment at the playhead. */
export interface WaitStatus {
  /** "ready", "downloading", "encoding", "queued" or an error code. */
  reason: string;
  peer_count: number;
  /** The swarm's throughput over the film's bitrate, or null while it is unknown. */
  throughput_ratio: number | null;
}

export interface ErrorBody {
  error: string;
  retryable: boolean;
  message: string;
  restate_token?: string;
  available_renditions?: string[];
}

/** An error reply of the proxy, or one of the library's own codes: `network_error` and `playback_failed`. */
export class PlayheadError extends Error {
  override readonly name = "PlayheadError";
  readonly code: string;

  constructor(readonly body: ErrorBody) {
    super(body.message);
    this.code = body.error;
  }

  /** Any other exception of a request means that no complete reply came from the proxy, so it is retryable. */
  static from(error: unknown): PlayheadError {
    return error instanceof PlayheadError
      ? error
      : new PlayheadError({ error: "network_error", retryable: true, message: `request failed: ${String(error)}` });
  }
}

/** Just above the longest time for which the proxy may hold a request. */
export const HELD_REQUEST_TIMEOUT_MS = 16_000;

/** Returns a successful response, and throws the proxy's error for any other. */
export async function checkResponse(response: Response): Promise<Response> {
  if (response.ok) {
    return response;
  }
  if (!response.headers.get("Content-Type")?.startsWith("application/json")) {
    throw PlayheadError.from(`HTTP status ${response.status}`);
  }
  throw new PlayheadError((await response.json()) as ErrorBody);
}

export interface JsonRequest {
  method?: string;
  body?: object;
  token?: string;
  timeoutMs?: number;
}

export async function requestJson<Reply>(url: string, request: JsonRequest): Promise<Reply> {
  const { method, body, token, timeoutMs = HELD_REQUEST_TIMEOUT_MS } = request;
  const headers = {
    ...(body && { "Content-Type": "application/json" }),
    ...(token && { Authorization: `Bearer ${token}` }),
  };
  try {
    const signal = AbortSignal.timeout(timeoutMs);
    const response = await checkResponse(await fetch(url, { method, headers, body: JSON.stringify(body), signal }));
    return (await response.json()) as Reply;
  } catch (error) {
    throw PlayheadError.from(error);
  }
}

/** A bearer token, or a function that returns a current one. */
export type TokenSource = string | (() => string | Promise<string>);

export async function resolveToken(source: TokenSource): Promise<string> {
  return typeof source === "string" ? source : source();
}

export async function fetchFilm(serverUrl: string, token: TokenSource, filmId: string): Promise<Film> {
  const url = `${serverUrl}/v1/films/${encodeURIComponent(filmId)}`;
  return requestJson<Film>(url, { token: await resolveToken(token) });
}

export function sleepFor(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}
