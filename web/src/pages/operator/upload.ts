/** Uploads local files as `playhead add` does; docs/import.md describes the steps. */
import { sha1 } from "@noble/hashes/legacy.js";

import { PlayheadError, sleepFor, type ApiRequest } from "../../library/api.js";
import { getFilmPath, type FleetClient } from "../../library/fleet_client.js";
import { readDeclaredSize } from "./declared_size.js";

const PIECE_SIZE = 4 << 20;
const MAX_NFO_SIZE = 1 << 20;
const CONCURRENT_PART_COUNT = 3;
const PART_TIMEOUT_MS = 300_000;
const PROGRESS_TIMEOUT_MS = 300_000;
const SPACE_TIMEOUT_MS = 10_000;
const RETRY_NOTICE_DELAY_MS = 2000;
const POLL_INTERVAL_MS = 300;
const NON_MEDIA_NAME = /\.(srt|ass|ssa|vtt|sub|idx|sup|smi|sami|[ot]t[fc]|jpe?g|png|webp|bmp)$/i;

export interface PlannedFilm {
  name: string;
  /** The video comes first. */
  files: { index: number; path: string }[];
  nfo_indexes: number[];
}

export interface UploadPlan {
  films: PlannedFilm[];
  skipped: { index: number; reason: string }[];
}

interface Part {
  url: string;
  extents: { file_index: number; offset: number; size: number }[];
}

interface UploadState {
  title: string;
  is_kept: boolean;
  source: { reason: string };
  files: { file_index: number; path: string; size: number }[];
  parts: Part[];
}

export interface UploadResult {
  title: string;
  /** False if the library had all of the film. */
  hasChanged: boolean;
  warnings: string[];
}

export type ProgressListener = (activity: string, doneBytes: number, totalBytes: number) => void;

export interface UploadListeners {
  onProgress: ProgressListener;
  /** Receives why the upload is held up. The next call of `onProgress` ends that. */
  onRetry: (error: PlayheadError) => void;
}

/** The film is listed, and uploading its files again resumes it. */
export class UnfinishedUploadError extends Error {
  constructor(readonly lastError: PlayheadError) {
    super(lastError.message);
  }
}

export function getLocalPath(file: File): string {
  return file.webkitRelativePath || file.name;
}

export function planUpload(fleet: FleetClient, files: File[]): Promise<UploadPlan> {
  const body = { files: files.map((file) => ({ path: getLocalPath(file), size: file.size })) };
  return fleet.callApi("/v1/uploads/plan", { method: "POST", body, timeoutMs: PART_TIMEOUT_MS });
}

function encodeBinaryString(bytes: Uint8Array): string {
  return Array.from(bytes, (byte) => String.fromCharCode(byte)).join("");
}

function makeIncompleteError(file: File, cause: string): PlayheadError {
  return PlayheadError.createFatal("source_damaged", `${file.name} is incomplete: ${cause}`);
}

/**
 * Refuses the zeros of an unfinished download, as src/import/incomplete_file.cpp does. `crypto.subtle` is missing on a
 * page that is served without TLS.
 */
async function hashPieces(file: File, onProgress: ProgressListener): Promise<string> {
  let [hashes, zeroCount] = ["", 0];
  for (let offset = 0; offset < file.size; offset += PIECE_SIZE) {
    onProgress(`Reading ${file.name}`, offset, file.size);
    const piece = new Uint8Array(await file.slice(offset, offset + PIECE_SIZE).arrayBuffer());
    const firstIndex = piece.findIndex((byte) => byte !== 0);
    if (zeroCount + (firstIndex < 0 ? piece.length : firstIndex) >= PIECE_SIZE && !/\.wav$/i.test(file.name)) {
      const cause = `4 MiB from offset ${offset - zeroCount} are zeros, as in an unfinished download or copy`;
      throw makeIncompleteError(file, cause);
    }
    zeroCount = 0;
    while (piece[piece.length - 1 - zeroCount] === 0) {
      zeroCount += 1;
    }
    const padding = new Uint8Array(PIECE_SIZE - piece.length);
    hashes += encodeBinaryString(sha1.create().update(piece).update(padding).digest());
  }
  return btoa(hashes);
}

