/** The types of the proxy's HTTP API, and requests that fail with a PlayheadError. */

/** The id of the rendition that is the film's own video. Its segments decode only from a seek point on. */
export const SOURCE_RENDITION = "source";

export interface VideoRendition {
  id: string;
  /** The RFC 6381 codec string. */
  codecs: string;
  width: number;
  height: number;
  bits_per_second: number;
  is_full_range?: boolean;
  video_range?: "SDR" | "PQ" | "HLG";
  /** Seek points of this H.264 video are not IDR pictures. */
  has_recovery_points?: boolean;
}

/** The film's own frames of an audio track, or a 5.1 transcode of it. */
export interface AlternateAudio {
  id: string;
  /** The id of the track. */
  stereo_rendition: string;
  codecs: string;
  bits_per_second: number;
  channel_count: number;
  is_copied_audio: boolean;
}

export interface Track {
  id: string;
  kind: "audio" | "subtitles";
  /** Distinct among the film's tracks of its kind. */
  label: string;
  language: string;
  /** The language as a BCP 47 tag, if it is known. */
  language_tag?: string;
  is_default: boolean;
  is_forced: boolean;
  is_bitmap: boolean;
  is_hearing_impaired?: boolean;
  /** The segments carry ASS events beside their plain cues. */
  is_styled?: boolean;
}

export interface Chapter {
  start_s: number;
  title: string;
}

/** JPEG sheets of tiles in row-major order. Tile n shows the film at about n times `interval_s`. */
export interface Thumbnails {
  /** A path on any host, with "{sheet}" in place of the sheet's index. */
  url_template: string;
  interval_s: number;
  count: number;
  column_count: number;
  row_count: number;
  width: number;
  height: number;
}

export interface ReadyFilm {
  film_id: string;
  state: "ready";
  title: string;
  /** The encoder profile. */
  profile: string;
  duration_s: number;
  /** The transcodes from the highest quality to the lowest, and then `source` if the film has it. */
  renditions: VideoRendition[];
  tracks: Track[];
  alternate_audio?: AlternateAudio[];
  chapters: Chapter[];
  segment_count: number;
  poster_url?: string;
  thumbnails?: Thumbnails;
}

/** Returns the film's video renditions from the highest quality to the lowest. */
export function rankRenditions({ renditions }: ReadyFilm): VideoRendition[] {
  return [...renditions].sort(
    (left, right) => Number(right.id === SOURCE_RENDITION) - Number(left.id === SOURCE_RENDITION),
  );
}

export interface UnplayableFilm {
  film_id: string;
  state: "indexing" | "failed";
  title: string;
  failure?: ErrorBody;
  indexing?: { reason: string; peer_count: number; message: string };
}

export type Film = ReadyFilm | UnplayableFilm;

export interface TimelineDescription {
  frame_duration_s: number;
  /** The frame count of each segment, grouped by keyframe interval. */
  intervals: number[][];
  /** Whether each interval begins at a seek point. */
  has_seek_points: boolean;
}

/** The reply to `GET {base_url}/status`, which is about the video segment at the playhead. */
export interface WaitStatus {
  /** "ready", "downloading", "encoding", "queued" or an error code. */
  reason: string;
  peer_count: number;
  /** The swarm's throughput over the film's bitrate, or null while it is unknown. */
  throughput_ratio: number | null;
  /** Set if the encoder cannot keep up with the stated rendition. */
  available_renditions?: string[];
}

/** The positions at which an approximate seek may start. */
export interface SeekRange {
  minS: number;
  maxS: number;
}

export interface ErrorBody {
  error: string;
  retryable: boolean;
  message: string;
  restate_token?: string;
  should_reopen?: boolean;
  available_renditions?: string[];
  /** Why the viewing was closed. */
  reason?: string;
}

/** The `reason` of `viewing_closed` after which the film's timeline, renditions and tracks may differ. */
export const PROFILE_CHANGED = "profile_changed";
/** The values of `reason` with which an operator or the member has ended a viewing. */
export const REVOCATION_REASONS = ["member_revoked", "link_revoked", "device_removed", "stream_limit"];

/** An error reply of the proxy, or one of the library's: `network_error`, `playback_failed`, `unsupported_browser`, `unsupported_video`. */
export class PlayheadError extends Error {
  override readonly name = "PlayheadError";
  readonly code: string;

  constructor(readonly body: ErrorBody) {
    super(body.message);
    this.code = body.error;
  }

  static createFatal(code: string, message: string): PlayheadError {
    return new PlayheadError({ error: code, retryable: false, message });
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

export interface ApiRequest {
  method?: string;
  /** A Blob is sent with its own type, and any other object as JSON. */
  body?: object;
  token?: string;
  timeoutMs?: number;
  /** Gives the request up before its timeout. */
  controller?: AbortController;
  /** Reads a successful response; as JSON by default. */
  readBody?: (response: Response) => Promise<unknown>;
}

export async function callApi<Reply>(url: string, request: ApiRequest): Promise<Reply> {
  const { method, token, timeoutMs = HELD_REQUEST_TIMEOUT_MS, readBody = (response) => response.json() } = request;
  const body = request.body instanceof Blob ? request.body : JSON.stringify(request.body);
  const headers = {
    ...(typeof body === "string" && { "Content-Type": "application/json" }),
    ...(token && { Authorization: `Bearer ${token}` }),
  };
  const controller = request.controller ?? new AbortController();
  const timer = setTimeout(() => controller.abort(`no reply within ${timeoutMs} ms`), timeoutMs);
  try {
    const response = await fetch(url, { method, headers, body, signal: controller.signal });
    return (await readBody(await checkResponse(response))) as Reply;
  } catch (error) {
    throw PlayheadError.from(error);
  } finally {
    clearTimeout(timer);
  }
}

export type Bytes = Uint8Array<ArrayBuffer>;

export function concatenateBytes(chunks: Bytes[]): Bytes {
  const bytes = new Uint8Array(chunks.reduce((sum, { length }) => sum + length, 0));
  let offset = 0;
  for (const chunk of chunks) {
    bytes.set(chunk, offset);
    offset += chunk.length;
  }
  return bytes;
}

export function sleepFor(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

export const RETRY_DELAY_MS = 250;
const MAX_RETRY_DELAY_MS = 4000;

/** Exponential backoff with jitter, so the viewers of a failed host do not retry in step. */
export function getRetryDelayMs(retryCount: number): number {
  return Math.min(RETRY_DELAY_MS * 2 ** retryCount, MAX_RETRY_DELAY_MS) * (0.5 + Math.random() / 2);
}

/** Repeats `sendRequest` until it succeeds. Returns undefined if `signal` aborts, and throws errors that are not retryable. */
export async function retryRequest<Reply>(
  sendRequest: () => Promise<Reply>,
  signal: AbortSignal,
  onRefusal?: (error: PlayheadError) => void,
): Promise<Reply | undefined> {
  for (let retryCount = 0; !signal.aborted; retryCount += 1) {
    try {
      return await sendRequest();
    } catch (cause) {
      const error = PlayheadError.from(cause);
      if (!error.body.retryable) {
        throw error;
      }
      onRefusal?.(error);
      await sleepFor(getRetryDelayMs(retryCount));
    }
  }
  return undefined;
}
