/**
 * Where and with which tracks a film continues. The fleet stores that for a member, and takes the position from the
 * player's statements. A token without a member's name has only the browser's storage.
 */
import { PlayheadError } from "../../library/api.js";
import { UNHELD_REQUEST_TIMEOUT_MS } from "../../library/fleet_client.js";
import type { PlayerStatus, ReadyFilm, TrackSelection } from "../../library/index.js";
import type { Session } from "../shared/resource.js";
import { getMemberName } from "../shared/sign_in.js";
import { getItemPath, type FilmItem } from "./titles.js";

/** A position this close to either end of the film is not resumed. */
const MARGIN_S = 5;
/** Version 1 named no member, so its items go to the first who signs in. */
const STORAGE_KEY_PATTERN = /^playhead\.v[12]\.(position|tracks)\.([^.]+)(?:\.(.*))?$/s;

type ItemName = "position" | "tracks";
export type Progress = Partial<Pick<FilmItem, "position_s" | "is_watched" | "audio_track" | "subtitle_track">>;

function getStorageKey(name: ItemName, filmId: string): string {
  return `playhead.v2.${name}.${filmId}.`;
}

function parseStoredItem(name: string, text: string | null): Progress {
  if (text === null) {
    return {};
  }
  if (name === "position") {
    return { position_s: Number(text) };
  }
  const { audioTrack, subtitleTrack = "off" } = JSON.parse(text) as TrackSelection;
  return { audio_track: audioTrack, subtitle_track: subtitleTrack };
}

function loadProgress(token: string, film: FilmItem): Progress {
  const loadItem = (name: ItemName): Progress =>
    parseStoredItem(
      name,
      localStorage.getItem(getStorageKey(name, film.film_id)) ??
        localStorage.getItem(`playhead.v1.${name}.${film.film_id}`),
    );
  return getMemberName(token) ? film : { ...loadItem("position"), ...loadItem("tracks") };
}

export function loadResumePosition(token: string, film: FilmItem & ReadyFilm): number {
  const { position_s = 0 } = loadProgress(token, film);
  return position_s > MARGIN_S && position_s < film.duration_s - MARGIN_S ? position_s : 0;
}

export function loadTrackSelection(token: string, film: FilmItem): TrackSelection {
  const { audio_track, subtitle_track } = loadProgress(token, film);
  const subtitles = subtitle_track && { subtitleTrack: subtitle_track === "off" ? undefined : subtitle_track };
  return { audioTrack: audio_track ?? undefined, ...subtitles };
}

export function putProgress(
  { fleet }: Pick<Session, "fleet">,
  filmId: string,
  body: Progress & { only_if_absent?: boolean },
): Promise<FilmItem> {
  return fleet.callApi(getItemPath(filmId), { method: "PUT", body, timeoutMs: UNHELD_REQUEST_TIMEOUT_MS });
}

/** Saves only what has changed since `previous`, so that a paused tab never overwrites another's progress. */
export function saveProgress(
  session: Session,
  previous: PlayerStatus,
  status: PlayerStatus,
  onTracksSaved: () => void,
): void {
  const { film, positionS, audioTrack, subtitleTrack } = status;
  const haveTracksChanged = audioTrack !== previous.audioTrack || subtitleTrack !== previous.subtitleTrack;
  if (getMemberName(session.token)) {
    if (haveTracksChanged) {
      // A track that the member has not chosen says nothing about the member's languages. Subtitles that change
      // together with the audio have only followed it.
      const choice =
        audioTrack !== previous.audioTrack ? { audio_track: audioTrack } : { subtitle_track: subtitleTrack ?? "off" };
      // The film goes on even if no host can store the choice.
      putProgress(session, film.film_id, choice).then(onTracksSaved, () => undefined);
    }
    return;
  }
  if (Math.floor(positionS) !== Math.floor(previous.positionS)) {
    localStorage.setItem(getStorageKey("position", film.film_id), String(Math.floor(positionS)));
  }
  if (haveTracksChanged) {
    localStorage.setItem(getStorageKey("tracks", film.film_id), JSON.stringify({ audioTrack, subtitleTrack }));
  }
}

/** Returns the keys under which this browser holds progress of the token's member, by film id. */
export function listStoredProgress(token: string): Map<string, { name: string; key: string }[]> {
  const member = getMemberName(token);
  const items = new Map<string, { name: string; key: string }[]>();
  for (const key of member ? Object.keys(localStorage) : []) {
    const [, name, filmId, owner = member] = STORAGE_KEY_PATTERN.exec(key) ?? ([] as (string | undefined)[]);
    if (name && filmId && owner === member) {
      items.set(filmId, [...(items.get(filmId) ?? []), { name, key }]);
    }
  }
  return items;
}

/** Moves that progress to the fleet, which keeps its own if it has any. What is not confirmed stays for the next visit. */
export async function uploadStoredProgress(session: Session): Promise<void> {
  const uploads = [...listStoredProgress(session.token)].map(async ([filmId, items]) => {
    const parts = items.map(({ name, key }) => parseStoredItem(name, localStorage.getItem(key)));
    await putProgress(session, filmId, Object.assign({ only_if_absent: true }, ...parts) as Progress).catch(
      (error: unknown) => {
        if (PlayheadError.from(error).code !== "not_found") {
          throw error;
        }
      },
    );
    items.forEach(({ key }) => localStorage.removeItem(key));
  });
  await Promise.allSettled(uploads);
}