function countCommonSuffix(left: string, right: string): number {
  let count = 0;
  while (
    count < Math.min(left.length, right.length) &&
    left[left.length - 1 - count] === right[right.length - 1 - count]
  ) {
    count += 1;
  }
  return count;
}

/** An earlier upload of the film may have had other names. */
function makePartBody({ extents }: Part, state: UploadState, localFiles: File[]): Blob {
  return new Blob(
    extents.map(({ file_index, offset, size }) => {
      const needed = state.files.find((file) => file.file_index === file_index) ?? { path: "", size: 0 };
      const getRank = (file: File): number => countCommonSuffix(getLocalPath(file), needed.path);
      const local = localFiles
        .filter((file) => file.size === needed.size)
        .sort((left, right) => getRank(left) - getRank(right))
        .pop();
      if (!local) {
        throw new PlayheadError({ error: "not_found", retryable: false, message: `its file ${needed.path} is needed` });
      }
      return local.slice(offset, offset + size);
    }),
  );
}

async function sendParts(
  fleet: FleetClient,
  state: UploadState,
  localFiles: File[],
  onProgress: ProgressListener,
): Promise<void> {
  const requests = state.parts.map((part) => ({ url: part.url, body: makePartBody(part, state, localFiles) }));
  const totalBytes = requests.reduce((sum, { body }) => sum + body.size, 0);
  let doneBytes = 0;
  const sendRemainingParts = async (): Promise<void> => {
    for (let request = requests.shift(); request; request = requests.shift()) {
      await fleet.callApi(request.url, { method: "PUT", body: request.body, timeoutMs: PART_TIMEOUT_MS });
      doneBytes += request.body.size;
      onProgress(`Sending ${state.title}`, doneBytes, totalBytes);
    }
  };
  await Promise.all(Array.from({ length: CONCURRENT_PART_COUNT }, sendRemainingParts)).finally(() =>
    requests.splice(0),
  );
}

/** Sends what the library lacks until the film is kept. Returns its title, and whether it has sent anything. */
async function completeFilm(
  fleet: FleetClient,
  filmId: string,
  localFiles: File[],
  { onProgress, onRetry }: UploadListeners,
): Promise<[string, boolean]> {
  let [progressTimeMs, hasSent] = [performance.now(), false];
  const recordProgress: ProgressListener = (...progress) => {
    [progressTimeMs, hasSent] = [performance.now(), true];
    onProgress(...progress);
  };
  for (;;) {
    try {
      const state = await fleet.callApi<UploadState>(`${getFilmPath(filmId)}/upload`, { method: "POST" });
      if (state.is_kept) {
        return [state.title, hasSent];
      }
      if (state.parts.length === 0) {
        const message = `it is not kept yet: ${state.source.reason || "it is not indexed"}`;
        throw new PlayheadError({ error: "timeout", retryable: true, message });
      }
      await sendParts(fleet, state, localFiles, recordProgress);
    } catch (cause) {
      const error = PlayheadError.from(cause);
      const timeoutMs = error.code === "disk_full" ? SPACE_TIMEOUT_MS : PROGRESS_TIMEOUT_MS;
      if (!error.body.retryable || performance.now() > progressTimeMs + timeoutMs) {
        throw error;
      }
      if (performance.now() > progressTimeMs + RETRY_NOTICE_DELAY_MS) {
        onRetry(error);
      }
    }
    await sleepFor(POLL_INTERVAL_MS);
  }
}

async function isStoredEqually(
  fleet: FleetClient,
  filmId: string,
  fileIndex: number,
  video: File,
  onProgress: ProgressListener,
): Promise<boolean> {
  for (let offset = 0; offset < video.size; offset += PIECE_SIZE) {
    onProgress(`Comparing ${video.name}`, offset, video.size);
    const local = new Uint8Array(await video.slice(offset, offset + PIECE_SIZE).arrayBuffer());
    const path = `${getFilmPath(filmId)}/files/${fileIndex}?offset=${offset}&size=${local.length}`;
    const request: ApiRequest = { readBody: (response) => response.arrayBuffer(), timeoutMs: PART_TIMEOUT_MS };
    const stored = new Uint8Array(await fleet.callApi<ArrayBuffer>(path, request));
    if (local.some((byte, index) => byte !== stored[index])) {
      return false;
    }
  }
  return true;
}

/**
 * Completes the film of a torrent whose video is `video`. Returns undefined if there is none, or if `selectedFiles` lack
 * a file that shares a piece with the video. The hosts verify each part against the torrent.
 */
async function completeTorrentFilm(
  fleet: FleetClient,
  video: File,
  selectedFiles: File[],
  listeners: UploadListeners,
): Promise<UploadResult | undefined> {
  const { film_ids } = await fleet.callApi<{ film_ids: string[] }>(`/v1/uploads/matches?size=${video.size}`);
  const localFiles = [video, ...selectedFiles.filter(({ size }) => size !== video.size)];
  for (const filmId of film_ids) {
    try {
      const path = `${getFilmPath(filmId)}/files`;
      const [file] = (await fleet.callApi<{ files: { file_index: number; is_stored: boolean }[] }>(path)).files;
      const completion = file.is_stored ? undefined : await completeFilm(fleet, filmId, localFiles, listeners);
      if (await isStoredEqually(fleet, filmId, file.file_index, video, listeners.onProgress)) {
        const [title, hasChanged] = completion ?? (await completeFilm(fleet, filmId, localFiles, listeners));
        return { title, hasChanged, warnings: [] };
      }
    } catch (error) {
      if (!["source_damaged", "not_found", "conflict"].includes(PlayheadError.from(error).code)) {
        throw error;
      }
    }
  }
  return undefined;
}

interface CreatedUpload {
  film_id: string;
  is_new: boolean;
  warnings: string[];
  omitted_files?: number[];
}

/** Resolves once the film is kept. Repeating it with the same files resumes it. */
export async function uploadFilm(
  fleet: FleetClient,
  film: PlannedFilm,
  selectedFiles: File[],
  listeners: UploadListeners,
): Promise<UploadResult> {
  const localFiles = film.files.map(({ index }) => selectedFiles[index]);
  const completed = await completeTorrentFilm(fleet, localFiles[0], selectedFiles, listeners);
  if (completed) {
    return completed;
  }
  const files = [];
  for (const { index, path } of film.files) {
    const file = selectedFiles[index];
    // The first words of a subtitle file could pass for the header of an MP4 box.
    const declaredSize = NON_MEDIA_NAME.test(file.name) ? 0 : await readDeclaredSize(file);
    if (declaredSize > file.size) {
      throw makeIncompleteError(file, `it has ${file.size} bytes, and its header declares ${declaredSize}`);
    }
    files.push({ path, size: file.size, piece_hashes: await hashPieces(file, listeners.onProgress) });
  }
  const nfo_files = [];
  for (const file of film.nfo_indexes.map((index) => selectedFiles[index])) {
    const content = new Uint8Array(await file.slice(0, MAX_NFO_SIZE + 1).arrayBuffer());
    nfo_files.push({ path: getLocalPath(file), content: btoa(encodeBinaryString(content)) });
  }
  const request: ApiRequest = { method: "POST", body: { name: film.name, files, nfo_files } };
  const created = await fleet.callApi<CreatedUpload>("/v1/uploads", request);
  try {
    const [title, hasSent] = await completeFilm(fleet, created.film_id, localFiles, listeners);
    const omissions = (created.omitted_files ?? []).map(
      (index) =>
        `Skipped ${getLocalPath(localFiles[index])}: ${title} has been added without it; remove that film and add it again.`,
    );
    return { title, hasChanged: created.is_new || hasSent, warnings: [...created.warnings, ...omissions] };
  } catch (cause) {
    const error = PlayheadError.from(cause);
    // No later upload would complete a film that does not fit, or whose file has changed.
    if (created.is_new && ["disk_full", "source_damaged"].includes(error.code)) {
      await fleet.callApi(`${getFilmPath(created.film_id)}/upload`, { method: "DELETE" }).catch(() => undefined);
    } else if (error.body.retryable) {
      throw new UnfinishedUploadError(error);
    }
    throw cause;
  }
}
